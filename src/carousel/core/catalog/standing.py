"""The one fact that says whether a committed output stands: it does unless it has a `Flaw`.

An output has a flaw by a cause of its own, or because it was made from one that has it. A commit
gets its flaws as it is applied. A record that raises or ends a cause puts the campaign *under
review*, with all its steps, and the leader then brings their flaws up to date a page at a time
(`outputs/review.py`). Until that ends, none of their outputs counts as standing.
See journal/whether-an-output-stands.md.
"""

from collections.abc import Iterator
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import doubts
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import among
from carousel.core.catalog.campaign import Campaign, Flawed, bits_at
from carousel.core.catalog.files import Files
from carousel.core.catalog.records import Flaw, TaskState
from carousel.core.catalog.site_facts import SiteFacts
from carousel.core.catalog.steps import Ints, any_in_runs
from carousel.protocol.worker import Result

Flaws = NDArray[np.uint8]
Flags = NDArray[np.bool_]


class Catalog(Protocol):
    """What this module reads of the catalog, which imports it."""

    site: SiteFacts
    files: Files
    campaigns: list[Campaign]

    def unsealed(self) -> list[Campaign]: ...

    def input_bytes_of(self, campaign: Campaign, rows: Ints) -> int: ...


def flaws(member: Campaign, rows: Ints | slice) -> Flaws:
    """Return the stored flaws of these tasks' outputs. Only a committed task has any."""
    if isinstance(rows, slice):
        return _flaws_of_page(member, *rows.indices(member.tasks.count)[:2])
    found = np.zeros(len(rows), np.uint8)
    for flaw, its in member.facts.flaws.items():
        found |= bits_at(its.bits, rows) * np.uint8(flaw)
    return found


