"""Keeps successors on the storage nodes while `collect` removes the outputs that they replace.

A removal is decided only while two nodes have checked copies of the successors, and once their
delivered files have been read through. The decision is final. The copies stay until the removal has
been answered, and the successors have then been seen at their places or delivered again. So a
removal may land at any time.
See journal/collect-holds-successors.md.
"""

import shlex
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import count

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.state import COMMITTED
from carousel.core.catalog.succession import Counts, is_delivered, unvouched
from carousel.core.context import Context, Sighting
from carousel.core.outputs.delivery import routines
from carousel.core.outputs.delivery.batches import Batches, Successors
from carousel.core.outputs.delivery.collection import succeeded
from carousel.core.outputs.delivery.manifest_writer import ManifestWriter
from carousel.core.outputs.delivery.order_runner import Listeners
from carousel.core.outputs.delivery.owed import Mask, flagged, owed
from carousel.core.outputs.delivery.redirect import deliver_missing, is_at_present_places, undrop
from carousel.core.outputs.delivery.remover import Remover
from carousel.core.outputs.delivery.routines import Routine, pause
from carousel.core.outputs.delivery.saved_holds import Forgotten, SavedHolds
from carousel.core.outputs.delivery.two_copies import TwoCopies
from carousel.core.outputs.delivery.verifier import LOOK_OUTPUTS
from carousel.core.outputs.replicas.needs import Tasks, kept
from carousel.core.peers.node import LiveNode
from carousel.protocol.alarms import Alarm
from carousel.protocol.delivery import Entry, doomed_paths

Secured = Callable[[Tasks, Tasks], None]


class Holds:
    """The holds that have not ended. A new leader takes them up from the catalog."""

    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        copies: Callable[[], TwoCopies],
        writer_at: Callable[[Campaign, str], ManifestWriter],
    ) -> None:
        self._context, self._copies = context, copies
        self._remover = partial(Remover, context, listeners, writer_at)
        self.saved = SavedHolds(context)
        self._by_id: dict[int, Hold] = {}
        for root in context.catalog.unsealed():
            for number in root.facts.holds:
                self.begin(root, number).finish()

    def begin(self, root: Campaign, number: int = 0) -> "Hold":
        """Return a hold for this family. The caller must `finish` it."""
        number = number or self._context.new_id()
        parts = self._copies(), self._remover(root.id)
        self._by_id[number] = Hold(self._context, self, root, number, *parts)
        return self._by_id[number]

    def end(self, number: int) -> None:
        del self._by_id[number]
        self.saved.end(number)

    def greet(self, node: LiveNode, saved: dict[int, bytes]) -> None:
        """Take back the node's holds that a restore has forgotten, and tell the node of all others.
        It keeps a hold whose outputs the catalog lacks, since a later backup may have them.
        """
        to_keep = set(self._by_id)
        for number, hold in self.saved.forgotten(saved).items():
            if self.saved.is_news(number, hold):
                self._take_back(hold)
            if not hold.is_whole and number >= node.facts.tidied_floor:
                to_keep.add(number)
        self.saved.bring_up_to_date(node, set(saved), to_keep)

    def _take_back(self, hold: Forgotten) -> None:
        context, number = self._context, self._context.new_id()
        taken = self.begin(next(iter(hold.successors)).root, number)
        for successor, rows in hold.successors.items():
            context.record(r.SuccessorsHeld(context.now, successor.id, number, r.pack(rows)))
        if removal := hold.removal:
            if context.catalog.campaigns[removal.campaign].facts.collects_unreplaced:
                context.record(r.CollectGiven(context.now, removal.campaign, False))
            context.record(replace(removal, at=context.now, hold=number))
        taken.finish()

    def gone(self, node: LiveNode) -> None:
        for hold in self._by_id.values():
            hold.remover.runner.gone(node)

    @property
    def incoming_bytes(self) -> float:
        return sum(hold.incoming_bytes for hold in self._by_id.values())

    def alarms(self) -> list[Alarm]:
        """Return an alarm for each campaign whose `RetractionWorker` left a failing removal."""
        alarms = filter(None, (hold.alarm() for hold in self._by_id.values()))
        return list({alarm.subject: alarm for alarm in alarms}.values())

    def removing(self, campaign: Campaign) -> "Hold | None":
        """Return the hold that is removing the campaign's files from its present places."""
        for hold in self._of_family(campaign):
            its = hold.removal
            if its and its.campaign == campaign.id and is_at_present_places(campaign, its):
                return hold
        return None

    def unseen(self, campaign: Campaign) -> int:
        """Count the campaign's held outputs that only wait for a look."""
        return sum(len(it.to_look_for(campaign)) for it in self._of_family(campaign))

    def look_outage(self, campaign: Campaign) -> str:
        """Return the cause for which such a look has failed, if one has."""
        waiting = (it for it in self._of_family(campaign) if len(it.to_look_for(campaign)))
        return max((it.look_outages.get(campaign, "") for it in waiting), default="")

    def read_through(self, campaign: Campaign) -> Tasks:
        """Return the outputs whose delivered files were sound for a hold that has not ended."""
        none = r.unpack(b"")
        return np.concatenate(
            [none, *(it.sound.get(campaign, none) for it in self._by_id.values())]
        )

    def _of_family(self, campaign: Campaign) -> Iterator["Hold"]:
        return (self._by_id[number] for number in campaign.root.facts.holds)


