"""Outputs that pass through the output area: removing them once read, and pacing their makers.

A campaign whose outputs wait for a step starts only as many tasks as leave that step room for its
own outputs. So the step can always run, and its commits free what lets the campaign go on.

That rests on the sizes seen so far. Should outputs grow all at once, the storage nodes refuse those
past a somewhat larger share, and the attempts that are left waiting give their slots to the step.
"""

import math
from collections import defaultdict
from functools import partial

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import claimed_by, consumed_by, consumers, live_readers
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.steps import Column, Ints
from carousel.core.context import Context, Sighting
from carousel.core.interface import Commit
from carousel.core.outputs.delivery.redirect import deliver_missing
from carousel.core.outputs.delivery.verifier import LOOK_OUTPUTS
from carousel.core.outputs.retention import may_go_unasked
from carousel.core.outputs.room import capacity_bytes
from carousel.core.peers import domains
from carousel.core.steps.listings import BATCH_OUTPUTS, Listings
from carousel.core.steps.reader import Reader
from carousel.core.tasks.attempts import Run, StartLimit, TaskQueue
from carousel.core.tasks.queues import TaskQueues

COPIES = 2
# Of the room that others leave. As much again is for the step's outputs, and nodes are full at 90%.
WAITING_FRACTION = 0.4
NODES_FRACTION = 0.45  # the same, as each storage node enforces it
# Little is known of the outputs' sizes at first, so few tasks start, and each commit allows more.
FIRST_TASKS, TASKS_PER_COMMIT = 4, 16
SCAN_KEYS = 1 << 17
LOOK_AGAIN_S = 5.0
SETTLE_S = EXCUSE_EVERY_S = 5.0  # a waiting attempt tries the nodes again several times meanwhile
DROPPED, DELIVERED = np.uint8(TaskFlag.DROPPED), np.uint8(TaskFlag.DELIVERED)


def is_intermediate(member: Campaign) -> bool:
    """A redo may have been told to keep its outputs."""
    return member.root.spec.intermediate and member.spec.intermediate


def on_the_nodes(member: Campaign, start: int = 0, end: int | None = None) -> NDArray[np.bool_]:
    """Which tasks, of these rows, have a valid output on the storage nodes."""
    valid = member.state[start:end] == TaskState.COMMITTED
    there = np.asarray(valid & (member.flags[start:end] & DROPPED == 0))
    if member.facts.undropped:
        rows = np.flatnonzero(there)
        there[rows] = ~member.only_sought(start + rows)
    return there


def _waits_for_outputs(reader: Reader) -> bool:
    return bool(reader.queue.open_tasks or reader.builder.gathered)


