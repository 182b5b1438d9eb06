"""What limits a step, and a campaign that waits for one."""

from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from carousel.core.blocks.stalls import has_work
from carousel.core.catalog.account import is_final
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import (
    consumers,
    live_readers,
    passes_through,
    unfinished_supplier,
)
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.steps.shared_files import SharedFiles
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.views import group_limit, step_holds
from carousel.core.views.behind import Behind, Reason, names
from carousel.core.views.observed import Observed
from carousel.protocol.status import Why
from carousel.units import count


def waiting_for_parent(of: Observed, queue: TaskQueue) -> Reason:
    """For a step that is neither stopped nor short of slots."""
    campaign, reader = queue.campaign, of.production.readers[queue.id]
    name, parent, counts = campaign.name, reader.step.parent.name, campaign.facts.counts
    if reader.listings.trouble:
        return Why(limit="outputs", message=reader.listings.trouble, blocked=True)
    if queue.open_tasks and reader.feeder.lacks_shared:
        return _for_shared_files(of, campaign, reader.feeder.shared)
    if reader.feeder.out_of_reach and not queue.runs:
        message = f"the outputs of {parent} that it reads are on storage nodes that are away"
        return Why(limit="outputs", message=message, commands=["carousel status"])
    hold = step_holds.hold_of(of, queue)
    if hold and hold.stops:
        return hold.why
    if not queue.open_tasks and not campaign.facts.growing:
        return for_its_owner(campaign)
    if queue.runs and not campaign.facts.growing:
        return Why(limit="none", message="its last tasks are running")
    if not (reader.starved or queue.runs or queue.ready_tasks()):
        return Why(limit="none", message=f"it is making tasks ready from the outputs of {parent}")
    message = ""
    if reader.former.matches.unmatched:
        return _for_a_match(of, queue, reader.step.parent)
    if hold:
        message += f"; {hold.why.message}: `{hold.why.commands[0]}`"
    elif gathered := reader.former.gathered:
        message += f"; {gathered:,} of them wait for others of their datasets"
    if held := counts[TaskState.HELD] + counts[TaskState.UNREADABLE] + counts[TaskState.DEFERRED]:
        message += f"; {count(held, 'task')} of its own wait for `carousel retry {name}`"
    return at_the_pace_of(of, reader.step.parent, message)


def stopped_by_parent(of: Observed, queue: TaskQueue, *, is_crowded: bool = False) -> Reason | None:
    """For a step that reads tape, and can do nothing with its files."""
    campaign, reader = queue.campaign, of.production.readers.get(queue.id)
    if not (reader and reader.follower) or queue.runs or queue.failing:
        return None
    parent, feeder = reader.step.parent, reader.feeder
    if unfinished_supplier(campaign):
        return _for_shared_files(of, campaign, feeder.shared)
    waits = _for_a_match(of, queue, parent)
    if not queue.open_tasks:
        follows, hopeless = campaign.follows(), reader.follower.hopeless()
        follows[hopeless] = False
        if (campaign.state[follows] < TaskState.ABANDONED).any():
            return waits
        if len(hopeless) and (hold := step_holds.hold_of(of, queue)):
            return hold.why
        return for_its_owner(campaign) if len(hopeless) else None
    if is_crowded and len(reader.follower.hopeless()):
        hold = step_holds.hold_of(of, queue)
        return hold.why if hold else for_its_owner(campaign)
    if reader.listings.trouble or feeder.lacks_shared or feeder.out_of_reach:
        return waiting_for_parent(of, queue)
    return waits if queue.parent_is_sick and queue.slots and not queue.ready_tasks() else None


def behind_parent(of: Observed, queue: TaskQueue) -> Reason | None:
    """For a step that reads tape, and whose parent has yet to run on the files that are staged."""
    step = queue.campaign.step
    if step and any(of.queues.all[member.id].at_work for member in step.parent.family):
        return _for_a_match(of, queue, step.parent)
    return None


def _for_a_match(of: Observed, queue: TaskQueue, parent: Campaign) -> Reason:
    """For a step that waits for its parent. The cause names any pattern that has yet to match."""
    if hold := step_holds.unmatched_pattern(of.production.readers[queue.id]):
        why = replace(hold.why, limit="campaign", blockers=[parent.name], blocked=False)
        return Behind(why, makers(of, parent))
    return at_the_pace_of(of, parent)


def at_the_pace_of(of: Observed, parent: Campaign, more: str = "") -> Reason:
    message = f"it goes at the pace of {parent.name}, whose outputs it reads{more}"
    return Behind(Why(limit="parent", message=message, blockers=[parent.name]), makers(of, parent))


def makers(of: Observed, root: Campaign) -> list[TaskQueue]:
    """Return the campaigns whose work will give this one further outputs."""
    queues = (of.queues.all[member.id] for member in root.family if not member.ended)
    found = [queue for queue in queues if has_work(queue) or queue.forming]
    return found or (makers(of, root.step.parent) if root.step and not is_final(root) else [])


