"""Moves ended campaigns out of memory. It is no record: each coordinator does it for itself.

An ended campaign is *paged out* for good: its columns and its task list are in the cold store.
While a leader has nothing to do for it, it is also *sealed*: its facts are there too, and passes
over the campaigns leave it out. A record that may change it unseals it first. Either way it stays
the same object, and is read like any other.
"""

import sys
from array import array
from bisect import bisect_left, insort
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from heapq import nlargest
from itertools import chain
from operator import attrgetter
from typing import Any, cast
from weakref import WeakValueDictionary

import msgspec
import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import columns, doubts
from carousel.core.catalog.bulk import LARGE_ROWS, SEARCHED_INPUTS, among
from carousel.core.catalog.campaign import Campaign, Facts
from carousel.core.catalog.cold_store import ColdStore, Medium, PagedOutColumn
from carousel.core.catalog.paged_out import (
    FILE_ID,
    Label,
    PagedOut,
    began_at,
    column_of,
    page_out_list,
    short_inputs,
)
from carousel.core.catalog.records import CALLED_OUTDATED, Phase, TaskState
from carousel.core.catalog.tally import ByHolders, Counts, OutputTally, tally_packed
from carousel.protocol.commands import SUPPLIER_SUFFIX

PORTION_ROWS = 2**17
CAMPAIGN_ROWS = 2**11  # a campaign, however small, costs as much as so many rows
MOST_RECOUNTED_TASKS = 2**14  # a larger campaign's tally is kept, and follows each change
MOST_LARGEST = 8
OPEN_FACTS = 1_024  # of sealed campaigns, the latest to be asked for

_LINKS = "facts", "spec", "root", "family", "readers", "supplies", "waiting", "versions"
_PAGES = "changed_pages", "used_pages"
_decode_facts = msgspec.msgpack.Decoder(Facts).decode
_rank = attrgetter("label.kept_bytes", "id")

Party = tuple[str | None, str | None]  # a campaign's owner, and the group that it names


def use_of(facts: Facts) -> dict[str, int]:
    """Return what a campaign has used up."""
    return {
        "tasks": sum(facts.counts[TaskState.COMMITTED :]),
        "slot_s": round(facts.committed_seconds),
        "cpu_s": round(facts.committed_cpu_ms / 1_000),
        "input_bytes": facts.committed_input_bytes,
    }


def peak_bytes(facts: Facts) -> int:
    """Return the most memory that one of a campaign's tasks has used, in whole MiB."""
    return -(-facts.peak_kib >> 10) << 20


def _is_final(facts: Facts) -> bool:
    """Say whether none of its tasks can ever run again."""
    done = facts.settled and not (any(facts.counts[: TaskState.COMMITTED]) or facts.on_trial)
    return done or facts.phase == Phase.CANCELLED


def may_be_taken_in(facts: Facts) -> bool:
    """Say whether a stored campaign with packed columns can go to the cold store unparsed."""
    return bool(facts.declared.enclosed) and _is_final(facts)


def _is_alone_and_final(campaign: Campaign) -> bool:
    facts = campaign.facts
    linked = len(campaign.family) > 1 or campaign.readers or campaign.supplies or campaign.waiting
    redone = campaign.redone_total or campaign.held_by or facts.collects
    is_held = doubts.unexcused(campaign)
    return _is_final(facts) and not (linked or redone or is_held or campaign.spec.intermediate)


def _is_provided_for(campaign: Campaign, tally: Counts) -> bool:
    """Say whether each output has its two holders, and its destination has heard of all."""
    facts = campaign.facts
    behind = tally.undelivered or (tally.unlisted and facts.manifests) or campaign.manifests_unread
    behind = behind or any(flaw & CALLED_OUTDATED for flaw in facts.flaws)
    vague = facts.folder_mark and not facts.mount_known
    return not (tally.lacking or vague or (campaign.destination and behind))


