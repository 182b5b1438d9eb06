"""What a redo has selected, whose that is, and which outputs it could never make again."""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from carousel.common.units import count
from carousel.core.catalog.campaign import Campaign, Step
from carousel.core.catalog.claims import gone
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import any_in_runs
from carousel.core.steps.cascade import spent
from carousel.core.steps.shared_files import outdated
from carousel.errors import Conflict, Forbidden
from carousel.protocol.commands import Redo

Tasks = NDArray[np.int32]
Flags = NDArray[np.bool_]


@dataclass(slots=True)
class Part:
    """The tasks that a redo takes over from one member. Its task list is the parts in turn."""

    campaign: int
    tasks: Tasks
    keys: Tasks  # the same tasks' rows in the root
    in_place: bool  # the member is a step, which runs them again itself
    named: Flags  # the redo calls these bad itself; the others are made from them, or for them
    output_bytes: int = 0  # of their outputs; only the ledger knows

    @classmethod
    def of(cls, member: Campaign, tasks: NDArray[np.integer]) -> "Part":
        rows = tasks.astype(np.int32)
        keys, named = member.root.versions.keys(member, rows), np.ones(len(rows), np.bool_)
        return cls(member.id, rows, keys, bool(member.step), named)


def merged(parts: Sequence[Part]) -> list[Part]:
    """Return one part for each member that these have tasks of."""
    members: defaultdict[int, list[Part]] = defaultdict(list)
    for part in parts:
        members[part.campaign].append(part)
    found = []
    for first, *others in members.values():
        if others:
            columns = zip(*((it.tasks, it.keys, it.named) for it in (first, *others)), strict=True)
            tasks, keys, named = map(np.concatenate, columns)
            once = np.unique(tasks, return_index=True)[1]
            first = Part(first.campaign, tasks[once], keys[once], first.in_place, named[once])
        found.append(first)
    return found


def require_own(catalog: Catalog, redo: Redo, parts: Sequence[Part]) -> None:
    """Raise if the redo would make again the inputs of its campaign, and another owns those.

    Whatever else it reaches was made from outputs of its own owner, and so cannot outlast them.
    """
    root = catalog.campaign(redo.campaign).root
    owner, taken = catalog.owner_of(root), {catalog.campaigns[it.campaign].root for it in parts}
    step = (root.supplies or root).step
    while step:
        if step.parent in taken and (other := catalog.owner_of(step.parent)) != owner:
            raise Forbidden(
                f"{step.parent.name} belongs to {other or 'the operators'}, not to "
                f"{owner or 'the operators'}, and this would supersede outputs of it that are "
                f"gone, to make them again for {root.name}: ask its owner for that redo, or an "
                "operator for this"
            )
        step = step.parent.step


@dataclass(slots=True)
class DeadEnd:
    """Tasks of one family that a redo reaches, and that cannot run again."""

    root: Campaign
    keys: Tasks
    condemned: Flags  # of the bad revision, made from an output that is called bad, or a trial's
    cause: str


def dead_ends(catalog: Catalog, redo: Redo, parts: Sequence[Part]) -> list[DeadEnd]:
    """Any thread may call this, but for the redo of a supplier."""
    families: defaultdict[Campaign, list[Part]] = defaultdict(list)
    for part in parts:
        families[catalog.campaigns[part.campaign].root].append(part)
    if not (len(catalog.files.retired) or any(map(spent, families))):
        return []
    of_supplier = bool(catalog.campaign(redo.campaign).root.supplies)
    stuck: dict[Campaign, Flags] = {}  # this and the next are by key
    bad: dict[Campaign, Flags] = {}
    ends: dict[Campaign, DeadEnd] = {}
    for root in sorted(families, key=lambda root: (bool(root.step), root.id)):  # parents first
        keys = np.concatenate([part.keys for part in families[root]])
        named = np.concatenate([part.named for part in families[root]])
        blocked, cause = _blocked(catalog, root, keys)
        tainted = np.zeros(len(keys), np.bool_)
        if step := root.step:
            if step.supplier and step.supplier in families:  # a copy that is gone was not bad
                copies = np.concatenate([part.keys for part in families[step.supplier]])
                tainted |= outdated(catalog, step.supplier)[copies].any()
            if of_supplier and not step.parent.step:
                lacking, why = _lacking(catalog, step, keys)
                blocked, cause = blocked | lacking, cause or why
            if step.parent in families:
                sources, counts = step.sources_of(keys)
                blocked |= any_in_runs(stuck[step.parent][sources], counts)
                tainted |= any_in_runs(bad[step.parent][sources], counts)
        if blocked.any():
            cause = cause or (ends[step.parent].cause if step else "")
            condemned = tainted | (named & (redo.revision is not None))
            condemned |= bool(step) and root.is_sample
            ends[root] = DeadEnd(root, keys[blocked], condemned[blocked], cause)
        stuck[root], bad[root] = np.zeros((2, root.versions.count), np.bool_)
        stuck[root][keys], bad[root][keys] = blocked, named | tainted
    return list(ends.values())


def why_spent(step: Campaign) -> str:
    cancelled = step.facts.phase == Phase.CANCELLED
    return f"{step.name} {'was cancelled' if cancelled else 'is a trial that has ended'}"


def _blocked(catalog: Catalog, root: Campaign, keys: Tasks) -> tuple[Flags, str]:
    """Which of these tasks cannot run for a reason of their own, and one such reason."""
    if spent(root):
        return np.ones(len(keys), np.bool_), why_spent(root)
    tasks, supplier = root.tasks, root.step and root.step.supplier
    files = np.intersect1d(supplier.tasks.inputs if supplier else [], catalog.files.retired)
    blocked = np.full(len(keys), len(files) > 0)  # each task reads every shared file
    if root.reads_tape and not len(files):
        retired = np.isin(tasks.inputs, catalog.files.retired, kind="table")
        blocked = np.isin(keys, tasks.tasks_at(retired), kind="table")
        files = np.intersect1d(tasks.inputs_of(keys[blocked][:1]), catalog.files.retired)
    return blocked, f"{catalog.files.names[int(files[0])]} has been retired" if len(files) else ""


def _lacking(catalog: Catalog, step: Step, keys: Tasks) -> tuple[Flags, str]:
    """Likewise, for an input that is gone. A supplier's redo leaves those to a later one."""
    sources, counts = step.sources_of(keys)
    blocked, cause = _blocked(catalog, step.parent, sources)
    blocked[blocked] = gone(step.parent, sources[blocked])
    return any_in_runs(blocked, counts), cause * bool(blocked.any())


def refuse_losses(catalog: Catalog, ends: Sequence[DeadEnd]) -> None:
    """An output that is on the nodes is given up only if it is known to be bad."""
    for end in ends:
        keys, name = end.keys[~end.condemned], end.root.name
        valid = end.root.versions.states(keys) == TaskState.COMMITTED
        if len(keys := keys[valid & ~gone(end.root, keys)]):
            first = str(keys[0]) if end.root.step else end.root.tasks.names[int(keys[0])]
            raise Conflict(
                f"this would supersede {count(len(keys), 'output')} of {name}, such as that of "
                f"task {first}, which could never be made again: {end.cause}. Leave out the tasks "
                f"that lead there, or first save and remove those outputs with `carousel outputs "
                f"{name} --fetch DIR --delete`"
            )


def in_words(ends: Sequence[DeadEnd]) -> str:
    return "".join(
        f". {count(len(end.keys), 'output')} of {end.root.name} will not be made again: {end.cause}"
        for end in ends
    )
