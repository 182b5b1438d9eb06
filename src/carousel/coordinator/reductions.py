"""`reduce = true`: a step that combines outputs in rounds, until one is left for each group.

A reduction is a chain of ordinary steps with one command. Its *rounds*, `NAME.round1` and so on,
cut each group into tasks. The last step, `NAME`, reads each group whole. So a step's own rules
count each input once, and this module only makes the chain and steers it as one.
journal/reductions.md has the design.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from carousel.common.units import count
from carousel.coordinator import mixing
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.leader import SIGNATURE
from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.state import Catalog
from carousel.errors import BadInput
from carousel.protocol import commands as c

ROUND = ".round"
FILES_PER_TASK = 100  # by default. The last step can take ten times as many, which is the margin
OPEN_TASKS = 10**8  # that an open campaign is taken to come to
# These settings are each step's own. Any other amendment goes to the whole chain.
_OWN_SETTINGS = {
    "intermediate": None, "discard_unread": None, "files_per_task": None, "bytes_per_task": None,
}  # fmt: skip

Carry = Callable[[c.Command], Awaitable[c.Outcome]]  # carries out a command for one campaign


def steps_for(
    catalog: Catalog, spec: c.CampaignSpec, new: Mapping[str, Candidate]
) -> list[c.CampaignSpec]:
    """Return the campaigns that a submission stands for, the one with its name last."""
    if not (spec.outputs_of and spec.outputs_of.reduce):
        return [spec]
    if spec.name in catalog.campaign_ids:  # a repeat, whose parent may have grown since
        return chain(spec, max(len(members(catalog, spec.name)) - 1, 1))
    above = mixing.chain_to(catalog, spec.outputs_of.campaign, new)
    outputs = max([link.tasks.count for link in above], default=0)
    outputs = max(outputs, OPEN_TASKS) if above and above[0].is_open else outputs
    parent = above[-1].declared.spec if above else spec
    is_paced = parent.intermediate or bool(parent.destination and parent.destination.drop)
    # For lack of room, a paced parent's outputs may form much smaller tasks in the first round.
    return chain(spec, rounds_for(outputs, spec.outputs_of.files_per_task) + is_paced)


def rounds_for(outputs: int, files_per_task: int | None) -> int:
    each, rounds = max(files_per_task or FILES_PER_TASK, 2), 1
    while outputs > min(each, FILES_PER_TASK) * each**rounds:
        rounds += 1
    return rounds


def chain(spec: c.CampaignSpec, rounds: int) -> list[c.CampaignSpec]:
    """Return the specs of so many rounds, and then that of the last step."""
    if not (reading := spec.outputs_of):
        raise TypeError(f"{spec.name} is not a step")
    for key in ("bytes_per_task", "shared", "with_raw", "sample"):
        if getattr(reading, key):
            raise BadInput(f"`{key}` does not go with `reduce = true`")
    if reading.files_per_task == 1:
        raise BadInput("with `reduce = true`, `files_per_task` must be 2 or more")
    if c.is_external(spec.command):
        raise BadInput("`reduce = true` needs a command: each round would have leases of its own")
    names = [f"{spec.name}{ROUND}{number}" for number in range(1, rounds + 1)]
    try:
        msgspec.convert(names[-1], c.Name)
    except msgspec.ValidationError:
        raise BadInput(
            f"{spec.name} needs a shorter name, so that {names[-1]} can be one"
        ) from None
    reading = replace(reading, group_by=reading.group_by or "all")
    cutting = replace(reading, files_per_task=reading.files_per_task or FILES_PER_TASK)
    partial = replace(spec, destination=None, intermediate=False, discard_unread=False)
    parents = [reading.campaign, *names]
    return [
        *(
            replace(partial, name=name, outputs_of=replace(cutting, campaign=parent))
            for name, parent in zip(names, parents, strict=False)
        ),
        replace(spec, outputs_of=replace(reading, campaign=names[-1], files_per_task=None)),
    ]


def members(catalog: Catalog, name: str) -> list[Campaign]:
    """Return in order the steps of the reduction that has this campaign, or else none."""
    reading = catalog.campaign(name).spec.outputs_of if name in catalog.campaign_ids else None
    if not (reading and reading.reduce):
        return []
    last = name.rpartition(ROUND)[0] if reading.is_round else name
    found = [catalog.campaign(last)]
    while found[0].name != f"{last}{ROUND}1" and found[0].step:
        found.insert(0, found[0].step.parent)
    return found


async def steer(leading: LeaderContext, command: c.Command, carry: Carry) -> c.Outcome:
    """Carry a command out. For a reduction, that may be for each of its steps."""
    name = getattr(command, "campaign", None) or ""
    if not (steps := members(leading.catalog, name)):
        return await carry(command)
    is_last = name == steps[-1].name
    match command:
        case c.Amend():
            return await _amend(leading, steps, command, carry)
        case c.Redo():
            return await _redo(leading, steps, command, carry)
        case c.DeleteOutputs() if is_last:
            return await _delete(steps, command, carry)
        case c.SetOwner():
            pass
        case c.ChangeCampaign() if is_last and command.verb != "close":
            pass
        case c.ChangeTasks(tasks=None) if is_last:
            pass
        case _:
            return await carry(command)
    return await _at_once(leading, [replace(command, campaign=it.name) for it in steps], carry)


async def _at_once(leading: LeaderContext, commands: list[c.Command], carry: Carry) -> c.Outcome:
    """Carry out all of these or none. They reach the core in one turn of the loop, and so share
    one append: no failover can leave the steps with different commands.
    """
    outcomes = [await carry(replace(command, dry_run=True)) for command in commands]
    if not commands[0].dry_run:
        ask, work = leading.leader.ask, leading.engine.command
        outcomes = await asyncio.gather(*(ask(work, command, None) for command in commands))
    return _together(outcomes)


def _together(outcomes: list[c.Outcome]) -> c.Outcome:
    told = [it for it in outcomes if it.changed] or outcomes[-1:]
    sums = {key: sum(getattr(it, key) for it in told) for key in ("tasks", "removed_outputs")}
    first, *others = (it.message for it in told)
    message = "; ".join([first, *(it.removeprefix("dry run: ") for it in others)])
    return replace(told[-1], message=message, **sums)


async def _amend(
    leading: LeaderContext, steps: list[Campaign], amend: c.Amend, carry: Carry
) -> c.Outcome:
    settings, last = amend.settings, steps[-1].name
    if amend.campaign == last and settings and (settings.files_per_task or settings.bytes_per_task):
        raise BadInput(
            f"with a limit, {last} could leave several outputs for a group. To change the size of "
            f"its tasks, amend a round such as {steps[0].name}, or submit it under a new name"
        )
    settings = settings and replace(settings, **_OWN_SETTINGS)
    shared = replace(amend, destination=None, settings=settings)
    if settings == c.SettingsChange():
        shared = replace(shared, settings=None)
    if shared == c.Amend(campaign=amend.campaign, dry_run=amend.dry_run):
        return await carry(amend)
    each: list[c.Command] = [
        amend if it.name == amend.campaign else replace(shared, campaign=it.name) for it in steps
    ]
    return await _at_once(leading, each, carry)


async def _redo(
    leading: LeaderContext, steps: list[Campaign], redo: c.Redo, carry: Carry
) -> c.Outcome:
    """A new command is for all the steps. Redoing a result redoes the partial results in it."""
    each = [replace(redo, command=None)]
    if redo.revision is not None:
        names = [redo.name, *(f"{redo.name[:56]}.part{n}" for n in range(2, len(steps) + 1))]
        pairs = zip(steps, names, strict=True)
        each = [replace(each[0], campaign=step.name, name=name) for step, name in pairs]
    elif redo.tasks is not None and redo.campaign == steps[-1].name:
        rows = await leading.task_ids(steps[-1], redo.tasks)
        if tasks := _first_tasks(steps, rows):
            each = [replace(each[0], campaign=steps[0].name, tasks=tasks)]
    if len(each) == 1 and not redo.command:
        return await carry(each[0])
    outcomes = [await carry(replace(it, dry_run=True)) for it in each]
    if redo.command:
        amend = c.Amend(campaign=steps[-1].name, command=redo.command, dry_run=redo.dry_run)
        await _amend(leading, steps, amend, carry)
    if redo.dry_run:  # the first that has work reaches the later steps, so a sum would be too high
        return next((it for it in outcomes if it.tasks), outcomes[-1])
    if redo.revision is not None:
        # From here on, the next leader would finish the redo of each step by itself.
        async with leading.redo_lock:
            fresh = [it for it in each if not leading.engine.redos.repeat(it, None)]
            withdrawals = (leading.leader.ask(leading.engine.withdraw, it) for it in fresh)
            withdrawn = await asyncio.gather(*withdrawals)
        outcomes = [await carry(it) for it in each]
        return _together([it for it in outcomes if it.changed] or withdrawn or outcomes)
    return await carry(each[0])


def _first_tasks(steps: list[Campaign], rows: np.ndarray) -> list[str]:
    """Name the first round's committed tasks from which these tasks of the last step stem."""
    keys = steps[-1].versions.keys(steps[-1], rows)
    for step in filter(None, (it.step for it in reversed(steps[1:]))):
        keys = np.unique(step.sources_of(keys)[0])
    return list(map(str, keys[steps[0].versions.states(keys) == TaskState.COMMITTED].tolist()))


async def _delete(steps: list[Campaign], delete: c.DeleteOutputs, carry: Carry) -> c.Outcome:
    """The figures are the last step's, since a client compares them with what it has fetched."""
    outcome = await carry(delete)
    signature = SIGNATURE.set(None)  # so that a repeat gets the last step's answer
    try:
        each = (replace(delete, campaign=it.name, at_most=None) for it in steps[:-1])
        partials = sum([(await carry(it)).tasks for it in each])
    finally:
        SIGNATURE.reset(signature)
    if partials:
        also = f"{count(partials, 'partial result')} of its rounds"
        outcome = replace(outcome, changed=True, message=f"{outcome.message}. {also} go too")
    return outcome
