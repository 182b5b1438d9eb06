"""What limits a campaign now, and the commands that would help."""

import shlex
from itertools import chain, islice

from msgspec.structs import replace

from carousel.core.blocks.stalls import MAX_RUNS_EXAMINED, committed, has_work, only_waits_to_store
from carousel.core.catalog.account import is_final
from carousel.core.catalog.claims import unfinished_supplier
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.context import Context
from carousel.core.outputs import deletion
from carousel.core.outputs.room import ways_to_tidy
from carousel.core.peers import domains
from carousel.core.peers.node import LiveNode
from carousel.core.peers.shortage import shortage, ways_around
from carousel.core.recall.libraries import Library
from carousel.core.recall.orders import Lack
from carousel.core.tasks.attempts import NOT_STARTED, Run, StartLimit, TaskQueue
from carousel.core.tasks.blame import BREAKER_TASKS, QUICK_PROBES
from carousel.core.views import rivals, room, steps, waits
from carousel.core.views.behind import MAX_BLOCKERS, Behind, Reason, claims_of, listed
from carousel.core.views.libraries import (
    all_tasks_need,
    from_alarm,
    held_cartridges,
    needed,
    part_outage,
    tape_obstacle,
)
from carousel.core.views.observed import Observed
from carousel.core.views.peers import absence
from carousel.core.views.rivals import MAX_RIVALS
from carousel.protocol import excuses
from carousel.protocol.status import Why
from carousel.protocol.tape import count_places
from carousel.units import count, duration, size

TELLING_TASKS = BREAKER_TASKS + QUICK_PROBES  # fewer failing ones may be a run of bad files
PROMISING_FACTOR = 2  # times the longest failure: a probe that runs so long may well be sound
LASTING_RUNS = 4
HELD_UP_FRACTION = 1 / 2


def why(context: Context, of: Observed, queue: TaskQueue) -> Reason:
    reason = _limit(context, of, queue)
    found, others, sure = reason if isinstance(reason, Behind) else (reason, [], False)
    if yielded := queue.campaign.facts.yielded:
        found.message += f"; it {yielded.in_words()}"
    is_paced = queue.allowance is not None and queue.allowance <= 0 and queue.ready_tasks()
    if found.limit in ("campaign", "buffer") and not (
        is_paced or of.entrance.turnstile.holds(queue)
    ):
        numbers = (context.catalog.campaign_ids.get(name, -1) for name in found.blockers)
        blockers = list(filter(None, map(of.queues.live.get, numbers)))
        lefts = [of.yielding.left_s(blocker) for blocker in blockers]
        if blockers and all(map(of.yielding.is_timed, blockers)):
            left = duration(max(filter(None, lefts), default=0))
            found.message += f"; claims that hold it up for {left} more are given up"
            found.blocked = sure = False
        elif None in lefts and found.limit == "campaign" and any(map(of.holdups.stands, blockers)):
            found.message += "; `carousel limit --yield-after TIME` ends such waits unattended"
    only_waits = others and (not queue.runs or only_waits_to_store(queue))
    return Behind(found, others, sure) if only_waits else found


def _limit(context: Context, of: Observed, queue: TaskQueue) -> Reason:
    if not queue.campaign.reads_tape:
        return (
            _by_barrier(context, of, queue)
            or _by_phase(context, of, queue)
            or _by_resting(context, of, queue)
            or (_by_owner(context, of, queue) if queue.failing else None)
            or _by_outputs(context, of, queue)
            or steps.waiting_for_readers(of, queue)
            or _by_hung(context, of, queue)
            or _by_usual_list(queue)
            or (_by_workers(context, of, queue) if queue.open_tasks else None)
            or steps.waiting_for_parent(of, queue)
        )
    return (
        _by_barrier(context, of, queue)
        or (None if queue.runs else room.too_large(context, of, queue))
        or _by_phase(context, of, queue)
        or _by_resting(context, of, queue)
        or steps.stopped_by_parent(of, queue, is_crowded=queue.id in of.admission.budgets.soft)
        or _by_owner(context, of, queue)
        or _by_outputs(context, of, queue)
        or _by_storage(context, queue)
        or room.stranded(context, of, queue)
        or steps.waiting_for_readers(of, queue)
        or _by_hung(context, of, queue)
        or _by_usual_list(queue)
        or _by_workers(context, of, queue)
        or steps.behind_parent(of, queue)
        or tape_obstacle(context, of, queue)
        or held_cartridges(context, of, queue)
        or _by_others(context, of, queue)
        or _by_tape(context, of, queue)
    )


