"""One place to which a campaign and its redos deliver, with their manifests there.

One manifest is written at a time, and is numbered by the leader's ids. So the numbers rise across
leaders and restores, and a manifest that lands late is overruled by the later ones.

A manifest is ordered only once its intent is known to be there. So a restored leader, which reads
the intents too, knows of every manifest that can still land.

Files that were seen before an outage may be gone after it. So an order that fails gives back what
waited for a manifest, and those outputs are delivered or read back again.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import chain

from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign, Facts
from carousel.core.context import Context
from carousel.core.outputs.delivery import manifest_replay
from carousel.core.outputs.delivery.delivery_items import is_unique
from carousel.core.outputs.delivery.order_runner import Listeners, OrderRunner
from carousel.core.outputs.delivery.replacement import Replacement
from carousel.protocol import delivery as m
from carousel.protocol.commands import Destination
from carousel.protocol.location import is_folder, place_of

MANIFEST_FILES = 10_000  # a manifest ends with the posting that passes this
# Manifests come further apart the more there are, so that a long campaign has few and large ones.
GAP_PER_MANIFEST_S, MAX_GAP_S = 0.01, 5.0


@dataclass(slots=True)
class Posting:
    """Entries that wait for a manifest."""

    entries: list[m.Entry]
    holds: Callable[[m.Entry], bool]  # whether one is still true, just before it is written
    then: Callable[[list[m.Entry]], None]  # hears which were written
    perishable: bool = True  # an outage gives it back unwritten, for its poster to make anew

    @property
    def weight(self) -> int:
        return sum(entry.weight for entry in self.entries)

    def collects(self) -> bool:
        return any(entry.event == "collected" for entry in self.entries)


def _lasting(entries: list[m.Entry]) -> Posting:
    return Posting(entries, lambda _: True, lambda _: None, perishable=False)


def _without_repeats(entries: Iterable[m.Entry]) -> list[m.Entry]:
    """Retractions and deliveries may both have posted that an output is superseded."""
    keyed = {it.output_id if it.event == "superseded" else n: it for n, it in enumerate(entries)}
    return list(keyed.values())


@dataclass(slots=True)
class _Intent:
    """A manifest whose intent is at the destination."""

    number: int
    previous: int
    entries: list[m.Entry]
    then: Callable[[], None] = lambda: None  # hears that the manifest is there too


class ManifestWriter:
    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        root: Campaign,
        url: str,
        unknown_mounts: set[str],
        mark_dirty: Callable[["ManifestWriter"], None],
    ) -> None:
        """`unknown_mounts` are places that have had deliveries, to nobody knows which mount."""
        self._unknown_mounts = unknown_mounts
        self._context, self.root, self.url, self.place = context, root, url, place_of(url)
        self._mark_dirty = partial(mark_dirty, self)
        self.runner = OrderRunner(context, listeners, self._mark_dirty, root.id, self._failed)
        # Each is marked dirty when the manifest writer gets ready.
        self.users: list[Callable[[], None]] = []
        self._opened = self._wanted = self._lists_forgotten = False
        self._preparing: list[Campaign] = []  # the members that wait for a mark or a claim
        self._claimed: set[tuple[str, str]] = set()  # each claim, and its place
        self._seen_mark = ""  # it is recorded with the first manifest
        self._replaced: set[str] = set()  # the places of routes whose new marks are to be learnt
        self._postings: list[Posting] = []
        self._weight = self._written = 0
        self._number = 0  # of the latest manifest that was ordered
        self._latest = 0  # of the latest that was written or seen
        self._gather_until = 0.0
        self._at_route = False  # the latest order went there, so its failure is none of this place
        self._fresh_from = 0  # the first token since an order has failed
        self._intents: list[_Intent] = []  # each is there, and its manifest is due
        self._found: list[_Intent] = []  # those from before the restore, until all has been read
        self._to_repeat: dict[str, m.Entry] = {}  # their entries that nothing has overruled, by id
        self._read_through = root.facts.manifests.get(self.place, 0)
        self._mark_dirty()

    @property
    def mark(self) -> str:
        present = next((it.folder_mark for it in self._kin() if it.folder_mark), "")
        return present or max(self._earlier_marks(), default="") or self._seen_mark

    @property
    def unread(self) -> bool:
        return any(it.manifests_unread for it in self._members())

    @property
    def writing(self) -> int:
        """Give the number of the manifest that is on its way, or 0."""
        behind = self._number > self.root.facts.manifests.get(self.place, 0)
        return self._number if behind and self._postings else 0

    @property
    def idle(self) -> bool:
        waiting = self._postings or self._intents or self._found or self._preparing
        return self.runner.free and not (waiting or (self._wanted and not self._opened))

    def routes(self, destination: Destination) -> list[m.Target]:
        marks = self._marks()
        return [
            m.Target(it.url, marks.get(place_of(it.url), ""), it.until == "on_tape", it.files)
            for it in destination.routes
        ]

    def get_ready(self, member: Campaign) -> bool:
        """Tell whether nodes may deliver the member's outputs. If not, that is seen to."""
        ready = self._opened and not self.unread
        if not (ready or self._wanted):
            self._wanted = True
            self._mark_dirty()
        if (url := self._unprepared(member)) and member not in self._preparing:
            self._preparing.append(member)
            self._mark_dirty()
        return ready and not url

    def open_anew(self) -> None:
        """A folder that has got nothing yet may have been moved out of the way."""
        self._opened, self._wanted, self._seen_mark = False, True, ""
        self._mark_dirty()

    def learn_mark(self, replaced: str) -> None:
        """A node has found the folder at this URL replaced, if there is one."""
        if not replaced:
            return
        if (place := place_of(replaced)) == self.place:
            self._opened, self._wanted = False, True
        else:
            self._replaced.add(place)
            self._preparing = list(self._members())
        self._mark_dirty()

    def is_fresh(self, order: m.DeliverOutputs) -> bool:
        """Tell whether the place has had no outage and no other mark since the order went out."""
        return order.token >= self._fresh_from and order.mark == self.mark

    def _failed(self, replaced: str) -> None:
        self.learn_mark(replaced)
        if not self._at_route:
            self._fresh_from = self._context.next_id
            self._give_back()

    def _give_back(self) -> None:
        """An intent that has their entries is left behind, as by a leader that has failed."""
        if not (stale := [it for it in self._postings if it.perishable]):
            return
        self._postings = [it for it in self._postings if not it.perishable]
        self._intents = [it for it in self._intents if it.number != self._number]
        for posting in stale:
            self._weight -= posting.weight
            posting.then([])

    def post(self, posting: Posting) -> None:
        self._postings.append(posting)
        self._weight += posting.weight
        self._mark_dirty()

    def advance(self) -> None:
        if not self.runner.free:
            return
        self._at_route = False
        if not any(self._members()):
            self._postings, self._intents, self._weight, self._wanted = [], [], 0, False
            self._read_through, self._found = self.root.facts.manifests.get(self.place, 0), []
        elif not self._opened:
            if self._wanted or self.unread:
                self._give_back()
                self.runner.send(self._opening, self._open)
        elif self._intents:
            intent = self._intents[0]
            self.runner.send(self._writing(intent), lambda _: self._intents.pop(0).then())
        elif self._postings:
            self._write()
        elif self.unread:
            folder, after = self.root.manifest_folder, self._read_through
            order = partial(m.ReadManifests, url=self.url, mark=self.mark)
            self.runner.send(partial(order, folder=folder, after=after), self._read)
        else:
            self._prepare()

    def _unprepared(self, member: Campaign) -> str:
        """Give a URL at which the member has yet to learn a route's mark, or to claim its name."""
        if member.place != self.place:
            return ""
        routes, marks = member.destinations[-1].routes, self._marks().keys() - self._replaced
        unmarked = (it.url for it in routes if is_folder(it.url) and place_of(it.url) not in marks)
        urls = member.destinations[-1].urls if (claim := self._claim(member)) else ()
        unclaimed = (url for url in urls if (claim, place_of(url)) not in self._claimed)
        return next(chain(unmarked, unclaimed), "")

    def _claim(self, member: Campaign) -> str:
        """Give the folder that claims the name in its paths, if a namesake could have those."""
        if is_unique(path := member.destinations[-1].path):
            return ""
        return (member if "{campaign}" in path else self.root).manifest_folder

    def _prepare(self) -> None:
        """The members take turns, so one's route that is down holds up no other."""
        self._preparing = list(filter(self._unprepared, self._preparing))
        if not self._preparing:
            return
        self._preparing.append(member := self._preparing.pop(0))
        url, claim = self._unprepared(member), self._claim(member)
        mark = self._marks().get(place := place_of(url))
        self._at_route = place != self.place
        mounts, vague = self._context.catalog.site.mounts, place in self._unknown_mounts
        opening = url, mark or "", mark is None, mounts, not vague, claim
        then = partial(self._prepared, place, claim, mark is None and is_folder(url))
        self.runner.send(lambda token: m.OpenDestination(token, *opening), then)

    def _prepared(self, place: str, claim: str, marked: bool, answer: m.OrderDone) -> None:
        context = self._context
        if marked:
            context.record(r.RouteMarked(context.now, self.root.id, place, answer.mark))
        self.note_replacement(place, answer.mark)
        if answer.mount and answer.mount not in context.catalog.site.mounts:
            context.record(r.MountSeen(context.now, self.root.id, answer.mount))
        self._note_claim(place, claim, answer.namesake)

    def note_replacement(self, place: str, mark: str) -> None:
        self._replaced.discard(place)
        if (old := self._marks().get(place, "")) not in ("", mark):
            Replacement(self._context, place, mark).begin(self.root)
        elif m.REPLACES in mark and not old:
            Replacement(self._context, place, mark).spread()

    def _marks(self) -> dict[str, str]:
        """Give the known marks by place. A route may lead to the destination's own."""
        return self.root.facts.earlier_marks | {self.place: self.mark}

    def _note_claim(self, place: str, claim: str, namesake: bool) -> None:
        context = self._context
        self._claimed.add((claim, place))
        restored = context.catalog.site.restored_floor
        if namesake and restored and self.root.facts.manifests_read is None:
            # A restore may have forgotten that campaign, so this one counts as restored.
            context.record(r.ManifestsRead(context.now, self.root.id, self.place, 0, True))
        self._mark_dirty_users()

    def _opening(self, token: int) -> m.OpenDestination:
        catalog, mark = self._context.catalog, self.mark
        order = partial(m.OpenDestination, token, self.url, mark, folder=self.root.manifest_folder)
        if mark or not is_folder(self.url):
            return order(False)
        used = any(it.delivered and not it.destination_untried for it in self._kin())
        first = not (used or self._earlier_marks())
        vague = self.place in self._unknown_mounts
        return order(first, catalog.site.mounts, not vague)

    def _open(self, answer: m.OrderDone) -> None:
        context, site = self._context, self._context.catalog.site
        self.note_replacement(self.place, answer.mark)
        self._opened, self._wanted, self._seen_mark = True, False, answer.mark
        self._unknown_mounts.discard(self.place)
        if answer.mount and not (answer.mount in site.mounts and self.root.facts.mount_known):
            context.record(r.MountSeen(context.now, self.root.id, answer.mount))
        self._note_claim(self.place, self.root.manifest_folder, answer.namesake)

    def _read(self, answer: m.OrderDone) -> None:
        context = self._context
        if not answer.through:
            self._end_reading()
            return
        self._read_through, self._latest = answer.through, max(self._latest, answer.latest)
        if answer.intent:
            self._found.append(_Intent(answer.through, answer.previous, answer.entries))
            self._to_repeat |= {entry.output_id: entry for entry in answer.entries}
        else:
            for entry in answer.entries:
                self._to_repeat.pop(entry.output_id, None)
        if unknown := manifest_replay.take_in(
            context, self.root, list(self._members()), answer.entries
        ):
            self._lists_forgotten = True
            forgotten = [replace(entry, event="forgotten") for entry in unknown]
            self.post(_lasting(forgotten))

    def _end_reading(self) -> None:
        """Write the manifests of the intents that were found. A reader's cursor may have passed
        their numbers, so first say again what they say.
        """
        if self._to_repeat:
            self.post(_lasting(list(self._to_repeat.values())))
            self._to_repeat = {}
        elif self._found:
            self._intents, self._found = self._found, []
        else:
            read = self.root.id, self.place, self._read_through, self._lists_forgotten
            self._context.record(r.ManifestsRead(self._context.now, *read))
            self._mark_dirty_users()

    def _writing(self, it: _Intent, intent: bool = False) -> Callable[[int], m.WriteManifest]:
        where = self.url, self.mark, self.root.manifest_folder, it.number
        return lambda token: m.WriteManifest(token, *where, it.entries, intent, it.previous)

    def _write(self) -> None:
        context, root = self._context, self.root
        ended = all(member.ended for member in root.family)
        urgent = ended or self._weight >= MANIFEST_FILES or root in context.backed_up
        if context.now < self._gather_until and not urgent:
            context.timers.set(self._gather_until, self._mark_dirty)
            return
        taken, weight = [], 0
        if alone := bool(self.runner.outage) and any(map(Posting.collects, self._postings)):
            self._postings.sort(key=Posting.collects, reverse=True)  # the place may be full
        for posting in self._postings[: 1 if alone else None]:
            if weight >= MANIFEST_FILES:
                break
            taken.append((posting, list(filter(posting.holds, posting.entries))))
            weight += posting.weight
        then = partial(self._wrote, taken, weight)
        if entries := _without_repeats(entry for _, its in taken for entry in its):
            self._number = max(self._context.next_id, self._number + 1, self._read_through + 1)
            previous = max(self._latest, root.facts.manifests.get(self.place, 0))
            intent = _Intent(self._number, previous, entries, then)
            self.runner.send(self._writing(intent, True), lambda _: self._intended(intent))
        else:
            then()
            self._mark_dirty()

    def _intended(self, intent: _Intent) -> None:
        """The record changes no number. The next order waits for it, so a leader that slept
        through a restore orders no manifest.
        """
        context, number = self._context, self.root.facts.manifests.get(self.place, 0)
        context.record(r.Manifested(context.now, self.root.id, self.place, number))
        self._intents.append(intent)

    def _wrote(self, taken: list[tuple[Posting, list[m.Entry]]], weight: int) -> None:
        context = self._context
        del self._postings[: len(taken)]
        self._weight -= weight
        if any(entries for _, entries in taken):
            self._written, self._latest = self._written + 1, self._number
            self._gather_until = context.now + min(GAP_PER_MANIFEST_S * self._written, MAX_GAP_S)
            for member in self._members():
                if self.mark and not member.facts.folder_mark:
                    context.record(r.FolderMarked(context.now, member.id, self.mark))
            if not self.unread:  # or a later restore would skip those that have yet to be read
                context.record(r.Manifested(context.now, self.root.id, self.place, self._number))
        for posting, entries in taken:
            posting.then(entries)

    def _mark_dirty_users(self) -> None:
        for mark_dirty in self.users:
            mark_dirty()

    def _members(self) -> Iterator[Campaign]:
        """Give those of the family that deliver here now."""
        return (member for member in self.root.family if member.place == self.place)

    def _kin(self) -> Iterator[Facts]:
        """Give the facts of those whose latest destination this is, even if it was removed."""
        for member in self.root.family:
            if any(place_of(there.url) == self.place for there in member.destinations[-1:]):
                yield member.facts

    def _earlier_marks(self) -> list[str]:
        """Give one for each of the family that has delivered here, wherever it delivers now."""
        remembered = (member.facts.earlier_marks for member in self.root.family)
        return [marks[self.place] for marks in remembered if self.place in marks]
