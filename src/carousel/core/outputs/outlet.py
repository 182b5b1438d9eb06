"""One place to which a campaign and its redos deliver, with their manifests there.

One manifest is written at a time, and is numbered by the leader's ids. So the numbers rise across
leaders and restores, and a manifest that lands late is overruled by the later ones.

A manifest is ordered only once its intent is known to be there. So a restored leader, which reads
the intents too, knows of every manifest that can still land.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign, Facts
from carousel.core.catalog.succession import manifests_unread
from carousel.core.context import Context
from carousel.core.outputs import recap
from carousel.core.outputs.order_runner import Listeners, OrderRunner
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

    @property
    def weight(self) -> int:
        return sum(len(entry.files) or 1 for entry in self.entries)


@dataclass(slots=True)
class _Intent:
    """A manifest whose intent is at the destination."""

    number: int
    entries: list[m.Entry]
    then: Callable[[], None] = lambda: None  # hears that the manifest is there too


class Outlet:
    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        root: Campaign,
        url: str,
        unknown_mounts: set[str],
        stir: Callable[["Outlet"], None],
    ) -> None:
        """`unknown_mounts` are places that have had deliveries, to nobody knows which mount."""
        self._unknown_mounts = unknown_mounts
        self._context, self.root, self.url, self.place = context, root, url, place_of(url)
        self._stir = partial(stir, self)
        self.runner = OrderRunner(context, listeners, self._stir, root.id)
        self.users: list[Callable[[], None]] = []  # each is stirred when the outlet gets ready
        self._opened = self._wanted = self._lists_forgotten = False
        self._seen_mark = ""  # it is recorded with the first manifest
        self._postings: list[Posting] = []
        self._weight = self._written = 0
        self._number = 0  # of the latest manifest that was ordered
        self._gather_until = 0.0
        self._intents: list[_Intent] = []  # each is there, and its manifest is due
        self._found: list[_Intent] = []  # those from before the restore, until all has been read
        self._to_repeat: dict[str, m.Entry] = {}  # their entries that nothing has overruled, by id
        self._read_through = root.facts.manifests.get(self.place, 0)
        self._stir()

    @property
    def mark(self) -> str:
        present = next((it.folder_mark for it in self._kin() if it.folder_mark), "")
        return present or max(self._earlier_marks(), default="") or self._seen_mark

    @property
    def unread(self) -> bool:
        return any(map(manifests_unread, self._members()))

    @property
    def writing(self) -> int:
        """Give the number of the manifest that is on its way, or 0."""
        behind = self._number > self.root.facts.manifests.get(self.place, 0)
        return self._number if behind and self._postings else 0

    def routes(self, destination: Destination) -> list[m.Target]:
        marks = self.root.facts.earlier_marks
        return [
            m.Target(it.url, marks.get(place_of(it.url), ""), it.until == "on_tape", it.files)
            for it in destination.routes
        ]

    def get_ready(self) -> bool:
        """Tell whether nodes may deliver here. If not, that is seen to."""
        ready = self._opened and not (self.unread or self._unmarked_route())
        if not (ready or self._wanted):
            self._wanted = True
            self._stir()
        return ready

    def open_anew(self) -> None:
        """A folder that has got nothing yet may have been moved out of the way."""
        self._opened, self._wanted, self._seen_mark = False, True, ""
        self._stir()

    def post(self, posting: Posting) -> None:
        self._postings.append(posting)
        self._weight += posting.weight
        self._stir()

    def advance(self) -> None:
        if not self.runner.free:
            return
        if not any(self._members()):
            self._postings, self._intents, self._weight, self._wanted = [], [], 0, False
            self._read_through, self._found = self.root.facts.manifests.get(self.place, 0), []
        elif not self._opened:
            if self._wanted or self.unread:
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
        elif self._wanted and (url := self._unmarked_route()):
            mounts, vague = self._context.catalog.site.mounts, place_of(url) in self._unknown_mounts
            opening = url, "", True, mounts, not vague
            self.runner.send(
                lambda token: m.OpenDestination(token, *opening), partial(self._mark_route, url)
            )

    def _unmarked_route(self) -> str:
        """Give the URL of a route to a folder whose mark has yet to be learned, if there is one."""
        urls = (route.url for it in self._members() for route in it.destinations[-1].routes)
        marks = self.root.facts.earlier_marks
        return next((url for url in urls if is_folder(url) and place_of(url) not in marks), "")

    def _mark_route(self, url: str, answer: m.OrderDone) -> None:
        context = self._context
        context.record(r.RouteMarked(context.now, self.root.id, place_of(url), answer.mark))
        if answer.mount and answer.mount not in context.catalog.site.mounts:
            context.record(r.MountSeen(context.now, self.root.id, answer.mount))
        self._stir_users()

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
        self._opened, self._wanted, self._seen_mark = True, False, answer.mark
        self._unknown_mounts.discard(self.place)
        if answer.mount and not (answer.mount in site.mounts and self.root.facts.mount_known):
            context.record(r.MountSeen(context.now, self.root.id, answer.mount))
        if answer.namesake and site.restored_floor and self.root.facts.manifests_read is None:
            # A restore may have forgotten that campaign, so this one counts as restored.
            context.record(r.ManifestsRead(context.now, self.root.id, self.place, 0, True))
        self._stir_users()

    def _read(self, answer: m.OrderDone) -> None:
        context = self._context
        if not answer.through:
            self._end_reading()
            return
        self._read_through = answer.through
        if answer.intent:
            self._found.append(_Intent(answer.through, answer.entries))
            self._to_repeat |= {entry.output_id: entry for entry in answer.entries}
        else:
            for entry in answer.entries:
                self._to_repeat.pop(entry.output_id, None)
        if unknown := recap.take_in(context, self.root, list(self._members()), answer.entries):
            self._lists_forgotten = True
            forgotten = [replace(entry, event="forgotten") for entry in unknown]
            self.post(Posting(forgotten, lambda _: True, lambda _: None))

    def _end_reading(self) -> None:
        """Write the manifests of the intents that were found. A reader's cursor may have passed
        their numbers, so first say again what they say.
        """
        if self._to_repeat:
            self.post(Posting(list(self._to_repeat.values()), lambda _: True, lambda _: None))
            self._to_repeat = {}
        elif self._found:
            self._intents, self._found = self._found, []
        else:
            read = self.root.id, self.place, self._read_through, self._lists_forgotten
            self._context.record(r.ManifestsRead(self._context.now, *read))
            self._stir_users()

    def _writing(self, it: _Intent, intent: bool = False) -> Callable[[int], m.WriteManifest]:
        where = self.url, self.mark, self.root.manifest_folder
        return lambda token: m.WriteManifest(token, *where, it.number, it.entries, intent)

    def _write(self) -> None:
        context, root = self._context, self.root
        ended = all(member.ended for member in root.family)
        urgent = ended or self._weight >= MANIFEST_FILES or root in context.backed_up
        if context.now < self._gather_until and not urgent:
            context.timers.set(self._gather_until, self._stir)
            return
        taken, weight = [], 0
        for posting in self._postings:
            if weight >= MANIFEST_FILES:
                break
            taken.append((posting, list(filter(posting.holds, posting.entries))))
            weight += posting.weight
        then = partial(self._wrote, taken, weight)
        if entries := [entry for _, its in taken for entry in its]:
            self._number = max(self._context.next_id, self._number + 1, self._read_through + 1)
            intent = _Intent(self._number, entries, then)
            self.runner.send(self._writing(intent, True), lambda _: self._intended(intent))
        else:
            then()
            self._stir()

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
            self._written += 1
            self._gather_until = context.now + min(GAP_PER_MANIFEST_S * self._written, MAX_GAP_S)
            for member in self._members():
                if self.mark and not member.facts.folder_mark:
                    context.record(r.FolderMarked(context.now, member.id, self.mark))
            if not self.unread:  # or a later restore would skip those that have yet to be read
                context.record(r.Manifested(context.now, self.root.id, self.place, self._number))
        for posting, entries in taken:
            posting.then(entries)

    def _stir_users(self) -> None:
        for stir in self.users:
            stir()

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