class IntermediateOutputs:
    def __init__(
        self, context: Context, queues: TaskQueues, root: Campaign, readers: dict[int, Reader]
    ) -> None:
        self._context, self._queues, self.root, self._readers = context, queues, root, readers
        self._due: list[Ints] = []  # keys of outputs that may no longer be needed
        # Keys of delivered outputs, by whether their files have just been seen or been missed.
        self._sighted: defaultdict[bool, list[Ints]] = defaultdict(list)
        self._looks = 0  # for such files, that are under way
        self._sought = Column(np.bool_)  # by key: it is in one of those
        self._cursor: int | None = 0
        self._kept: int | None = None  # valid outputs on the nodes; None until counted again
        self._unwanted = 0  # of those: those that no step claimed when none could go on
        self._claims: tuple[object, Ints] = (None, np.zeros(0, np.int64))  # when, and which
        self._listings, self._reading = Listings(context, root), False
        self._doubtful: list[Ints] = []  # keys of outputs that go if all their files were read
        self._leftovers = Column(np.bool_)  # by key: it stays, for a file that no step read
        self.leftovers, self.leftover_name = 0, ""
        self._largest_bytes = 0
        self._superseded = True  # some such outputs may be left
        self._last_traces = False  # some are left on purpose, until they have been replaced
        self._look_again_at = math.inf  # at those
        self.spared_until = self._excused_at = -math.inf
        self._short_since, self._too_small = math.inf, False  # of room for a group to fill
        self.excuse_due = False  # the nodes count outputs against it that no step can use now

    def committed(self, size_bytes: int) -> None:
        self._largest_bytes = max(self._largest_bytes, size_bytes)
        if self._kept is not None:
            self._kept += 1
        if self._last_traces:
            self._look_again_at = min(self._look_again_at, self._context.now + LOOK_AGAIN_S)

    def recount(self) -> None:
        self._kept = None

    def learn(self, commits: dict[int, Commit]) -> None:
        """Before they are removed, the files of these outputs may have to be looked at."""
        spec, readers = self.root.spec, [self._readers[c.id] for c in self.root.readers]
        patterns = not all(reader.takes_every_file for reader in readers)
        if patterns and spec.intermediate and not (spec.discard_unread or self.root.destination):
            self._listings.learn(commits)
            self._listings.trim()

    def consider(self, keys: Ints) -> None:
        self._due.append(keys)

    def arrived(self, keys: Ints) -> None:
        """These outputs have just been read back at their destination, and so need no look."""
        self._sighted[True].append(keys)

    def forget_sightings(self) -> None:
        """Nothing may be removed for now, and by then it will take another look."""
        self._due += [keys for its in self._sighted.values() for keys in its]
        self._sighted.clear()

    def search(self) -> None:
        """Any output may have lost its last claim, or have gone."""
        self._cursor, self._kept, self._superseded = 0, None, True
        self._claims, self._doubtful = (None, self._claims[1]), []
        self._leftovers, self.leftovers = Column(np.bool_), 0
        self._listings.forget()

    def remove(self) -> None:
        context, root = self._context, self.root
        if context.now < self.spared_until:
            self.forget_sightings()
            context.wake(self.spared_until)
            return
        if context.now >= self._look_again_at:
            self._superseded, self._look_again_at = True, math.inf
        context.wake(self._look_again_at)
        if self._cursor is not None:
            end = min(self._cursor + SCAN_KEYS, root.versions.count)
            self._due.append(np.arange(self._cursor, end))
            self._cursor = end if end < root.versions.count else None
            context.wake(context.now if self._cursor else math.inf)
        elif self._superseded and root.spec.intermediate:
            self._remove_superseded()
        for seen in (True, False):
            if sighted := self._sighted.pop(seen, None):
                self._remove_unclaimed(np.unique(np.concatenate(sighted)), seen=seen)
        if self._due:
            keys, self._due = np.unique(np.concatenate(self._due)), []
            self._remove_unclaimed(keys)
        if self._doubtful and not self._reading:
            self._remove_if_all_read()

    def _passed(self, keys: Ints) -> dict[int, Ints]:
        return {
            reader.id: self._readers[reader.id].builder.passed_among(keys)
            for reader, _ in live_readers(self.root)
        }

    def _consumed(self, keys: Ints) -> list[tuple[Reader, NDArray[np.bool_]]]:
        steps = consumers(self.root, self.root.facts.onlookers)
        return [(self._readers[c.id], consumed_by(c, step, keys)) for c, step in steps]

    def _remove_unclaimed(
        self, keys: Ints, all_read: bool = False, seen: bool | None = None
    ) -> None:
        """`all_read`: none of these has a file that the steps which read it have left out.
        `seen`: whether their files are at the destination, if a node has just looked.
        """
        context, root = self._context, self.root
        read, whole = np.zeros(len(keys), np.bool_), np.full(len(keys), all_read)
        for reader, its in self._consumed(keys):
            read |= its
            whole |= its & reader.takes_every_file
        for member, at, rows in list(root.versions.locate(keys)):
            flags, destination = member.flags[rows], member.destination
            intermediate = is_intermediate(member)
            if not (intermediate or (destination and destination.drop)):
                continue
            going = (member.state[rows] == TaskState.COMMITTED) & (flags & DROPPED == 0)
            going &= read[at] | (not intermediate)
            going &= may_go_unasked(context.catalog, member, rows, passed=self._passed(keys[at]))
            doubtful = going & ~(whole[at] | bool(destination or member.spec.discard_unread))
            if doubtful.any():
                self._doubtful.append(keys[at][doubtful])
            if not (going := going & ~doubtful).any():
                continue
            if destination and seen is None:
                self._look_for(member, keys[at][going], rows[going])
                continue
            if destination and not seen:
                for record in deliver_missing(context.now, member, rows[going]):
                    context.record(record)
                continue
            tasks, kept = r.pack(rows[going]), self._kept
            if destination:
                context.record(r.OutputsFlagged(context.now, member.id, tasks, TaskFlag.DROPPED))
            else:
                context.record(r.OutputsDeleted(context.now, member.id, tasks, intermediate=True))
            self._kept = None if kept is None else kept - int(going.sum())

    def _look_for(self, member: Campaign, keys: Ints, rows: Ints) -> None:
        sought = self._sought.reach(self.root.versions.count)
        keys, rows = keys[~sought[keys]], rows[~sought[keys]]
        sought[keys] = True
        for start in range(0, len(keys), LOOK_OUTPUTS):
            part, self._looks = slice(start, start + LOOK_OUTPUTS), self._looks + 1
            heard = partial(self._heard, member, keys[part], rows[part])
            self._context.look_for_files(member, rows[part], heard)

    def _heard(self, member: Campaign, keys: Ints, rows: Ints, sighting: Sighting) -> None:
        self._looks -= 1
        self._sought.reach(self.root.versions.count)[keys] = False
        # After a redo, a key may stand for another output than the one that was looked for.
        known = member.state[rows] == TaskState.COMMITTED
        known &= sighting.seen | (~sighting.put_off & (not sighting.trouble))
        self._due.append(keys[~known])
        for seen in (True, False):
            if len(its := keys[known & (sighting.seen == seen)]):
                self._sighted[seen].append(its)
        self._context.wake(self._context.now)

    def _remove_if_all_read(self) -> None:
        """An output goes whole, so one stays if it has a file that no step's patterns match."""
        due, stays = np.concatenate(self._doubtful), self._leftovers.reach(self.root.versions.count)
        keys = np.unique(due[:BATCH_OUTPUTS])
        keys = keys[~stays[keys]]
        keys = keys[self.root.versions.states(keys) == TaskState.COMMITTED]
        now = self._listings.at_hand(keys, np.ones(len(keys), np.int32), self._read)
        rest = np.r_[keys if now is None else keys[~now], due[BATCH_OUTPUTS:]]
        self._doubtful, self._reading = [rest] * bool(len(rest)), now is None
        if now is None:
            return
        consumed = self._consumed(keys := keys[now])
        for place, key in enumerate(keys.tolist()):
            commit = self._listings.known.pop(key)
            unread = [by.selection.unwanted(commit) for by, its in consumed if its[place]]
            if unread and (names := set.intersection(*unread)):
                stays[key], self.leftover_name = True, min(names)
                self.leftovers += 1
            elif not unread:  # the step that had read it is to do so again
                keys[place] = -1
        keys = keys[keys >= 0]
        self._remove_unclaimed(keys[~stays[keys]], all_read=True)
        self._listings.trim()
        self._context.wake(self._context.now)

    def _read(self) -> None:
        self._reading = False

    def _remove_superseded(self) -> None:
        """Remove those whose places other outputs have taken."""
        context, self._superseded, self._last_traces = self._context, False, False
        for member in self.root.family:
            if member.facts.counts[TaskState.SUPERSEDED] and member.spec.intermediate:
                left = (member.state == TaskState.SUPERSEDED) & (member.flags & DROPPED == 0)
                going = may_go_unasked(context.catalog, member, rows := np.flatnonzero(left))
                self._last_traces |= not going.all()
                if len(rows := rows[going]):
                    tasks, self._superseded = r.pack(rows[: 8 * SCAN_KEYS]), True
                    context.record(
                        r.OutputsDeleted(context.now, member.id, tasks, intermediate=True)
                    )
                    context.wake(context.now)

    def pace(self, sharers: int) -> list[Run]:
        """Set how many more attempts the family may start. `sharers` are paced in this way.
        Return those that have to give way.
        """
        root, queues = self.root, [self._queues.all[member.id] for member in self.root.family]
        readers = [self._readers[reader.id] for reader, _ in live_readers(root)]
        for queue in queues:
            queue.review_short_of_room()
        running = sum([len(queue.runs) for queue in queues])
        short_of_room = sum([len(queue.short_of_room) for queue in queues])
        wanting = [queue for queue in queues if queue.ready_tasks()]
        starved, kept = all(reader.starved for reader in readers), self._count_kept()
        # One that reads tape may lack files for which only this campaign's commits make room.
        readers = [reader for reader in readers if not reader.follower]
        gathering = [reader.builder for reader in readers if reader.builder.gathered]
        may_cut = any(builder.may_cut for builder in gathering)
        awaited = root.spec.intermediate and not consumers(root, root.facts.onlookers)
        self._unwanted = min(self._unwanted, kept)

        def allowed() -> int:
            allowance = self._most_running(kept - self._unwanted, sharers) - running
            return min(allowance, 0) if short_of_room else allowance

        def stuck() -> bool:
            return bool(short_of_room or (wanting and not running and allowed() <= 0))

        drained = starved and not may_cut
        waiting = any(map(_waits_for_outputs, readers))  # if drained: in a redo, or a whole group
        if drained and not (awaited or self._doubtful or self._looks) and (not waiting or stuck()):
            self._unwanted = max(kept - len(self._held_for(readers)) - self.leftovers, 0)
        if drained and waiting and stuck() and not self._outage():
            drained = not self._regroup(readers)
        allowance = allowed()
        for queue in queues:
            queue.allow(StartLimit.STEPS, -(-allowance // max(len(wanting), 1)))
        is_short = starved and bool(gathering) and stuck() and not self._outage()
        if self._lasts(is_short) and may_cut:
            for builder in gathering:
                builder.flush()
            self._context.wake(self._context.now)
        elif short_of_room and drained and (self._unwanted or self._last_traces) and not awaited:
            self._excuse()
        for reader in readers:
            reader.builder.short_since = self._short_since
        return self._giving_way(queues) if short_of_room else []

    def _giving_way(self, queues: list[TaskQueue]) -> list[Run]:
        """Not before `_lasts` has had its time: the attempts that wait are all that it goes by."""
        due_at = (
            min([run.short_of_room_since for queue in queues for run in queue.short_of_room])
            + SETTLE_S
        )
        if self._context.now < due_at and not self._too_small:
            self._context.wake(due_at)
            return []
        others = (q for q in self._queues.running.values() if q.campaign.root is not self.root)
        pools = {pool for queue in queues for pool in queue.pools}
        if any(q.pools & pools and q.slots and q.lacks_slots for q in others):
            return [run for queue in queues for run in queue.take_short_of_room()]
        return []

    def _lasts(self, short: bool) -> bool:
        """The nodes free and report room a little late, so a lack of it is first given time to
        pass. Once one has lasted, the area is too small, and no further group waits.
        """
        context = self._context
        self._short_since = min(self._short_since, context.now) if short else math.inf
        self._too_small |= context.now >= self._short_since + SETTLE_S
        if short and not self._too_small:
            context.wake(self._short_since + SETTLE_S)
        return short and self._too_small

    def _outage(self) -> bool:
        """Room that is only out of reach is no reason to break a task up. A node that keeps its
        connection is never written off, so it is waited for only during its grace.
        """
        nodes, grace_s = self._context.nodes, self._context.durations.storage_grace_s
        awaited = any(node.away and node.facts.absent_s < grace_s for node in nodes)
        awaited |= self._looks > 0
        return awaited or not domains.are_enough(node for node in nodes if node.accepting)

    def _held_for(self, readers: list[Reader]) -> Ints:
        """The keys of the outputs that steps claim, while none of those can go on."""
        if not any(reader.campaign.unfinished or reader.builder.gathered for reader in readers):
            return np.zeros(0, np.int64)
        waiting = any(map(_waits_for_outputs, readers))
        when = [tuple(reader.campaign.facts.counts) for reader in readers], waiting and self._kept
        if when != self._claims[0]:
            keys = np.concatenate(
                [
                    self.root.versions.keys(m, np.flatnonzero(on_the_nodes(m)))
                    for m in self.root.family
                ]
            )
            wanted = (
                claimed_by(by.campaign, by.step, keys, by.builder.passed_among(keys))
                for by in readers
            )
            self._claims = when, keys[np.logical_or.reduce(list(wanted))]
        return self._claims[1]

    def _regroup(self, readers: list[Reader]) -> bool:
        """Room is short, so tasks of a redo that have only some of their inputs stop waiting."""
        keys, any_did = self._held_for(readers), False
        for reader in readers:
            rows = reader.step.row.values[np.unique(reader.step.readers_of(keys)[1])]
            rows = rows[reader.campaign.state[rows] == TaskState.OPEN]
            any_did |= reader.step_queue.dissolve(
                rows, "there is no room for all that they wait for"
            )
        return any_did

    def _excuse(self) -> None:
        context = self._context
        if context.now >= self._excused_at + EXCUSE_EVERY_S:
            self._excused_at, self.excuse_due = context.now, True
        context.wake(self._excused_at + EXCUSE_EVERY_S)

    def _count_kept(self) -> int:
        if self._kept is None:
            self._kept = sum([int(np.count_nonzero(on_the_nodes(m))) for m in self.root.family])
        return self._kept

    def _most_running(self, waiting: int, sharers: int) -> int:
        family = self.root.family
        made = sum([sum(member.facts.counts[TaskState.COMMITTED :]) for member in family])
        if not made:
            return FIRST_TASKS
        mean_bytes = sum([member.facts.output_bytes for member in family]) / made
        nodes = [node for node in self._context.nodes if node.accepting]
        capacity = capacity_bytes(nodes)
        waiting_bytes = waiting * mean_bytes
        others = max(sum([node.output_bytes for node in nodes]) / COPIES - waiting_bytes, 0)
        room = WAITING_FRACTION * (capacity - others) / sharers - waiting_bytes
        each_bytes = max(self._largest_bytes or 2 * mean_bytes, mean_bytes, 1)
        most = min(int(room / each_bytes), FIRST_TASKS + TASKS_PER_COMMIT * made)
        return max(most, 0 if waiting else 1)
