"""`reduce = true`: a step that combines outputs in rounds, until one is left for each group.

A reduction is a chain of ordinary steps with one command. Its *rounds*, `NAME.round1` and so on,
cut each group into tasks. The last step, `NAME`, reads each group whole. So a step's own rules
count each input once, and this module only makes the chain and expands commands to it.
journal/reductions.md has the design.
"""

from collections.abc import Mapping

import msgspec
import numpy as np
from msgspec.structs import replace

from carousel.common.units import count
from carousel.coordinator import mixing, superseding
from carousel.coordinator.callers import Caller
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.expansions import Expansion
from carousel.coordinator.leader import SIGNATURE
from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog import doubts
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import live_readers
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Catalog
from carousel.errors import BadInput, Conflict
from carousel.protocol import commands as c

ROUND = ".round"
FILES_PER_TASK = 100  # by default. The last step can take ten times as many, which is the margin
OPEN_TASKS = 10**8  # that an open campaign is taken to come to
# These settings are each step's own. Any other amendment goes to the whole chain.
_OWN_SETTINGS = {
    "intermediate": None, "discard_unread": None, "files_per_task": None, "bytes_per_task": None,
}  # fmt: skip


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


async def expand(leading: LeaderContext, command: c.Command) -> Expansion:
    """Return what a command stands for. For a reduction, that may be one for each of its steps."""
    name = getattr(command, "campaign", None) or ""
    steps = members(leading.catalog, name)
    if isinstance(command, c.Redo):
        return await _redo(leading, steps, command) if steps else Expansion(redos=[command])
    if not steps:
        return Expansion([command])
    is_last = name == steps[-1].name
    match command:
        case c.Amend():
            return Expansion(_amendments(steps, command))
        case c.SetOwner():
            pass
        case c.ChangeCampaign(verb="cancel") if not is_last:
            raise Conflict(
                f"{name} is a round of {steps[-1].name}, which could have no whole result without "
                f"it: `carousel cancel {steps[-1].name}`"
            )
        case c.ChangeCampaign(verb="cancel"):
            steps = _not_read_by_others(steps)
        case c.ChangeCampaign() if is_last and command.verb != "close":
            steps = _live(steps, name)
        case c.ChangeTasks(tasks=None) if is_last:
            steps = _live(steps, name)
        case _:
            return Expansion([command])
    return Expansion([replace(command, campaign=it.name) for it in steps])


def _live(steps: list[Campaign], named: str) -> list[Campaign]:
    """Leave out the cancelled steps, which would refuse the command, unless it names one."""
    return [it for it in steps if it.name == named or it.facts.phase != Phase.CANCELLED]


def _not_read_by_others(steps: list[Campaign]) -> list[Campaign]:
    """Leave out the rounds that have ended, and that a further step needs for its redos."""
    needed = [
        place + 1
        for place, step in enumerate(steps[:-1])
        if step.ended and any(reader not in steps for reader, _ in live_readers(step))
    ]
    return steps[max(needed, default=0) :]


def _amendments(steps: list[Campaign], amend: c.Amend) -> list[c.Command]:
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
        return [amend]
    return [
        amend if it.name == amend.campaign else replace(shared, campaign=it.name)
        for it in _live(steps, amend.campaign)
    ]


async def _redo(leading: LeaderContext, steps: list[Campaign], redo: c.Redo) -> Expansion:
    """A new command is for all the steps. Redoing a result redoes the partial results in it."""
    names = [redo.name, *(f"{redo.name[:56]}.part{n}" for n in range(2, len(steps) + 1))]
    each = [replace(redo, campaign=it.name, name=x) for it, x in zip(steps, names, strict=True)]
    if redo.revision is not None:
        pass
    elif redo.campaign != steps[-1].name:
        each = [redo]
    elif redo.doubtful:  # the last first, since the redo of a round supersedes later outputs
        doubted = [it for it, step in zip(each, steps, strict=True) if doubts.task_names(step)]
        each = doubted[::-1] or [redo]
    elif redo.tasks is not None:
        tasks = _first_tasks(steps, await leading.task_ids(steps[-1], redo.tasks))
        each = [replace(each[0], tasks=tasks) if tasks else redo]
    amend = c.Amend(campaign=steps[-1].name, command=redo.command, dry_run=redo.dry_run)
    return Expansion(_amendments(steps, amend) if redo.command else [], each)


def _first_tasks(steps: list[Campaign], rows: np.ndarray) -> list[str]:
    """Name the first round's tasks from which these tasks of the last step stem."""
    keys = steps[-1].versions.keys(steps[-1], rows)
    for step in filter(None, (it.step for it in reversed(steps[1:]))):
        keys = np.unique(step.sources_of(keys)[0])
    return list(map(str, keys[steps[0].versions.states(keys) != TaskState.ABANDONED].tolist()))


async def delete(leading: LeaderContext, command: c.DeleteOutputs, caller: Caller) -> c.Outcome:
    """The figures are the last step's, since a client compares them with what it has fetched."""
    outcome = await superseding.delete(leading, command, caller)
    steps = members(leading.catalog, command.campaign)
    rounds = steps[:-1] if steps and steps[-1].name == command.campaign else []
    signature = SIGNATURE.set(None)  # so that a repeat gets the last step's answer
    try:
        each = (replace(command, campaign=it.name, at_most=None) for it in rounds)
        partials = sum([(await superseding.delete(leading, it, caller)).tasks for it in each])
    finally:
        SIGNATURE.reset(signature)
    if partials:
        also = f"{count(partials, 'partial result')} of its rounds"
        outcome = replace(outcome, changed=True, message=f"{outcome.message}. {also} go too")
    return outcome