def _by_phase(context: Context, of: Observed, queue: TaskQueue) -> Reason | None:
    name, facts = queue.campaign.name, queue.campaign.facts
    resume = [f"carousel resume {name}"]
    if facts.phase == Phase.CANCELLED:
        return Why(limit="none", message="it was cancelled")
    if (step := queue.campaign.step) and queue.campaign.ended and not is_final(queue.campaign):
        return steps.at_the_pace_of(of, step.parent)
    if queue.campaign.ended if step else not has_work(queue):
        return Why(limit="none", message="it has finished")
    if facts.phase == Phase.SUSPENDED:
        return Why(limit="owner", message="it is suspended, and claims nothing", commands=resume)
    if facts.paused:
        return Why(limit="owner", message="it is paused", commands=resume)
    if facts.phase == Phase.QUEUED and unfinished_supplier(queue.campaign):
        return steps.stopped_by_parent(of, queue)
    goes_on = queue.at_work if queue.id in of.entrance.in_part else queue.open_tasks
    only_waits = queue.live and not (goes_on or queue.held) and of.entrance.waits(queue)
    if facts.phase == Phase.QUEUED or only_waits:
        if stranded := room.stranded(context, of, queue):
            return stranded
        if of.entrance.lacks_a_library(queue) and (outage := part_outage(context, of, queue)):
            return outage
        if of.entrance.lacks_room(queue):
            return waits.for_entry(context, of, queue)
        return room.for_a_plan(of, queue)
    if facts.phase == Phase.ASIDE and queue.slots and not queue.breaker.tripped:
        if not of.dispatcher.outputs_allowed(queue):
            return waits.for_its_group(context, of, queue)
        return Why(limit="campaign", message="other campaigns go first for a while")
    return None


