"""`outputs --delete`: the owner's word that committed outputs are no longer wanted on the nodes."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from carousel.common.units import count, size
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.succession import unreplaced
from carousel.core.context import Context, Sighting
from carousel.core.outputs import retention
from carousel.core.outputs.delivery.owed import SETTLED, owed
from carousel.core.outputs.delivery.redirect import may_make_intermediates
from carousel.core.outputs.delivery.verifier import LOOK_OUTPUTS
from carousel.core.outputs.replicas.needs import count_removed
from carousel.errors import Conflict
from carousel.protocol.commands import DeleteOutputs, Outcome

Tasks = NDArray[np.int32]
Outputs = tuple[int, Tasks, NDArray[np.int64]]  # a campaign, some of its tasks, and their sizes

DROPPED = np.uint8(TaskFlag.DROPPED)
MAX_NAMED = 3
LOOKS = 3  # that fail, each by the next node
PART_OUTPUTS = 1 << 19


def scope(campaign: Campaign) -> list[Campaign]:
    """A root's outputs include those of its redos."""
    return campaign.family if campaign is campaign.root else [campaign]


def delivered_parts(catalog: Catalog, outputs: Sequence[Outputs]) -> Iterator[tuple[int, Tasks]]:
    """Give the latest versions that were delivered and are still on the nodes, a look's worth at a
    time. The superseded ones come apart from the valid.
    """
    for number, tasks, _ in in_parts(outputs):
        if (member := catalog.campaigns[number]).destination:
            kept = tasks[member.flags[tasks] & int(SETTLED | TaskFlag.DOOMED) == TaskFlag.DELIVERED]
            valid = member.state[kept] == TaskState.COMMITTED
            if len(lasts := kept[~valid]):
                lasts = lasts[unreplaced(catalog, member.root)[number][lasts]]
            for its in (kept[valid], lasts):
                for at in range(0, len(its), LOOK_OUTPUTS):
                    yield number, its[at : at + LOOK_OUTPUTS]


def check_files(
    context: Context, request: int, number: int, tasks: Tasks, tries: int = LOOKS
) -> None:
    """Refuse a delete unless the files are sound of each of these outputs that it may take. By the
    end of all the looks, a step may have read any of them, or its nodes may have returned.
    """
    member = context.catalog.campaigns[number]
    going = ~retention.against_command(context.catalog, member, tasks, False).undelivered
    going &= member.flags[tasks] & DROPPED == 0
    tasks = tasks[going & ~member.is_gone(tasks)]

    def heard(sighting: Sighting) -> None:
        missed = tasks[~(sighting.seen | sighting.put_off)]
        if not len(missed) or (sighting.trouble and tries > 1):
            rest = tasks[~sighting.seen], tries - 1 if sighting.trouble else LOOKS
            context.timers.set(context.now, partial(check_files, context, request, number, *rest))
        else:
            context.ready.replies.append((request, _refusal(member, missed, sighting.trouble)))

    if member.destination and len(tasks):
        # A superseded output does not follow its campaign to another place.
        superseded = bool((member.state[tasks] == TaskState.SUPERSEDED).all())
        context.look_for_files(member, tasks, heard, anywhere=superseded)
    else:
        context.ready.replies.append((request, Outcome(changed=False, message="")))


def _refusal(member: Campaign, unseen: Tasks, trouble: str) -> Conflict:
    there, task = member.destinations[-1], member.tasks.names[int(unseen[0])]
    urls = " or ".join(there.urls)
    cause = trouble or f"a file of task {task} is missing at {urls}, or changed or unreadable"
    if member.state[unseen[0]] != TaskState.COMMITTED:
        cure = "`--fetch DIR --unreplaced` saves them, since they are superseded"
    elif may_make_intermediates(member):
        cure = (
            "Missing files are delivered again once a step has read their outputs. For another "
            f"place, `carousel amend {member.name} --destination URL`"
        )
    else:
        cure = (
            f"To deliver them again, `carousel amend {member.name} --no-destination`, and then "
            "give --destination again"
        )
    return Conflict(
        f"nothing is deleted, since the nodes may have the last copies of what {member.name} "
        f"delivered ({cause}). If you have moved or removed those files, add --unchecked. "
        f"A changed file must be moved away first. {cure}"
    )