def _for_shared_files(of: Observed, campaign: Campaign, shared: SharedFiles | None) -> Reason:
    if shared is None:
        message = "its shared files were never asked for: submit its file again"
        return Why(limit="owner", message=message, commands=["carousel submit FILE"], blocked=True)
    name = shared.supplier.name
    if missing := shared.missing():
        message = (
            f"{name} has no true copy of {count(len(missing), 'shared file')} of it: the copy is "
            "gone, or the inventory has another content"
        )
        redo = f"carousel redo {name} --name NEW " + " ".join(f"--task {n}" for n in missing)
        return Why(limit="outputs", message=message, commands=[redo], blocked=True)
    if shared.given_up:
        message = f"{name}, which was to stage its shared files, has been given up"
        commands = [*_taking_up(shared.supplier), f"carousel cancel {campaign.name}"]
        return Why(limit="owner", message=message, commands=commands, blocked=True)
    message, commands = f"it waits for {name} to stage its shared files", [f"carousel why {name}"]
    message += ", and a task there is held" * (held := shared.held)
    why = Why(limit="campaign", message=message, blockers=[name], commands=commands, blocked=held)
    return why if held else Behind(why, makers(of, shared.supplier))


def _taking_up(supplier: Campaign) -> Iterator[str]:
    """Nothing takes up what the supplier itself was cancelled with."""
    for member, _, rows in supplier.versions.locate(np.arange(supplier.tasks.count)):
        cancelled, state = member.facts.phase == Phase.CANCELLED, member.state[rows]
        rows = rows[state < TaskState.COMMITTED if cancelled else state == TaskState.ABANDONED]
        if not (names := member.tasks.names.take(rows.tolist())):
            continue
        if not cancelled:
            yield f"carousel retry {member.name} {' '.join(names)}"
        elif member is not supplier:
            yield f"carousel redo {supplier.name} --name NEW --task {' --task '.join(names)}"


def for_its_owner(campaign: Campaign) -> Why:
    name, facts = campaign.name, campaign.facts
    commands = [f"carousel {verb} {name}" for verb in ("failures", "retry", "abandon")]
    if campaign.step and (unreadable := facts.counts[TaskState.UNREADABLE]):
        message = f"{count(unreadable, 'task')} cannot run: {facts.unreadable}"
        commands[:2] = [
            f"carousel redo {name} --name NEW --missing-inputs",
            f"carousel why {campaign.step.parent.name}",
        ]
    else:
        waiting = facts.counts[TaskState.HELD] + facts.counts[TaskState.DEFERRED]
        message = f"only held or deferred tasks are left ({waiting:,})"
    return Why(limit="held", message=message, commands=commands, blocked=True)


def keeps_outputs(queue: TaskQueue) -> bool:
    """Say whether it is a step with tasks that keep their inputs until its owner acts."""
    counts = queue.campaign.facts.counts
    return bool(queue.campaign.step) and any(counts[TaskState.HELD : TaskState.ABANDONED])


def behind_readers(of: Observed, queue: TaskQueue, cramped: Why) -> Reason:
    """For a campaign whose attempts wait for room to store, which its steps may be keeping."""
    root = queue.campaign.root
    readers = [of.queues.all[it.id] for it, _ in live_readers(root) if not it.ended]
    sick = [it for it in readers if keeps_outputs(it) or it.stalled]
    if not (sick and passes_through(root)):
        return cramped
    retries = [f"carousel retry {it.campaign.name}" for it in filter(keeps_outputs, sick)]
    why = replace(cramped, blockers=names(readers), commands=retries + cramped.commands)
    return Behind(why, readers)


def waiting_for_readers(of: Observed, queue: TaskQueue) -> Reason | None:
    """For a campaign that has tasks ready, and may not start them."""
    if found := group_limit.waiting_for_steps(of, queue):
        return found
    if queue.allowance is None or queue.allowance > 0 or not queue.ready_tasks():
        return None
    if supplier := of.production.awaited_suppliers.get(queue.campaign.root):
        message = f"it waits for {supplier.name}, so that its step can share its pass over tape"
        why = Why(limit="campaign", message=message, commands=[f"carousel why {supplier.name}"])
        return Behind(why, makers(of, supplier), sure=False)
    if of.production.holds_back(root := queue.campaign.root):
        message = "its outputs fill their part of the output area until its destination has them"
        return Why(limit="outputs", message=message)
    if not passes_through(root):  # a redo has halted it for a moment
        return None
    readers = [reader for reader, _ in live_readers(root) if not reader.ended]
    if queue.runs and not any(root.facts.counts[TaskState.COMMITTED :]):
        return Why(
            limit="none", message="it starts few tasks until the size of its outputs is known"
        )
    leftovers, example = of.production.leftovers(root)
    if leftovers and not queue.runs and all(of.production.readers[c.id].starved for c in readers):
        message = (
            f"{count(leftovers, 'intermediate output')} of it fill their part of the output area, "
            f"and stay for files that no step reads, such as {example!r}"
        )
        commands = [
            f"carousel amend {root.name} --{x}" for x in ("discard-unread", "no-intermediate")
        ]
        return Why(limit="outputs", message=message, commands=commands, blocked=True)
    onlookers = [c.name for c, _ in live_readers(root) if c.id in root.facts.onlookers]
    unconsumed = root.spec.intermediate and onlookers and not consumers(root, root.facts.onlookers)
    if unconsumed or not readers:
        message = (
            "its outputs are intermediate, and fill their part of the output area: submit the step "
            "that reads them"
        )
        if unconsumed:
            message += (
                f". None goes for being read by another owner's step ({', '.join(onlookers)})"
            )
        keep = [f"carousel amend {root.name} --no-intermediate"]
        return Why(limit="outputs", message=message, commands=keep, blocked=not queue.runs)
    steps = [reader.name for reader in readers]
    message = f"it goes at the pace of {', '.join(steps)}, which must read its outputs to make room"
    commands = [f"carousel why {name}" for name in steps] * (not queue.runs)
    why = Why(limit="campaign", message=message, blockers=steps, commands=commands)
    return Behind(why, [of.queues.all[reader.id] for reader in readers])