def _by_resting(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    all_rest = len(queue.resting) >= queue.open_tasks
    alarm = of.blame.retries.outlasting_alarm(queue)
    if alarm and (all_rest or queue.failing or not queue.runs):
        message = alarm.message.removeprefix(f"{alarm.subject}: ")
        if not queue.slots:
            message = f"{_no_worker(context, of, queue)[0]}; {message}"
        return Why(limit="slots", message=message, commands=list(alarm.commands), blocked=True)
    paused = [rest.until for task, rest in queue.resting.items() if task not in queue.outlasting]
    if not (all_rest and paused and queue.slots):
        return None
    due = duration(max(min(paused) - context.now, 0))
    message = f"{count(len(paused), 'task')} will be tried again after a pause, the first in {due}"
    return Why(limit="none", message=message, commands=[f"carousel failures {queue.campaign.name}"])


def gets_more_files(of: Observed, queue: TaskQueue) -> bool:
    """Say whether a campaign has tasks whose files are yet to come, and room for them."""
    at_hand = queue.ready_tasks() + len(queue.runs) + len(queue.resting) + len(queue.parked)
    budgets, requests = of.admission.budgets, of.admission.requests
    if queue.open_tasks <= at_hand or not queue.campaign.reads_tape:
        return False
    if account := budgets.accounts.get(queue.id):
        return queue.id not in budgets.soft and account.charge + queue.task_bytes <= account.window
    is_request = queue.id in of.queues.requests
    return is_request and requests.allow(requests.line_of(queue), int(queue.task_bytes))


def _has_a_promising_probe(context: Context, queue: TaskQueue) -> bool:
    """Say whether an attempt has outlasted every failed probe, and does not seem to hang."""
    failure_s, patience_s = queue.breaker.failure_s, queue.patience_s(context.durations)
    if failure_s is None and not queue.runs:
        return queue.breaker.seeks_tasks or queue.ready_tasks() > 0
    runs = chain.from_iterable(islice(queue.runs.values(), MAX_RUNS_EXAMINED))
    ages_s = (0 if run.started == NOT_STARTED else context.now - run.started for run in runs)
    least_s = -1 if failure_s is None else PROMISING_FACTOR * failure_s
    return any(least_s < age_s < patience_s for age_s in ages_s)


def _by_owner(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    name, counts = queue.campaign.name, queue.campaign.facts.counts
    if queue.failing and (queue.slots or queue.breaker.failure_s is not None):
        untried = queue.has_ready_besides(queue.breaker.failed) or gets_more_files(of, queue)
        awaits_host = queue.at_work and of.workforce.has_untried_host(queue)
        is_early = untried and len(queue.breaker.failed) < TELLING_TASKS
        return Why(
            limit="breaker",
            message="all its tasks were failing, so only a probe runs now and then, using no "
            f"retry; the next is due in {duration(max(queue.breaker.probe_at - context.now, 0))}",
            commands=[f"carousel failures {name}", f"carousel amend {name} -- COMMAND"],
            blocked=True,
            probing=queue.probing or is_early or awaits_host,
            untried=untried,
            promising=awaits_host or _has_a_promising_probe(context, queue),
        )
    over_budget = queue.id in of.admission.budgets.soft and queue.held_bytes > queue.backlog_bytes
    if queue.open_tasks and not over_budget:
        return None
    verbs = [f"carousel {verb} {name}" for verb in ("retry", "defer", "abandon")]
    if queue.held:
        message = f"{size(queue.held_bytes)} of buffer is kept for {count(queue.held, 'held task')}"
        if counts[TaskState.UNREADABLE] > counts[TaskState.HELD]:
            message += f", {counts[TaskState.UNREADABLE]:,} with an input that cannot be read"
            if latest := queue.campaign.facts.unreadable:
                message += f". The latest: {latest}"
            soon = of.media.may_clear_soon(queue)
            return Why(limit="cartridge", message=message, commands=verbs, blocked=not soon)
        commands = [f"carousel failures {name}", *verbs]
        return Why(limit="held", message=message, commands=commands, blocked=True)
    deferred = count(counts[TaskState.DEFERRED], "deferred task")
    if retried := queue.id in of.entrance.retried and int(queue.campaign.retried().sum()):
        message = f"{count(retried, 'retried task')} will run once there is room in the buffer"
        return Why(limit="buffer", message=message)
    if of.preemption.swept(queue):
        message = f"{deferred} failed again in the later sweep"
        return Why(limit="held", message=message, commands=verbs[:1], blocked=True)
    return Why(limit="drives", message=f"{deferred} will run in a later sweep", commands=verbs[:1])


def _by_outputs(context: Context, of: Observed, queue: TaskQueue) -> Reason | None:
    queue.review_cramped()
    if not (cramped := queue.cramped):
        return None
    run, size_bytes = max(cramped.items(), key=lambda pair: pair[1])
    others = f", as do {count(len(cramped) - 1, 'other')}" * (len(cramped) > 1)
    message = (
        f"the output of task {queue.campaign.tasks.names[run.task]}, {size(size_bytes)} on "
        f"{run.worker.host.name}, waits for two storage nodes to have room for it{others}"
    )
    if (destination := queue.campaign.destination) and destination.drop:
        message += ", and outputs that wait for a destination are kept to their part of the area"
    return steps.behind_readers(of, queue, _outputs_full(context, message))


def _outputs_full(context: Context, what: str) -> Why:
    message = (
        f"{what}: delete or deliver outputs, add a node, or raise output_bytes in cluster.toml"
    )
    commands = ways_to_tidy(context) + deletion.ways_to_room(deletion.candidates(context.catalog))
    return Why(limit="outputs", message=message, commands=commands)


def _by_barrier(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    facts = queue.campaign.facts
    if facts.settled or not queue.campaign.active:
        return None
    what = "it starts once no earlier delete can take its files, and waits for"
    return _waiting_for(context, what, [node for node in context.nodes if node.waits])


def _by_storage(context: Context, queue: TaskQueue) -> Why | None:
    if queue.runs or queue.ready_tasks():
        return None
    nodes = [context.nodes[node] for node in queue.awaited if context.nodes[node].away]
    return _waiting_for(context, "some of its inputs are out of reach, on", nodes)


def _waiting_for(context: Context, what: str, nodes: list[LiveNode]) -> Why | None:
    if not nodes:
        return None
    message = f"{what} {'; and '.join(absence(context, node) for node in nodes[:MAX_BLOCKERS])}"
    return Why(limit="buffer", message=message, blockers=[node.facts.name for node in nodes])


def _by_usual_list(queue: TaskQueue) -> Why | None:
    """Once no open task is left that runs, or that could."""
    revision, runs = queue.campaign.revision, (run for its in queue.runs.values() for run in its)
    usual = queue.campaign.facts.usual.get(revision)
    if not usual or usual.in_force:
        return None
    if not (queue.on_second_host or 0 < queue.open_tasks <= len(queue.runs)):
        return None
    if not all(run.awaits_list or run.started == NOT_STARTED for run in runs):
        return None
    message = (
        f"each result had {excuses.listed(usual.counts)}, and a second host must show if that is "
        "usual. If it is harmless, excuse it to end the wait"
    )
    spec = queue.campaign.spec
    excuse = excuses.command(spec.name, spec.may_fail, usual.counts)
    return Why(limit="slots", message=message, commands=[excuse])


def _by_hung(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    """Once they are all that is left to run, or have all the slots."""
    hung = of.figures.stalls.hung(queue)
    if not hung or len(hung) < min(queue.open_tasks, queue.slots, MAX_RUNS_EXAMINED):
        return None
    return overdue(context, of, queue, hung)


def overdue(context: Context, of: Observed, queue: TaskQueue, hung: list[Run]) -> Why:
    name, run, longest_s = queue.campaign.name, hung[0], queue.longest_run_s()
    tasks = [queue.campaign.tasks.names[run.task] for run in hung[:MAX_BLOCKERS]]
    if not domains.are_enough(node for node in context.nodes if node.accepting):
        message = f"{shortage(context)}, so running tasks cannot store theirs"
        return Why(limit="outputs", message=message, commands=ways_around(context))
    started = min(other.started for other in queue.runs[run.task] if other.started != NOT_STARTED)
    message = f"task {tasks[0]} has run for {duration(context.now - started)} on "
    message += run.worker.host.name
    if longest_s is None:
        message += ", and none has finished"
    else:
        known = "others took up to" if committed(queue) else "the estimate is"
        message += f", where {known} {duration(longest_s)}"
    message += f"; {len(hung):,} tasks or more are overdue" * (len(hung) > 1)
    commands = [
        shlex.join(["carousel", verb, name, tasks[0]]) for verb in ("story", "defer", "abandon")
    ]
    return Why(limit="task", message=message, blockers=tasks, commands=commands)


def _silent_tape(context: Context, of: Observed, silent_s: float) -> Why:
    known, visits = context.catalog.files.cartridge_names, of.visits.open.values()
    names = [known[visit.cartridge] for visit in visits if visit.cartridge >= 0][:MAX_BLOCKERS]
    message = f"no file has come from tape for {duration(silent_s)}"
    message += f", though reads from {', '.join(names)} are on order" * bool(names)
    commands = ["carousel status", *(shlex.join(["carousel", "hold", n]) for n in names[:1])]
    return Why(limit="drives", message=message, blockers=names, commands=commands)


def _by_workers(context: Context, of: Observed, queue: TaskQueue) -> Why | None:
    if not queue.slots:
        message, undo = _no_worker(context, of, queue)
        pools, commands = sorted(queue.pools), undo + _ways_to_slots(queue)
        return Why(limit="slots", message=message, blockers=pools, commands=commands, blocked=True)
    waiting = queue.id in of.queues.waiting
    if waiting and StartLimit.NODES in of.dispatcher.gate.closed_by(queue):
        message = f"{shortage(context)}, so no task is started"
        if any(node.output_full for node in context.nodes):
            return _outputs_full(context, message)
        return Why(limit="outputs", message=message, commands=ways_around(context))
    if waiting and not of.dispatcher.outputs_allowed(queue):
        return waits.for_its_group(context, of, queue)
    if waiting and queue.load >= queue.max_running:
        message = (
            f"it runs {count(queue.load, 'task')}, and its max_running is {queue.max_running:,}"
        )
        amend = f"carousel amend {queue.campaign.name} --max-running N"
        return Why(limit="slots", message=message, commands=[amend])
    return _by_slots(of, queue) if rivals.short_of_slots(of, queue) else None


def _ways_to_slots(queue: TaskQueue) -> list[str]:
    return [f"carousel worker --pool {pool}" for pool in sorted(queue.pools) if not queue.external]


def _by_slots(of: Observed, queue: TaskQueue) -> Why:
    pools, tasks = sorted(queue.pools), f"{count(queue.ready_tasks(), 'task')} ready"
    if queue.ready_tasks() < len(queue.runs):
        tasks = f"{count(min(len(queue.runs), queue.slots), 'task')} running"  # the rest are queued
    message = f"it has {tasks}, and {count(queue.slots, 'slot')} in {', '.join(pools)}"
    if others := rivals.in_its_pools(of, queue):
        message += f", which it shares with {listed(others[:MAX_RIVALS])}"
        message += f" and {count(len(others) - MAX_RIVALS, 'other')}" * (len(others) > MAX_RIVALS)
        message += _outranked(queue, others[:MAX_RIVALS])
    names = [other.campaign.name for other in others[:MAX_RIVALS]]
    commands = _ways_to_slots(queue)
    return Why(limit="slots", message=message, blockers=pools + names, commands=commands)


def _no_worker(context: Context, of: Observed, queue: TaskQueue) -> tuple[str, list[str]]:
    where, needs = ", ".join(sorted(queue.pools)), queue.needs
    pools = [pool for pool in of.workforce.pools.values() if pool.name in queue.pools]
    workers = [worker for pool in pools for worker in pool.workers.values() if not worker.leaving]
    if not workers:
        if queue.external:
            call = f"client.leases({queue.campaign.root.name!r})"
            return f"it is external, and nobody is taking its leases with {call}", []
        return f"there is no worker in {where}", []
    hosts = {worker.host.name for worker in workers if worker.has(needs)}
    if not hosts:
        wants = [count(needs.cores, "core")] * bool(needs.cores)
        wants += [f"{size(needs.memory_bytes)} of memory"] * bool(needs.memory_bytes)
        wants += [f"{size(needs.scratch_bytes)} of scratch space"] * bool(needs.scratch_bytes)
        wants += [count(needs.gpus, "GPU")] * bool(needs.gpus)
        return f"no worker in {where} has what one task needs: {', '.join(wants)}", []
    if drained := sorted(hosts & context.catalog.site.drained_hosts.keys())[:MAX_BLOCKERS]:
        undo = [shlex.join(["carousel", "drain", host, "--undo"]) for host in drained]
        return f"the hosts in {where} that could take its tasks are drained", undo
    return f"the workers in {where} have too little time left, or failed all its tasks", []


def _by_others(context: Context, of: Observed, queue: TaskQueue) -> Reason | None:
    admission = of.admission
    if queue.id in of.queues.requests:
        return None
    is_shut_out = rivals.is_shut_out(of, queue)
    if admission.lack is Lack.NOTHING and not (
        is_shut_out or of.figures.stalls.is_passed_over(queue)
    ):
        return None
    indirect = set() if queue.runs else rivals.blockers(of, queue)
    blockers = [
        of.queues.all[other]
        for other, since in sorted(admission.over_budget_since.items())
        if other != queue.id
        and _lasting(context, of.queues.all[other], since)
        and (admission.holds_up(other, queue.id) or other in indirect)
    ]
    if not blockers:
        return None
    if standing := list(filter(of.holdups.stands, blockers)):
        message = f"its remaining files wait for {listed(standing)}, which cannot run"
        return claims_of(standing, "campaign", message, sure=is_shut_out)
    if pausing := [it for it in blockers if it.resting and it.resting_bytes > it.ready_bytes]:
        message = f"its remaining files wait for {listed(pausing)}, whose tasks are being retried"
        return claims_of(pausing, "campaign", message, sure=False)
    blockers = sorted(blockers, key=lambda other: -other.pinned_bytes)[:MAX_RIVALS]
    if not any(other.at_work for other in blockers):  # so more slots would not help
        message = f"its remaining files wait for {listed(blockers)}, whose tasks are half read"
        return claims_of(blockers, "campaign", message, sure=False)
    pools = sorted({pool for other in blockers for pool in other.pools})
    paced = Why(
        limit="slots",
        message=f"its files are read as fast as {listed(blockers)}, with which it shares them, "
        f"can get slots in {', '.join(pools)}",
        blockers=pools + [other.campaign.name for other in blockers],
        commands=[f"carousel worker --pool {pool}" for pool in pools],
    )
    return Behind(paced, blockers, sure=False)


def _lasting(context: Context, queue: TaskQueue, since: float) -> bool:
    """Healthy campaigns take turns at being over budget, and that is nobody's fault."""
    least_s = max(LASTING_RUNS * (queue.times.typical_s or 0), context.durations.stall_s)
    return queue.stalled or not queue.runs or context.now - since > least_s


def _by_tape(context: Context, of: Observed, queue: TaskQueue) -> Reason:
    admission, progress = of.admission, of.admission.progress
    if progress is None:
        return Why(limit="buffer", message="the storage nodes have yet to report what they hold")
    staged = queue.ready_tasks() + len(queue.runs) >= queue.open_tasks
    if (cartridges := admission.cartridges_left(queue)) is None and not staged:
        return Why(limit="drives", message="its files are being worked into the sweep")
    cartridges = cartridges or set()
    if not staged and (barred := waits.barred(of, queue, cartridges)):
        return claims_of(barred[1], "campaign", barred[0], sure=False)
    if staged or (not cartridges and not of.visits.reading):
        if not staged and progress.plan.largest_bytes > max(of.buffer.shares, default=0):
            return room.too_small(context, of, queue)
        return Why(limit="none", message="all its files are staged, and its last tasks are running")
    libraries = needed(of, queue)
    if outage := part_outage(context, of, queue):
        working = any(of.visits.awaits(it) for it in libraries if not it.out and it.usable_drives)
        working &= queue.at_work or not all_tasks_need(of, queue, admission.closed)
        message = f"{outage.message}; the tasks that need no file from there go on"
        return replace(outage, message=message, blocked=False) if working else outage
    if all(library.peer is None for library in libraries):
        return Why(limit="drives", message="the tape service is not connected")
    if silent_s := of.visits.reading and of.figures.stalls.tape_silent_s():
        return _silent_tape(context, of, silent_s)
    if not of.visits.open and cartridges <= of.libraries.resting:
        for alarm in (alarm for library in libraries for alarm in library.obstacles.alarms()):
            return from_alarm(alarm)
    labels = [context.catalog.files.cartridge_names[cartridge] for cartridge in cartridges]
    if queue.id in of.queues.requests:
        return waits.of_request(of, queue, labels)
    if not progress.plan.fits(of.buffer.shares) and admission.lack is not Lack.NOTHING:
        return room.too_small(context, of, queue)
    if admission.frozen and queue.id not in admission.exempt:
        return Why(limit="buffer", message="reads wait while the buffer drains for a new plan")
    if found := room.kept_idle(of, queue, queue.task_bytes) or _passed_over(of, queue):
        return found
    found = _by_pace(context, of, queue, libraries, labels)
    return _with_next_limits(of, queue, found) if isinstance(found, Why) else found


def _with_next_limits(of: Observed, queue: TaskQueue, found: Why) -> Why:
    """Add what holds it back over the next hours, besides what does so at this moment."""
    if sharers := rivals.with_backlogs(of, queue)[:MAX_RIVALS]:
        found.message += f"; the files that it shares with {listed(sharers)} wait for a backlog"
        found.blockers += [it.campaign.name for it in sharers]
    if rivals.soon_short_of_slots(of, queue):
        slots = _by_slots(of, queue)
        found = Why(
            limit="slots",
            message=f"{slots.message}; besides, {found.message}",
            blockers=slots.blockers + found.blockers,
            commands=slots.commands + found.commands,
        )
    return replace(found, blockers=list(dict.fromkeys(found.blockers)))


def _passed_over(of: Observed, queue: TaskQueue) -> Reason | None:
    """For a campaign that does not just wait its turn for the drives."""
    stalls = of.figures.stalls
    if not stalls.is_passed_over(queue) or rivals.blockers(of, queue):
        return None
    if (idle := room.kept_idle(of, queue)) or stalls.lacked_room_for(queue):
        return idle
    message = "drives have had nothing to read, and yet none of its files was ordered"
    return Why(limit="none", message=message, commands=["carousel status --all"])


def _by_pace(
    context: Context, of: Observed, queue: TaskQueue, libraries: list[Library], labels: list[str]
) -> Reason:
    """For a campaign of the sweep that waits its turn for room, or for drives."""
    admission, site = of.admission, context.catalog.site
    account = admission.budgets.accounts.get(queue.id)
    if admission.lack is Lack.ROOM or (account and account.charge > account.window):
        message = (
            f"drives wait for room: {size(of.buffer.used_bytes)} of {size(of.buffer.room_bytes)} "
            "is in use"
        )
        accounts = sorted(admission.budgets.accounts.values(), key=lambda a: -a.charge)
        holders = [a.queue for a in accounts[:MAX_RIVALS] if 2 * a.charge >= accounts[0].charge]
        message += f", most of all by {listed(holders)}" * (len(accounts) > 1)
        names = [other.campaign.name for other in holders if other is not queue]
        if unused := room.out_of_use(context):
            message += f"; {unused}"
        commands = room.ways_past_limit(context) + room.ways_to_absent_room(context)
        cramped = Why(limit="buffer", message=message, blockers=names, commands=commands)
        frees_room = any(it.at_work and not of.holdups.stands(it) for it in holders)
        if frees_room or not of.figures.stalls.is_crowded_out(queue):
            return cramped
        suspend = [f"carousel suspend {it.campaign.name}" for it in holders]
        return Behind(replace(cramped, commands=commands + suspend), holders, sure=False)
    message, names = _whose_drives(of, queue, libraries)
    if count_places(labels)[1]:
        message += ", and the site orders the reads whose cartridges are not known"
    elif (
        not context.catalog.files.tranches
        and (share := of.figures.drives_at_work()) < HELD_UP_FRACTION
    ):
        message += (
            f", but reads and mounts lately took only {share:.0%} of their time: the rest went on "
            "seeks, or on waiting for the storage nodes or the leader"
        )
    commands = [] if site.drive_limit is None else ["carousel limit --lift"]
    return Why(limit="drives", message=message, blockers=names, commands=commands)


def _outranked(queue: TaskQueue, others: list[TaskQueue]) -> str:
    """Return a clause on the campaign's priority, if that of some of these others is higher."""
    own = queue.campaign.facts.priority
    above = [other for other in others if other.campaign.facts.priority > own]
    return f"; its priority, {own}, is below that of {listed(above)}" if above else ""


def _whose_drives(
    of: Observed, queue: TaskQueue, libraries: list[Library]
) -> tuple[str, list[str]]:
    drives = count(min(sum([it.usable_drives for it in libraries]), of.drives), "drive")
    drives += f" in {', '.join(it.name for it in libraries)}" * of.libraries.several
    part, others = rivals.on_the_drives(of, queue)
    if not others:
        return f"it goes at the pace of {drives}", []
    message = f"it has {part:.0%} of the reading of {drives}, which also work for {listed(others)}"
    message += _outranked(queue, others)
    return message, [other.campaign.name for other in others]