def delete(context: Context, command: DeleteOutputs, outputs: Sequence[Outputs]) -> Outcome:
    """`outputs` are those that had committed by `command.through`. Some may have to stay."""
    total = total_bytes = undelivered = unread = last = 0
    good = np.array([*(node.standing == "good" for node in context.catalog.site.nodes), False])
    for number, tasks, sizes in outputs:
        member = context.catalog.campaigns[number]
        flags, valid = member.flags[tasks], member.state[tasks] == TaskState.COMMITTED
        chosen = (flags & DROPPED == 0) & ~(valid & command.superseded)
        # Deleting a lost output would free nothing, and would hide the loss.
        chosen &= ~valid | good[member.holders[tasks]].any(axis=1)
        stay = retention.against_command(context.catalog, member, tasks, command.keep_unreplaced)
        undelivered += int(np.count_nonzero(chosen & stay.undelivered))
        unread += int(np.count_nonzero(chosen & stay.unread))
        last += int(np.count_nonzero(chosen & stay.unreplaced))
        chosen &= stay.free
        total += int(np.count_nonzero(chosen))
        total_bytes += int(sizes[chosen].sum())
        if chosen.any() and not command.dry_run:
            context.record(r.OutputsDeleted(context.now, number, r.pack(tasks[chosen])))
    return _outcome(command, total, total_bytes, undelivered, unread, last)


def in_parts(outputs: Sequence[Outputs]) -> Iterator[Outputs]:
    """Each is as much as one step of the core should take on."""
    for number, tasks, sizes in outputs:
        for at in range(0, len(tasks), PART_OUTPUTS):
            yield number, tasks[at : at + PART_OUTPUTS], sizes[at : at + PART_OUTPUTS]


def together(command: DeleteOutputs, parts: Sequence[Outcome]) -> Outcome:
    fields = "tasks", "freed_bytes", "undelivered", "unread", "unreplaced"
    sums = (sum(getattr(x, n) for x in parts) for n in fields)
    return _outcome(command, *sums)


def _outcome(
    command: DeleteOutputs, total: int, total_bytes: int, undelivered: int, unread: int, last: int
) -> Outcome:
    kind = "superseded output" if command.superseded else "output"
    if total:
        message = "dry run: " * command.dry_run + (
            f"{count(total, kind)} of {command.campaign}, {size(total_bytes)}, "
            f"{'is' if total == 1 else 'are'} deleted from the storage nodes for good"
        )
    else:
        message = f"nothing to change: {command.campaign} has no {kind} to delete"
    if undelivered:
        message += f"; {undelivered:,} that have yet to be delivered are kept"
    if unread:
        message += f"; {unread:,} that a step has yet to read are kept"
    if last:
        message += (
            f"; {last:,} superseded with no successor are kept, or outdated or doubtful: `--fetch "
            "DIR --unreplaced` saves them, and `--delete` without `--fetch` removes them"
        )
    return Outcome(
        changed=bool(total),
        message=message,
        tasks=total,
        freed_bytes=total_bytes,
        through=command.through,
        undelivered=undelivered,
        unread=unread,
        unreplaced=last,
    )


def candidates(catalog: Catalog) -> list[Campaign]:
    """Return at least the campaigns that take the most of the output area."""
    sealed = catalog.sealing.largest()
    return sorted([*catalog.unsealed(), *sealed], key=lambda it: it.id)


def ways_to_room(campaigns: Iterable[Campaign]) -> list[str]:
    """Commands that would free the output area, for the campaigns that take the most of it."""
    kept_bytes: dict[Campaign, float] = {}
    for member in campaigns:
        facts = member.facts
        if made := sum(facts.counts[TaskState.COMMITTED :]):
            kept = made - count_removed(member, slice(None))
            if member.destination:
                kept -= int(np.count_nonzero(owed(member, slice(None))))
            if kept > 0 and not member.root.supplies:  # its step needs those in any redo
                share = facts.output_bytes * kept / made
                kept_bytes[member.root] = kept_bytes.get(member.root, 0) + share
    largest = sorted(kept_bytes, key=kept_bytes.__getitem__, reverse=True)[:MAX_NAMED]
    return [f"carousel outputs {root.name} --fetch DIR --delete" for root in largest]