class Hold:
    """One batch of a `collect`. Its owner calls `secure`, `decide` and `finish`, in that order."""

    def __init__(
        self,
        context: Context,
        holds: Holds,
        root: Campaign,
        number: int,
        copies: TwoCopies,
        remover: Remover,
    ) -> None:
        self._context, self._holds, self._root, self._id = context, holds, root, number
        self._copies, self.remover = copies, remover
        self._is_securing = self._is_finishing = False
        self._is_saved = False  # the holders have the hold on their disks
        self._is_checked = False  # this leader has had all the copies read through
        self._lost_successors = ""  # words for any that were lost after the decision
        self._missed = defaultdict[Campaign, list[int]](list)  # by a look since the removal
        self._owed_again = defaultdict[Campaign, list[int]](list)  # those of them that stood
        self._ledger_trouble = ""
        self.sound: Successors = {}  # whose delivered files have been read through
        self.look_outages: dict[Campaign, str] = {}
        self.incoming_bytes = 0.0  # of the successors that it is reading back, for one copy

    @property
    def outage(self) -> str:
        own = self._ledger_trouble or self._lost_successors
        return self._copies.outage or own or self.remover.runner.outage

    def alarm(self) -> Alarm | None:
        """Tell of a failing removal whose campaign has left the place, even if it has come back."""
        if not ((removal := self.removal) and self.outage):
            return None
        campaign = self._context.catalog.campaigns[removal.campaign]
        tasks = np.array([it.task for it in removal.paths], np.int64)
        is_former = not is_at_present_places(campaign, removal)
        if not is_former and flagged(campaign, tasks, TaskFlag.DOOMED).any():
            return None
        message = (
            f"`collect` cannot remove superseded files of {campaign.name} from "
            f"{' and '.join(removal.destination.urls)}, and keeps trying ({self.outage}). "
            "The nodes keep their successors meanwhile"
        )
        if not is_former:
            return Alarm("delivery_failing", campaign.name, message)
        message += (
            ". If that place is gone for good, --unreplaced gives the removal up. It also "
            "collects any outputs with no successor at the present destination"
        )
        cure = f"carousel collect {shlex.quote(campaign.name)} --unreplaced"
        return Alarm("delivery_failing", campaign.name, message, (cure,))

    @property
    def removal(self) -> r.RemovalDecided | None:
        facts = self._root.facts.holds.get(self._id)
        return facts.removal if facts else None

    @property
    def _successors(self) -> Successors:
        facts, campaigns = self._root.facts.holds.get(self._id), self._context.catalog.campaigns
        return {campaigns[n]: r.unpack(its) for n, its in facts.successors.items()} if facts else {}

    def _held(self, successor: Campaign) -> Tasks:
        facts = self._root.facts.holds.get(self._id)
        return r.unpack(facts.successors.get(successor.id, b"") if facts else b"")

    def secure(self, campaign: Campaign, tasks: Tasks, then: Secured) -> None:
        """Hold the successors of the first of these superseded outputs, as far as there is room.
        `then` gets the tasks whose successors are held, and those whose successors cannot be had.
        It is not called once `finish` has been.
        """

        def securing() -> Routine[None]:
            found = yield from self._secure(campaign, tasks, _is_for_a_place)
            self._is_securing = False
            if self._is_finishing:
                self.finish()
            else:
                then(*found)

        self._is_securing = True
        routines.run(self._context, securing())

    def decide(self, campaign: Campaign, tombstones: Sequence[Entry], whole: bool) -> None:
        what = campaign.destinations[-1], doomed_paths(tombstones), whole
        self._context.record(r.RemovalDecided(self._context.now, campaign.id, self._id, *what))

    def finish(self) -> None:
        """Carry out the removal, if one was decided, and then release the successors."""
        self._is_finishing = True
        if not self._is_securing:
            self._holds.saved.save(self._id, self._successors, self.removal)
            routines.run(self._context, self._finish())

    def _secure(
        self, campaign: Campaign, tasks: Tasks, counts: Counts
    ) -> Routine[tuple[Tasks, Tasks]]:
        def wanted() -> bool:
            return not (self._is_finishing or campaign.facts.collects_unreplaced > unreplaced)

        def is_checked(successor: Campaign, rows: Tasks) -> Mask:
            return np.isin(rows, self._held(successor))

        context, unreplaced = self._context, campaign.facts.collects_unreplaced
        batches = Batches(context, self._copies, campaign, counts)
        while isinstance(sizes := (yield from batches.sizes(tasks)), str) and wanted():
            self._ledger_trouble = sizes
            yield pause(context, context.durations.delivery_outage.last_s)
        self._ledger_trouble = ""
        if isinstance(sizes, str) or not wanted():
            return tasks[:0], tasks[:0]
        batch = batches.first(tasks, sizes, self._holds.incoming_bytes)
        tasks, successors, self.incoming_bytes = batch
        for successor, rows in successors.items():
            context.record(r.SuccessorsHeld(context.now, successor.id, self._id, r.pack(rows)))
        for successor, rows in successors.items():
            unread = np.setdiff1d(rows, self._copies.bare(successor, rows))  # `get` reads the rest
            self._release(successor, (yield from self._copies.get(successor, rows, wanted)))
            if counts is _is_for_a_place:
                yield from self._check_delivered(successor, unread, wanted)
        self.incoming_bytes = 0
        if not wanted():
            return tasks[:0], tasks[:0]
        self._is_checked = True
        safe = succeeded(context.catalog, campaign, tasks, is_checked)
        return tasks[safe], tasks[~safe]

    def _check_delivered(
        self, successor: Campaign, rows: Tasks, wanted: Callable[[], bool]
    ) -> Routine[None]:
        """A successor whose file is missing or damaged is owed again, and counts only once it has
        been delivered. A damaged file is in the way of that, which raises an alarm.
        """
        context, rows = self._context, np.intersect1d(rows, self._held(successor))
        delivered = np.setdiff1d(
            rows[is_delivered(successor, rows)], self._holds.read_through(successor)
        )
        unsound = yield from self._copies.unsound_at_destination(successor, delivered, wanted)
        standing = unsound[successor.state[unsound] == COMMITTED]
        if len(standing) and successor.destination and wanted():
            undropped = undrop(context.now, successor, standing)
            for record in undropped + deliver_missing(context.now, successor, standing):
                context.record(record)
            for tries in count():
                yield pause(context, context.durations.delivery_outage.after(tries))
                is_due = successor.destination and owed(successor, standing).any()
                if not (is_due and wanted()) or context.is_refused(successor):
                    break
            unsound = np.setdiff1d(unsound, standing[is_delivered(successor, standing)])
        self._release(successor, unsound)
        self.sound[successor] = (held := self._held(successor))[is_delivered(successor, held)]

    def _finish(self) -> Routine[None]:
        context = self._context
        while removal := self.removal:
            campaign = context.catalog.campaigns[removal.campaign]
            if not unvouched(campaign) and (yield from self._has_copies(campaign)):
                yield from self._remove_some(campaign)
            else:
                yield pause(context, context.durations.delivery_outage.last_s)
        for tries in count():
            for successor in self._successors:
                yield from self._release_what_is_safe(successor)
            if not self._successors:
                break
            only_old = all(self._waits_for_a_redo(*it) for it in self._successors.items())
            durations = context.durations
            pauses = durations.delivery_archive if only_old else durations.delivery_outage
            yield pause(context, pauses.after(tries))
        self._holds.end(self._id)

    def _has_copies(self, campaign: Campaign) -> Routine[bool]:
        """Tell whether a removal may be ordered. Copies that were lost are first made again."""

        def wanted() -> bool:
            return bool(self.removal) and not campaign.facts.collects_unreplaced

        successors, lost = self._successors.items(), ""
        if not (self._is_checked and all(self._copies.are_counted(*it) for it in successors)):
            for successor, rows in successors:
                if len(lacking := (yield from self._copies.get(successor, rows, wanted))):
                    task = successor.tasks.names[int(lacking[0])]
                    lost = (
                        f"no node and no place has the output of task {task} of {successor.name} "
                        "any more, so `collect` removes nothing until you put its files back"
                    )
            self._is_checked = not lost
        self._lost_successors = lost * wanted()
        if not (self._lost_successors or self._is_saved):
            self._is_saved = not wanted() or (yield from self._copies.have_saved(self._successors))
        return self._is_saved and not self._lost_successors

    def _remove_some(self, campaign: Campaign) -> Routine[None]:
        context, removal = self._context, self.removal
        removed = (yield from self.remover.remove(campaign, removal)) if removal else 0
        if not (removal and removed and self.removal):  # its owner may have given it up
            return
        done, left = removal.paths[:removed], removal.paths[removed : removed + 1]
        tasks = np.setdiff1d([it.task for it in done], [it.task for it in left]).astype(np.int64)
        if not is_at_present_places(campaign, removal):  # a later `collect` is for other files
            tasks = tasks[~flagged(campaign, tasks, TaskFlag.DOOMED)]
        if removal.whole and len(tasks):
            change = campaign.id, r.pack(tasks), TaskFlag.COLLECTED
            context.record(r.OutputsFlagged(context.now, *change))
        context.record(r.PathsRemoved(context.now, campaign.id, self._id, removed))

    def to_look_for(self, successor: Campaign) -> Tasks:
        """Return the successors that have yet to be looked for, and can be now."""
        rows = self._held(successor)
        if not (len(rows) and self._is_finishing) or self.removal:
            return rows[:0]
        due = ~(owed(successor, rows) & bool(successor.destination)) & ~np.isin(
            rows, self._missed[successor]
        )
        return rows[due]

    def _release_what_is_safe(self, successor: Campaign) -> Routine[None]:
        context = self._context
        if unvouched(successor):
            return
        rows = self._held(successor)
        bare, _ = yield from self._copies.search_nodes(successor, rows[~kept(successor, rows)])
        self._release(successor, bare)
        while len(rows := self.to_look_for(successor)[:LOOK_OUTPUTS]):
            sighting = Sighting(np.zeros(len(rows), np.bool_))
            if successor.destination:
                sighting = yield partial(context.look_for_files, successor, rows, anywhere=True)
            self._release(successor, rows[sighting.seen])
            self.look_outages[successor] = sighting.trouble
            if sighting.trouble:
                break
            self._deliver_again(successor, rows[~sighting.seen])
        missed = np.intersect1d(self._held(successor), self._missed[successor]).astype(np.int64)
        arrived = is_delivered(successor, missed) & np.isin(missed, self._owed_again[successor])
        standing = successor.state[missed] == COMMITTED
        self._release(successor, missed[arrived | (standing & (not successor.destination))])
        if len(superseded := missed[~(arrived | standing)]):
            hold = self._holds.begin(self._root)
            passed_on, _ = yield from hold._secure(successor, superseded, _may_be_had)
            hold.finish()
            self._release(successor, passed_on)

    def _deliver_again(self, successor: Campaign, rows: Tasks) -> None:
        """A superseded output is never delivered again, and passes its hold on instead."""
        context, standing = self._context, rows[successor.state[rows] == COMMITTED]
        self._missed[successor] += rows.tolist()
        self._owed_again[successor] += standing.tolist() if successor.destination else []
        records = undrop(context.now, successor, standing)
        if successor.destination and len(standing):
            records += deliver_missing(context.now, successor, standing)
        for record in records:
            context.record(record)

    def _waits_for_a_redo(self, successor: Campaign, rows: Tasks) -> bool:
        return bool(
            ((successor.state[rows] != COMMITTED) & np.isin(rows, self._missed[successor])).all()
        )

    def _release(self, successor: Campaign, rows: Tasks) -> None:
        if tasks := r.pack(np.intersect1d(rows, self._held(successor))):
            self._context.record(
                r.SuccessorsReleased(self._context.now, successor.id, self._id, tasks)
            )


def _is_for_a_place(successor: Campaign, rows: Tasks) -> Mask:
    """Tell which of these outputs the campaign's destination has, or is owed."""
    return (is_delivered(successor, rows) | owed(successor, rows)) & bool(successor.destination)


def _may_be_had(successor: Campaign, rows: Tasks) -> Mask:
    return _is_for_a_place(successor, rows) | kept(successor, rows)