class Sealing:
    def __init__(self, medium: Callable[[], Medium], owner_of: Callable[[Campaign], Any]) -> None:
        self._owner_of = owner_of
        # The second has the inputs of all short lists, end to end, so that one search covers them.
        self.cold_store, self.short_lists = ColdStore(medium()), ColdStore(medium())
        self._short_firsts, self._short_ids = array("q"), array("i")
        self._listed_apart: dict[int, Campaign] = {}  # all other campaigns
        self._unparsed: list[Campaign] = []  # of those: from `take_in`, so that a start is quick
        self._unsealed: dict[int, Campaign] = {}
        self._due: dict[int, Campaign] = {}  # they may be ready to be paged out or sealed
        self._copying: dict[int, tuple[Label, Iterator[int]]] = {}
        self._copied: dict[int, int] = {}  # of those: how many rows of the columns
        self._tallies: dict[int, OutputTally] = {}  # of the rows that are in the cold store
        self._open = WeakValueDictionary[int, Facts]()  # so that nobody holds outdated facts
        self._latest, self._lock = deque[Facts](maxlen=OPEN_FACTS), medium().new_lock()
        self._keeping: defaultdict[Party, list[Campaign]] = defaultdict(list)  # the largest last
        # These are sums over the sealed campaigns.
        self.outputs, self.output_bytes = 0, ByHolders()
        self.use: defaultdict[Party, Counter[str]] = defaultdict(Counter)
        self.peaks: defaultdict[Party, Counter[int]] = defaultdict(Counter)  # by `peak_bytes`
        self.folders = Counter[tuple[str, str]]()  # that they have delivered to: place and mark
        self.sums_edition = 0  # it rises whenever those change
        self._listeners: dict[type, Callable[[Campaign], None]] = {}

    def listen(self, part: type, hear: Callable[[Campaign], None]) -> None:
        """Tell this part of the leader, and no earlier leader's, when a campaign is sealed."""
        self._listeners[part] = hear

    def unsealed(self) -> list[Campaign]:
        """Return them in order."""
        return [self._unsealed[number] for number in sorted(self._unsealed)]

    def largest(self, wanted: Callable[[Party], bool] = lambda _: True) -> list[Campaign]:
        """Return the few sealed campaigns of these parties that keep the most outputs."""
        each = (its[-MOST_LARGEST:] for party, its in self._keeping.items() if wanted(party))
        return nlargest(MOST_LARGEST, chain.from_iterable(each), key=_rank)

    def may_read(self, files: NDArray[Any]) -> list[int]:
        """Return at least each campaign that reads any of these rising files. A thread may ask."""
        found = set(self._listed_apart)
        firsts, ids = np.array(self._short_firsts[:]), np.array(self._short_ids[:])
        count = self.short_lists.size_bytes // FILE_ID.itemsize
        inputs = PagedOutColumn(self.short_lists, 0, count, FILE_ID)
        for first in range(0, count if len(firsts) else 0, LARGE_ROWS):
            rows = first + np.flatnonzero(among(inputs[first : first + LARGE_ROWS], files))
            found.update(ids[np.unique(firsts.searchsorted(rows, "right") - 1)].tolist())
        return sorted(found)

    def facts_of(self, campaign: PagedOut) -> Facts:
        with self._lock:
            if (facts := self._open.get(campaign.id)) is None:
                stored = self.cold_store.read(campaign.label.facts_at, campaign.label.facts_bytes)
                facts = self._open[campaign.id] = _decode_facts(stored)
                self._latest.append(facts)
            return facts

    def take_in(self, first: int, stored: Sequence[tuple[Facts, bytes]]) -> list[PagedOut]:
        """Make campaigns of these facts and columns, numbered from `first`, and page out all in one
        go. Most come sealed, and the others have yet to be `added`. It may raise OSError.
        """
        packed = [its for _, its in stored]
        encoded = [msgspec.msgpack.encode(facts) for facts, _ in stored]
        data = b"".join(packed + encoded)
        self.cold_store.write(at := self.cold_store.allot(len(data)), data)
        campaigns, facts_at = [], at + sum(map(len, packed))
        for number, ((facts, its), text) in enumerate(zip(stored, encoded, strict=True), first):
            label = Label(len(its) // columns.TASK_BYTES, at, 0, 0, facts_at, len(text))
            label.facts_room_bytes = label.facts_bytes
            campaigns.append(PagedOut(number, facts, self, label))
            at, facts_at = at + len(its), facts_at + len(text)
        counts, sizes = tally_packed(packed, [round(it.mean_output_bytes) for it in campaigns])
        self.output_bytes.add(sizes, 1)
        for campaign, count in zip(campaigns, counts, strict=True):
            is_redo = campaign.facts.declared.parent is not None
            unlinked = not (is_redo or campaign.name.endswith(SUPPLIER_SUFFIX))
            if unlinked and _is_alone_and_final(campaign) and _is_provided_for(campaign, count):
                self._close(campaign, count.kept)
                self._listed_apart[campaign.id] = campaign
            else:
                self._count_holders(campaign, self._tally(campaign), -1)
        self._unparsed += campaigns
        return campaigns

    def _put_columns(self, packed: bytes | bytearray) -> Label:
        self.cold_store.write(at := self.cold_store.allot(len(packed)), packed)
        return Label(len(packed) // columns.TASK_BYTES, at)

    def added(self, campaign: Campaign) -> None:
        self._unsealed[campaign.id] = self._listed_apart[campaign.id] = campaign

    def ended(self, campaign: Campaign) -> None:
        """Hear that it has ended, or has changed since."""
        root = campaign.step.parent if campaign.step else campaign.root
        for member in root.family:
            self._due[member.id] = member

    def unseal(self, campaign: Campaign) -> None:
        if campaign.sealed:
            cast(PagedOut, campaign).hold_facts()
            self._unsealed[campaign.id] = self._due[campaign.id] = campaign
            self._count_holders(campaign, tally := self._tally(campaign), -1)
            self._count(campaign, tally.counts.kept, -1)

    def follows(self, campaigns: Collection[int]) -> bool:
        """Say whether `recount` has to hear of a change to their tasks."""
        return not self._tallies.keys().isdisjoint(campaigns)

    def recount(self, campaign: Campaign, tasks: NDArray[Any], times: int) -> None:
        """Call this with -1 just before these tasks change, and with 1 just after."""
        if tally := self._tallies.get(campaign.id):
            if (np.diff(tasks) <= 0).any():
                tasks = np.unique(tasks)
            if campaign.id in self._copying:
                tasks = tasks[tasks < self._copied[campaign.id]]
                self._copy_rows(campaign, self._copying[campaign.id][0], tasks)
            for first in range(0, len(tasks), PORTION_ROWS):
                tally.add(OutputTally(campaign, tasks[first : first + PORTION_ROWS]), times)

    def advance(self, rows: int = PORTION_ROWS) -> bool:
        """Do about so many rows' worth, and say whether more is left. Call it only between records,
        and while nobody on this thread has a campaign's column in hand.
        """
        for _ in range(min(len(self._unparsed), rows // CAMPAIGN_ROWS + 1)):
            with suppress(OSError):
                self._add_short_list(campaign := self._unparsed.pop(), campaign.label)
        return self.free_memory(rows) or bool(self._unparsed)

    def free_memory(self, rows: int = PORTION_ROWS) -> bool:
        """Do the part of `advance` that pages out and seals."""
        self.cold_store.require_sound()
        self.short_lists.require_sound()
        left = rows
        while self._due and left > 0:
            number, campaign = self._due.popitem()
            if not (number in self._copying or campaign.sealed) and _may_be_paged_out(campaign):
                left -= CAMPAIGN_ROWS + min(campaign.tasks.count, MOST_RECOUNTED_TASKS)
                with suppress(OSError):  # the disk is full, so it stays until it next changes
                    self._put_away(campaign, rows)
        left = rows
        while self._copying and left > 0:
            number, (_, copying) = next(iter(self._copying.items()))
            try:
                left -= next(copying)
            except (StopIteration, OSError) as end:
                del self._copying[number], self._copied[number]
                if isinstance(end, OSError):
                    del self._tallies[number]
        return bool(self._due or self._copying)

    def _put_away(self, campaign: Campaign, rows: int) -> None:
        count, final = campaign.tasks.count, _is_alone_and_final(campaign)
        if isinstance(campaign, PagedOut):
            tally = self._tally(campaign) if final else None
        elif campaign.is_packed and campaign.facts.declared.enclosed:
            tally = self._tally(campaign) if final else None
            self._add_short_list(campaign, label := self._put_columns(campaign.packed))
            self._page_out(campaign, label, {})
        else:
            label = Label(count, self.cold_store.allot(count * columns.TASK_BYTES))
            self._copying[campaign.id] = label, self._copy(campaign, label, rows)
            self._copied[campaign.id] = 0
            self._tallies[campaign.id] = OutputTally(campaign, slice(0))
            return
        if tally and _is_provided_for(campaign, tally.counts):
            self._seal(campaign, tally)

    def _copy(self, campaign: Campaign, label: Label, rows: int) -> Iterator[int]:
        """Page it out by parts. Meanwhile `recount` copies again the rows that change."""
        number, tasks, inputs = campaign.id, campaign.tasks, None
        for first in range(0, label.tasks, rows):
            self._copy_rows(campaign, label, part := slice(first, first + rows))
            self._tallies[number].add(OutputTally(campaign, part))
            self._copied[number] = part.stop
            yield min(rows, label.tasks - first)
        if len(tasks.inputs) <= SEARCHED_INPUTS:
            self._add_short_list(campaign, label)
            inputs = short_inputs(self, label)
        kept = {"tasks": (yield from page_out_list(self.cold_store, tasks, inputs))}
        kept |= {name: getattr(campaign, name) for name in _PAGES if not campaign.is_packed}
        self._page_out(campaign, label, kept)
        self._due[number] = campaign
        if label.tasks <= MOST_RECOUNTED_TASKS:
            del self._tallies[number]

    def _copy_rows(self, campaign: Campaign, label: Label, rows: slice | NDArray[Any]) -> None:
        for name in columns.LAYOUT:
            column_of(self.cold_store, label, name)[rows] = getattr(campaign, name)[rows]

    def _add_short_list(self, campaign: Campaign, label: Label) -> None:
        inputs = campaign.tasks.inputs
        self.short_lists.write(at := self.short_lists.allot(inputs.nbytes), inputs.tobytes())
        label.first_input, label.inputs = at // FILE_ID.itemsize, len(inputs)
        self._short_ids.append(campaign.id)
        self._short_firsts.append(label.first_input)
        self._listed_apart.pop(campaign.id, None)

    def _page_out(self, campaign: Campaign, label: Label, kept: dict[str, Any]) -> None:
        """Threads may go on reading it meanwhile."""
        kept |= {name: getattr(campaign, name) for name in _LINKS} | {"sealed": False}
        campaign.pager, campaign.label, campaign.sealed = self, label, False
        campaign.__class__ = PagedOut
        campaign.__dict__ = kept

    def _seal(self, campaign: Campaign, tally: OutputTally) -> None:
        facts, label = campaign.facts, cast(Label, campaign.label)
        stored = msgspec.msgpack.encode(facts)
        with self._lock:
            if len(stored) > label.facts_room_bytes:
                room_bytes = len(stored) + label.facts_room_bytes // 2
                label.facts_at, label.facts_room_bytes = (
                    self.cold_store.allot(room_bytes),
                    room_bytes,
                )
            self.cold_store.write(label.facts_at, stored)
            label.facts_bytes, self._open[campaign.id] = len(stored), facts
        self._count_holders(campaign, tally, 1)
        self._close(campaign, tally.counts.kept)
        del self._unsealed[campaign.id]
        for listener in self._listeners.values():
            listener(campaign)

    def _close(self, campaign: Campaign, outputs: int) -> None:
        """Let go of its facts, which are in the cold store."""
        facts, label = campaign.facts, cast(Label, campaign.label)
        label.kept_bytes = int(outputs * campaign.mean_output_bytes)
        label.input_bytes, label.began_at = facts.input_bytes, began_at(facts)
        label.cancelled = facts.phase == Phase.CANCELLED
        label.group = campaign.spec.group and sys.intern(campaign.spec.group)
        self._count(campaign, outputs, 1)
        own = vars(campaign)
        if kept := {name: own[name] for name in ("tasks", *_PAGES) if name in own}:
            campaign.__dict__ = kept
        else:
            del campaign.__dict__

    def _tally(self, campaign: Campaign) -> OutputTally:
        return self._tallies.get(campaign.id) or OutputTally(campaign, slice(None))

    def _count_holders(self, campaign: Campaign, tally: OutputTally, times: int) -> None:
        self.output_bytes.add(tally.by_holders, times * round(campaign.mean_output_bytes))

    def _count(self, campaign: Campaign, outputs: int, times: int) -> None:
        """Add it to the other sums over the sealed campaigns, or with -1 take it out."""
        label = campaign.label
        self.outputs += times * outputs
        sums = self.use[party := (self._owner_of(campaign), label.group)]
        own = use_of(campaign.facts) | {"kept_bytes": label.kept_bytes, "campaigns": 1}
        for name, amount in own.items():
            sums[name] += times * amount
        self.peaks[party][peak_bytes(campaign.facts)] += times
        if label.kept_bytes and times > 0:
            insort(self._keeping[party], campaign, key=_rank)
        elif label.kept_bytes:
            del self._keeping[party][bisect_left(self._keeping[party], _rank(campaign), key=_rank)]
        if campaign.facts.folder_mark:
            self.folders[folder := (campaign.place, campaign.facts.folder_mark)] += times
            if not self.folders[folder]:
                del self.folders[folder]
        self.sums_edition += 1


def _may_be_paged_out(campaign: Campaign) -> bool:
    """Say whether it has ended, as have all who read it, and cannot grow. A step can, and so can
    one that was cancelled while further tasks were being let in.
    """
    kin = (*campaign.family, *campaign.root.readers, campaign.root.supplies or campaign)
    return not (campaign.step or campaign.waiting) and all(it.ended for it in kin)
