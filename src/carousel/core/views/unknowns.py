"""Why a campaign that is advancing has no forecast."""

import math

from carousel.core.blocks.libraries import part_outage
from carousel.core.blocks.look import Look, Observed
from carousel.core.blocks.stalls import committed
from carousel.core.context import Context
from carousel.core.forecast.forecaster import Forecaster
from carousel.core.tasks.attempts import NOT_STARTED, TaskQueue
from carousel.core.tasks.runtimes import OVERDUE_FACTOR
from carousel.protocol.tape import is_tranche
from carousel.units import duration

RIVAL_FRACTION = (
    1 / 10
)  # of a campaign's open tasks: a rival with fewer is taken to cost it nothing
SLOT_WAIT_FRACTION = 1 / 4  # of a request's time: it must have its slots within so much
STUCK_FRACTION = (
    1 / 2
)  # of the buffer: so much cannot be left on disk for a campaign that has stopped


def out_of_reach(look: Look, queue: TaskQueue) -> str:
    """Say why some of its files cannot be read now, if that is so."""
    if outage := part_outage(look, queue):
        return outage.why().message
    closed = look.barred | look.of.libraries.out
    if needed := closed and closed & (look.cartridges_left(queue) or set()):
        return f"it needs {look.catalog.files.cartridge_names[min(needed)]}, which is held"
    return ""


def why_unknown(look: Look, forecaster: Forecaster, queue: TaskQueue) -> str:
    """Nothing, if its end is known."""
    context, of = look.context, look.of
    if reason := out_of_reach(look, queue):
        return reason
    if queue.id in of.queues.requests:
        files = context.catalog.files
        left = of.admission.cartridges_left(queue) if files.tranches else None
        if any(is_tranche(files.cartridge_names[cartridge]) for cartridge in left or ()):
            return "only the site knows how many mounts its files need"
        if not (of.timing and of.drives):
            return "no tape drive is known to be at hand"
        return _own_tasks(context, of, queue) or _doubt(look, forecaster, queue)
    if reason := _own_tasks(context, of, queue) or _others(context, of, forecaster, queue):
        return reason
    if not forecaster.covers(queue.id):
        return "the leader is still working it out"
    if forecaster.end_at(queue.id) is None:
        return "it would not end as things stand"
    return _doubt(look, forecaster, queue)


def _doubt(look: Look, forecaster: Forecaster, queue: TaskQueue) -> str:
    if (end_at := forecaster.end_at(queue.id)) is None:
        return ""
    if (deadline := queue.campaign.spec.deadline) is not None and end_at > deadline:
        return ""  # that promises nothing, and the alert for a missed deadline goes by it
    left_s = end_at - look.now
    doubt = forecaster.doubt(queue.id) or _contested_slots(look, queue, left_s)
    return doubt and f"{doubt}; it may take far more than {duration(left_s)}"


def _contested_slots(look: Look, queue: TaskQueue, left_s: float) -> str:
    """A request's forecast takes it to get slots when it needs them. Say why it may not."""
    of = look.of
    if queue.id not in of.queues.requests or _has_started_all(queue):
        return ""
    others = [it for it in look.running_in(queue.pools) if it is not queue]
    slots = sum([of.slots.get(pool, 0) for pool in queue.pools])
    wanted = min(queue.open_tasks, queue.slots)
    lacking = wanted - max(slots - sum([len(it.runs) for it in others]), 0)
    freed = sum([len(it.runs) * left_s / (it.mean_run_s() or math.inf) for it in others])
    if others and lacking > 0 and (2 * wanted > slots or lacking > SLOT_WAIT_FRACTION * freed):
        return f"it needs slots that {others[0].campaign.name} holds"
    return ""


def _has_started_all(queue: TaskQueue) -> bool:
    started = (runs[0].started != NOT_STARTED for runs in queue.runs.values())
    return len(queue.runs) >= queue.open_tasks and all(started)


def _own_tasks(context: Context, of: Observed, queue: TaskQueue) -> str:
    if not queue.slots:
        return "no worker can take its tasks"
    if (run_s := queue.mean_run_s()) is None:
        return "no task has finished yet, and the campaign gives no estimate"
    if hung := of.figures.stalls.hung(queue):
        return f"task {queue.campaign.tasks.names[hung[0].task]} runs far longer than expected"
    first = next(iter(queue.runs.values()))[0] if queue.runs and not committed(queue) else None
    if first and NOT_STARTED < first.started < context.now - OVERDUE_FACTOR * run_s:
        return f"no task has finished yet, though the estimate was {duration(run_s)}"
    return ""


def _others(context: Context, of: Observed, forecaster: Forecaster, queue: TaskQueue) -> str:
    course, shared = of.admission.course, of.admission.budgets.shared
    columns = course.progress.column if course else {}
    small = RIVAL_FRACTION * queue.open_tasks < context.settings.seats.request_inputs
    harmless = () if small and forecaster.limit(queue.id) == "slots" else of.queues.requests
    for other in [it for n, it in of.queues.running.items() if n not in harmless or n in columns]:
        name = other.campaign.name
        if other is queue or not other.open_tasks:
            continue
        if not other.stalled:
            large = other.open_tasks > RIVAL_FRACTION * queue.open_tasks
            waits = forecaster.limit(queue.id) == "slots" and other.pools & queue.pools
            if large and waits and other.mean_run_s() is None and not other.runs:
                return f"it shares its slots with {name}, whose run time is not known yet"
        elif {queue.id, other.id} <= columns.keys() and of.yielding.left_s(other) != 0:
            shared_bytes = shared[columns[queue.id], columns[other.id]]
            if shared_bytes > STUCK_FRACTION * of.buffer.room_bytes:
                return f"it shares files with {name}, which cannot run"
    return ""