def _flaws_of_page(member: Campaign, start: int, stop: int) -> Flaws:
    found = np.zeros(max(stop - start, 0), np.uint8)
    for flaw, its in member.facts.flaws.items():
        packed = np.frombuffer(its.bits, np.uint8)[start // 8 : stop // 8 + 1]
        bits = np.unpackbits(packed)[start % 8 :][: len(found)]
        found[: len(bits)] |= bits * np.uint8(flaw)
    return found


def count(member: Campaign, flaw: Flaw) -> int:
    return its.outputs if (its := member.facts.flaws.get(flaw)) else 0


def under_review(catalog: Catalog, campaign: Campaign) -> bool:
    """Tell whether its stored flaws may be behind their causes."""
    if not (roots := catalog.site.under_review):
        return False
    root = campaign.root.supplies or campaign.root
    while root.id not in roots and root.step:
        root = root.step.parent.supplies or root.step.parent
    return root.id in roots


def stands(catalog: Catalog, member: Campaign, rows: Ints) -> Flags:
    """Tell which of these tasks have an output that is known to be good."""
    sound = (member.state[rows] == TaskState.COMMITTED) & (flaws(member, rows) == 0)
    return np.asarray(sound & (not under_review(catalog, member)))


def makers_first(root: Campaign) -> Iterator[Campaign]:
    """Yield the root's family and all that follow from it, each after those that it reads. Steps
    that are declared meanwhile are among them, unless all that they read has been yielded.
    """
    waiting = [root.supplies or root]
    while waiting:
        root = waiting.pop()
        for maker in filter(None, (root.step.supplier if root.step else None, root)):
            yield from maker.family
            waiting += reversed(maker.readers)


def derive(catalog: Catalog, member: Campaign, rows: Ints) -> Flaws:
    """Work out the flaws of these committed tasks. Those of what they read must be up to date."""
    found = doubts.among(member, rows) * np.uint8(Flaw.DOUBTFUL)
    for revision in member.facts.half_redone:
        found |= member.made_by(revision, rows) * np.uint8(Flaw.WITHDRAWN)
    marked, attempts = catalog.site.outdated_roots, member.attempt[rows]
    if not (step := member.step):
        if member.root.id in marked and len(rows):
            counts = member.tasks.offsets[rows + 1] - member.tasks.offsets[rows]
            floors = _first_sound_attempts(catalog, member.tasks.inputs_of(rows))
            is_old = any_in_runs(np.repeat(attempts, counts) < floors, counts)
            found |= is_old * np.uint8(Flaw.OUTDATED)
        return np.asarray(found)
    if _has_flaws(step.parent) and len(rows):
        sources, counts = step.sources_of(step.key.values[rows])
        found |= np.bitwise_or.reduceat(_latest(step.parent, sources), np.cumsum(counts) - counts)
    if supplier := step.supplier:
        found |= np.bitwise_or.reduce(_latest(supplier, np.arange(supplier.tasks.count)))
        if supplier.id in marked:
            floor = _first_sound_attempts(catalog, supplier.tasks.inputs).max()
            found |= (attempts < floor) * np.uint8(Flaw.OUTDATED)
    return np.asarray(found)


def _first_sound_attempts(catalog: Catalog, files: Ints) -> Ints:
    """For each file, the attempt from which on it has had its present content. Retiring a file
    outdates nothing, and while a scan says that it differs, no attempt is known to have had that.
    """
    floors = catalog.files.changed_at(files)
    floors[among(files, r.unpack(catalog.site.differing))] = np.iinfo(np.int64).max
    return np.asarray(floors)


def _has_flaws(root: Campaign) -> bool:
    return any(member.facts.flaws for member in root.family)


def _latest(root: Campaign, keys: Ints) -> Flaws:
    found = np.zeros(len(keys), np.uint8)
    for member, at, rows in root.versions.locate(keys):
        found[at] = flaws(member, rows)
    return found


def note_commits(catalog: Catalog, member: Campaign, results: list[Result]) -> None:
    """Store the flaws of new outputs. At a site with no cause, that costs nothing."""
    site, step = catalog.site, member.step
    makers = filter(None, (step.parent, step.supplier)) if step else ()
    if (site.outdated_roots and site.differing) or any(map(_has_flaws, makers)):
        rows = np.array([result.task for result in results], np.int32)
        store(catalog, member, rows, derive(catalog, member, rows))


def note_review(catalog: Catalog, record: r.OutputsReviewed) -> None:
    new = np.frombuffer(record.flaws, np.uint8)
    rows = np.arange(record.first, record.first + len(new), dtype=np.int32)
    store(catalog, catalog.campaigns[record.campaign], rows, new)


def store(catalog: Catalog, member: Campaign, rows: Ints, new: Flaws) -> None:
    """Give these distinct tasks' outputs these flaws, and keep the sums."""
    facts, changes = member.facts, flaws(member, rows) ^ new
    for flaw in Flaw:
        if not len(at := np.flatnonzero(changes & np.uint8(flaw))):
            continue
        its, changed = facts.flaws.setdefault(flaw, Flawed()), rows[at]
        bits = np.zeros(max(len(its.bits), int(changed.max()) // 8 + 1), np.uint8)
        bits[: len(its.bits)] = np.frombuffer(its.bits, np.uint8)
        np.bitwise_xor.at(bits, changed >> 3, (128 >> (changed & 7)).astype(np.uint8))
        its.bits, gains = bits.tobytes(), new[at] & np.uint8(flaw) > 0
        for sign, some in ((1, changed[gains]), (-1, changed[~gains])):
            its.outputs += sign * len(some)
            if flaw is Flaw.WITHDRAWN:
                its.input_bytes += sign * catalog.input_bytes_of(member, some)
                sizes = member.step.output_bytes.values[some] if member.step else some[:0]
                its.output_bytes += sign * int(sizes.sum())
                facts.withdrawn_bytes = None
        if not its.outputs:
            del facts.flaws[flaw]
        member.touch(changed[:0])


def review_causes(catalog: Catalog, record: r.Record) -> None:
    """The record has been applied. Put under review the campaigns whose flaws it may change."""
    roots: list[Campaign] = []
    if isinstance(record, r.FilesCorrected | r.FilesScanned):
        roots = [catalog.campaigns[number] for number in catalog.site.outdated_roots]
    elif isinstance(record, r.OutdatedMarked):
        roots = [catalog.campaigns[record.root]]
    elif isinstance(record, r.RevisionWithdrawn | r.Reconfigured | r.UsualChanged):
        campaign = catalog.campaigns[record.campaign]
        is_withdrawal = isinstance(record, r.RevisionWithdrawn)
        has_cause = campaign.facts.half_redone if is_withdrawal else campaign.facts.doubts
        roots = [campaign.root] * bool(has_cause)
    for root in roots:
        catalog.site.begin_review((root.supplies or root).id)


CAUSES = (
    r.FilesCorrected, r.FilesScanned, r.OutdatedMarked, r.RevisionWithdrawn, r.Reconfigured,
    r.UsualChanged,
)  # fmt: skip


def review_all(catalog: Catalog) -> None:
    """For a checkpoint from before format 5, which has the causes and no flaws."""
    marked = [catalog.campaigns[number] for number in catalog.site.outdated_roots]
    others = (it for it in catalog.unsealed() if it.facts.half_redone or it.facts.doubts)
    for campaign in (*marked, *others):
        catalog.site.begin_review((campaign.root.supplies or campaign.root).id)
    catalog.site.has_flaws_stored = True
