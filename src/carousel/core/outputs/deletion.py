"""`outputs --delete`: the owner's word that committed outputs are no longer wanted on the nodes."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.context import Context
from carousel.core.outputs import retention
from carousel.core.outputs.needs import count_removed
from carousel.core.outputs.owed import SETTLED, owed
from carousel.errors import Conflict
from carousel.protocol.commands import DeleteOutputs, Outcome
from carousel.units import count, size

Tasks = NDArray[np.int32]
Outputs = tuple[int, Tasks, NDArray[np.int64]]  # a campaign, some of its tasks, and their sizes

DROPPED = np.uint8(TaskFlag.DROPPED)
MAX_NAMED = 3
LOOKS = 3  # at a folder, each by the next node
PART_OUTPUTS = 1 << 19


def scope(campaign: Campaign) -> list[Campaign]:
    """A root's outputs include those of its redos."""
    return campaign.family if campaign is campaign.root else [campaign]


def check_folders(
    context: Context, request: int, members: list[Campaign], tries: int = LOOKS
) -> None:
    """Answer once the folders have been seen to which the outputs on the nodes were delivered."""

    def heard(trouble: str) -> None:
        if not trouble:
            check_folders(context, request, members[1:])
        elif tries > 1:
            context.timers.set(
                context.now, partial(check_folders, context, request, members, tries - 1)
            )
        else:
            refusal = Conflict(
                f"nothing is deleted, since the nodes may have the last copies of what "
                f"{members[0].name} delivered ({trouble}). If you have moved or removed those "
                f"files, first `carousel amend {members[0].name} --no-destination`"
            )
            context.ready.replies.append((request, refusal))

    while members:
        if _keeps_delivered(members[0]) and context.look_at_folders(members[0], heard):
            return
        members = members[1:]
    context.ready.replies.append((request, Outcome(changed=False, message="")))


def _keeps_delivered(member: Campaign) -> bool:
    kept = member.flags & int(SETTLED) == TaskFlag.DELIVERED
    return bool((kept & (member.state == TaskState.COMMITTED)).any())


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
            f"; {last:,} superseded with no successor are kept: `--fetch DIR --unreplaced` saves "
            "them, and `--delete --superseded` removes them"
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
