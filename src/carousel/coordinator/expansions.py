"""What a command comes to for a whole production, and how that is recorded: all of it, or none.

journal/commands-as-a-whole.md has the design.
"""

import asyncio
from collections.abc import Awaitable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from carousel.coordinator.context import LeaderContext
from carousel.core.campaigns.controls import require_at_most
from carousel.protocol import commands as c


@dataclass(slots=True)
class Expansion:
    """Each of these commands is for one campaign. The redos follow the changes."""

    changes: Sequence[c.Command] = ()
    redos: Sequence[c.Redo] = ()


def check(leading: LeaderContext, changes: Sequence[c.Command]) -> list[c.Redo]:
    """Raise if the core would refuse one of these now. Return the redos that they bring."""
    steering = [it for it in changes if not isinstance(it, c.SetOwner)]  # that goes by the person
    found = [leading.engine.controls.check(it) for it in steering]
    if at_most := [it.at_most for it in changes if isinstance(it, c.ChangeTasks)]:
        require_at_most(at_most[0], sum(tasks for tasks, _ in found), "task")
    return [redo for _, reruns in found for redo in reruns]


def post(leading: LeaderContext, changes: Sequence[c.Command]) -> list[Awaitable[c.Outcome]]:
    """Call this in the same turn as `check`, so that none is refused, and all share one append."""
    return [leading.leader.post(leading.engine.command, it, None) for it in changes]


async def carry_out(leading: LeaderContext, changes: Sequence[c.Command]) -> c.Outcome:
    """Carry out changes that bring no redo."""
    check(leading, changes)
    return together(await asyncio.gather(*post(leading, changes)))


def together(outcomes: Sequence[c.Outcome]) -> c.Outcome:
    told = [it for it in outcomes if it.changed] or outcomes[-1:]
    sums = {key: sum(getattr(it, key) for it in told) for key in ("tasks", "removed_outputs")}
    first, *others = (it.message for it in told)
    message = "; ".join([first, *(it.removeprefix("dry run: ") for it in others)])
    return replace(told[-1], message=message, **sums)
