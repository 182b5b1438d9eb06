"""What the scheduler has to tell operators. Nothing here affects a decision."""

import heapq
from collections import Counter, deque
from copy import copy as shallow
from dataclasses import dataclass, replace
from functools import partial
from itertools import islice, pairwise
from typing import Literal

import numpy as np

from carousel.common.units import count, duration, moment, size
from carousel.core.blocks import kinds
from carousel.core.blocks.libraries import outage
from carousel.core.blocks.look import Look, Observed
from carousel.core.blocks.stalls import Stalls, committed
from carousel.core.blocks.waits import Wait
from carousel.core.buffer.store import ORDERED
from carousel.core.catalog.campaign import LAST_CLAIMING, Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.forecast.forecaster import Forecaster
from carousel.core.forecast.model import End
from carousel.core.interface import Job
from carousel.core.outputs.deletion import scope
from carousel.core.peers.node import LiveNode
from carousel.core.plan.demand import Flags, Ints, sums
from carousel.core.plan.parts import parts
from carousel.core.recall.libraries import Library
from carousel.core.tasks.attempts import NOT_STARTED, Pool, TaskQueue
from carousel.core.tasks.queues import by_pool
from carousel.core.views.groups import GroupFigures
from carousel.core.views.peers import tape_services
from carousel.core.views.wanted import WantedSlots
from carousel.protocol import status as s
from carousel.protocol.base import first_id
from carousel.protocol.tape import Drive, is_tranche, qualified

RATE_MARKS = 32  # rates are taken over this many rounds: about eight run times
MAX_HUNGRY = 100  # campaigns by which a free slot is judged to be starved
MAX_CHARTED = 100  # campaigns in a sample
CAMPAIGNS_PER_CHART_S = 1_000  # their choice stands a second for so many unfinished ones
MAX_READERS_SAMPLED = 256  # of one file, to see which campaigns claim it
# Counting the buffer by campaign takes time in proportion to its files, so a count stands for a
# second for each this many.
FILES_PER_COUNT_S = 20_000
FILES_PER_CAMPAIGN = 40  # take as long to count as one more campaign that has any
RECOUNT_FRACTION = 1 / 16  # of the files: so large a change does not wait for that time


@dataclass(frozen=True, slots=True)
class _Mark:
    at: float
    read_bytes: int
    mounts: int
    drives_taken: int
    committed: dict[int, int]


@dataclass(frozen=True, slots=True)
class _Count:
    until: float
    by_campaign: dict[int, int]  # staged or on the way
    staged_by_campaign: dict[int, int]
    shared_bytes: int
    files: int = 0  # in the buffer


class Figures:
    def __init__(self, context: Context, scheduler: Observed) -> None:
        self._context, self._catalog, self._of = context, context.catalog, scheduler
        self._marks: deque[_Mark] = deque(maxlen=RATE_MARKS)
        self._count = _Count(-np.inf, {}, {}, 0)
        self._counted_beside = False  # somebody calls `slow_count`
        self._order: Ints = np.zeros(0, np.int64)  # of the cartridges on the map
        self._totals: tuple[int, Ints] = (-1, np.zeros(0, np.int64))
        self._chart: tuple[float, dict[int, Campaign]] = (-np.inf, {})  # until when it stands
        self._left: tuple[float, Ints] = (-np.inf, np.zeros(0, np.int64))  # likewise
        self._groups = GroupFigures(context, scheduler)
        self._wanted = WantedSlots(context, scheduler)
        self.stalls = Stalls(context, scheduler)
        self.forecaster = Forecaster(context, scheduler, self._on_disk)
        self.mark()

    def mark(self) -> None:
        self.stalls.observe()
        self.forecaster.measures.observe()
        done = {queue.id: committed(queue) for queue in self._of.queues.running.values()}
        now, visits = self._context.now, self._of.visits
        taken = sum([visit.mounted for visit in visits.open.values()])
        self._marks.append(_Mark(now, visits.read_bytes, visits.mounts, taken, done))

    def set_in_motion(self) -> None:
        """A long rest would drag down the rates of the work that follows it."""
        first, last = self._marks[0], self._marks[-1]
        if self._context.now - last.at > last.at - first.at:
            self._marks.clear()
            self.mark()

    def drives_at_work(self) -> float:
        """Of the time for which drives lately held cartridges, the share that reads and mounts
        explain. It is 1 until there is enough to go by.
        """
        marks, timing = self._marks, self._of.timing
        held_s = sum([b.drives_taken * (b.at - a.at) for a, b in pairwise(marks)])
        mounts = marks[-1].mounts - marks[0].mounts
        if len(marks) < RATE_MARKS or not (timing and held_s):
            return 1.0
        read_s = (marks[-1].read_bytes - marks[0].read_bytes) / timing.drive_bytes_per_s
        return (read_s + mounts * (timing.mount_s + timing.unmount_s)) / held_s

    def site(self, look: Look, campaigns: list[s.CampaignStatus]) -> s.Status:
        """Return the site's figures, with these rows and no alarms."""
        context, files = self._context, self._catalog.files
        count, left = self._count, self._bytes_left()
        wanted = self._wanted.by_pool(count.by_campaign, count.staged_by_campaign)
        live, pools = by_pool(self._of.queues.live.values()), self._of.workforce.pools
        return s.Status(
            at=context.now,
            epoch=context.epoch,
            files=len(files),
            archive_bytes=files.total_bytes,
            cartridges=len(files.cartridge_names) - files.tranches,
            tranches=files.tranches,
            campaigns=campaigns,
            buffer=self._buffer(count),
            tape=self._tape(look, left),
            pools=[self._pool(pool, wanted, live[name]) for name, pool in pools.items()],
            storage=[self._node(node) for node in context.nodes],
            groups=self._groups.rows(count.by_campaign),
            settling=self._settling(),
        )

    def _bytes_left(self) -> Ints:
        """Return what is left to read on each cartridge. A crowd is gone through less often."""
        now, cartridges = self._context.now, len(self._catalog.files.cartridge_names)
        if now >= self._left[0] or len(self._left[1]) != cartridges:
            until = now + len(self._of.queues.live) // CAMPAIGNS_PER_CHART_S
            self._left = until, self._of.recall.bytes_left()
        return self._left[1]

    def sample(self) -> s.Sample:
        of, count = self._of, self.count_buffer()
        drives = [drive.state for _, drive in self._drives()]
        pools, charted = of.workforce.pools.values(), self._charted()
        staged_bytes = of.buffer.used_bytes - of.visits.pending_bytes  # the count may be older
        return s.Sample(
            at=self._context.now,
            read_bytes=of.visits.read_bytes,
            mounts=of.visits.mounts,
            drives_busy=sum(state not in ("idle", "down") for state in drives),
            slots=sum(map(_slots, pools)),
            slots_busy=sum(map(_busy, pools)),
            buffer_bytes=of.buffer.held_bytes,
            buffer_by_campaign={
                of.queues.all[c].campaign.name: min(total, staged_bytes)
                for c, total in count.staged_by_campaign.items()
                if c in charted
            },
            committed={  # as in its account
                campaign.name: sum([m.facts.counts[TaskState.COMMITTED] for m in scope(campaign)])
                for campaign in charted.values()
            },
            tasks={
                c.name: c.step.keys - c.step.dissolved if c.step else c.tasks.count
                for c in charted.values()
                if not (c.step and c.facts.growing and not c.ended)
            },
        )

    def _charted(self) -> dict[int, Campaign]:
        """Return the largest unfinished campaigns, and the latest others if there is room."""
        catalog, now = self._catalog, self._context.now
        if now < self._chart[0]:
            return self._chart[1]
        sizes = [(-it.tasks.count, number) for number, it in catalog.unfinished.items()]
        chosen = dict.fromkeys(number for _, number in heapq.nsmallest(MAX_CHARTED, sizes))
        chosen |= dict.fromkeys(it.id for it in reversed(catalog.campaigns[-MAX_CHARTED:]))
        found = {it: catalog.campaigns[it] for it in sorted(islice(chosen, MAX_CHARTED))}
        self._chart = now + len(sizes) // CAMPAIGNS_PER_CHART_S, found
        return found

    def cartridge_map(self) -> s.CartridgeMap:
        files, left = self._catalog.files, self._of.recall.bytes_left()
        count, version = len(files.cartridge_names), len(self._catalog.site.inventory)
        if self._totals[0] != version:
            self._totals = (version, sums(files.cartridge, files.size, count))
        self._order = np.r_[self._order, np.arange(len(self._order), count)]
        on_disk = self._of.buffer.files()
        staged = self._of.buffer.servable[on_disk]
        where, sizes = files.cartridge[on_disk], files.size[on_disk]
        to_read = sums(where[~staged], sizes[~staged], count)
        to_read[: len(left)] += left
        ranks, planned = np.full(count, -1), self._of.recall.cartridge_ranks()
        ranks[: len(planned)] = planned  # the cartridges that have no rank keep their places
        order = self._order = self._order[np.argsort(ranks[self._order], kind="stable")]
        return s.CartridgeMap(
            names=[files.cartridge_names[cartridge] for cartridge in order.tolist()],
            total_bytes=self._totals[1][order].tolist(),
            to_read_bytes=to_read[order].tolist(),
            staged_bytes=sums(where[staged], sizes[staged], count)[order].tolist(),
        )

    def file_story(self, file: int) -> str:
        of, now = self._of, self._context.now
        cartridge = of.media.cartridge(file)
        if (ordered := of.buffer.ordered.get(file)) in of.visits.visit_of:
            cartridge = of.visits.visit_of[ordered].cartridge
        name = self._catalog.files.cartridge_names[cartridge]
        name = f"an unknown cartridge (tranche {name})" if is_tranche(name) else name
        if copy := of.buffer.by_file.get(file):
            age = duration(now - copy.since)
            if copy.state is ORDERED:
                return f"on its way from {name} to {copy.store.name}, ordered {age} ago"
            away = ", which is out of reach" * copy.store.node.away
            when = (
                f"at or before {moment(copy.since)}"
                if np.isnan(copy.read_s)
                else f"at {moment(copy.since + copy.read_s)}"
            )
            return f"staged {when} on {copy.store.name}{away}; in the buffer for {age}"
        if not self._catalog.files.claims[file]:
            return f"on {name}, and claimed by no task"
        if file in of.media.failing:
            entry = of.media.failing.entries[self._catalog.files.cartridge.item(file)]
            pause = duration(max(entry.due_at - now, 0))
            return f"on {name}, where it keeps failing; the next try is in {pause}: {entry.why}"
        if cartridge in of.libraries.out:
            return f"on {name}, and waits for library {of.libraries.of(cartridge).name}"
        held = cartridge in self._catalog.site.held_cartridges
        if held or cartridge in of.media.unreadable:
            return f"on {name}, which is {'held' if held else 'unreadable'}"
        if of.queues.readers and not of.queues.wanted(file):
            return f"on {name}, and read only by held tasks, so it waits for a retry"
        ranks, left = of.recall.cartridge_ranks(), of.recall.bytes_left()
        if cartridge < min(len(ranks), len(left)) and left[cartridge] and ranks[cartridge] >= 0:
            ahead_bytes = int(left[: len(ranks)][ranks[: len(left)] < ranks[cartridge]].sum())
            return f"on {name}, with {size(ahead_bytes)} of other cartridges planned before it"
        return f"on {name}, waiting to be read"

    def task_story(self, queue: TaskQueue, task: int) -> str:
        stories = []
        for run in queue.runs.get(task, ()):
            where = f"{run.worker.host.name} (attempt {run.attempt})"
            if run.started == NOT_STARTED:
                stories.append(f"waiting for a slot on {where}")
            elif run.in_slot:
                stories.append(
                    f"running for {duration(self._context.now - run.started)} on {where}"
                )
            else:
                stories.append(f"finished on {where}, and storing its output again")
        if stories:
            return "; ".join(stories)
        inputs = queue.campaign.inputs(task)
        staged = sum(self._of.buffer.servable_at[file] for file in inputs)
        if staged == len(inputs) and queue.live and not queue.campaign.state_at[task]:
            return "its inputs are staged, and it waits for a slot"
        return (
            f"{staged} of its {count(len(inputs), 'input')} {'is' if staged == 1 else 'are'} staged"
        )

    def slow_count(self) -> Job | None:
        """Return the work of counting a large buffer, if that is due. It would stall a busy leader,
        so `status` goes by the last count until it is done.
        """
        files, self._counted_beside = len(self._of.buffer.by_file), True
        changed = abs(files - self._count.files) > max(files * RECOUNT_FRACTION, FILES_PER_COUNT_S)
        if not (changed or self._context.now >= self._count.until):
            return None
        if self._effort() <= FILES_PER_COUNT_S:
            self._count = replace(self._count, until=-np.inf)
            return None
        until = self._context.now + self._effort() // FILES_PER_COUNT_S
        self._count = replace(self._count, until=until, files=files)
        return self._recount()

    def _effort(self) -> int:
        """Say how long a count takes, as a number of files."""
        return len(self._of.buffer.by_file) + FILES_PER_CAMPAIGN * len(self._count.by_campaign)

    def count_buffer(self) -> _Count:
        """Bring the count up to date, if that is quick. Call this once before each answer."""
        slow = self._counted_beside and self._effort() > FILES_PER_COUNT_S
        if self._context.now >= self._count.until and not slow:
            job = self._recount()
            job.then(job.work())
        return self._count

    def _recount(self) -> Job:
        """The work reads states as they change, which blurs the count by a moment's commits."""
        readers, sizes = shallow(self._of.queues.readers), self._catalog.files.size
        live, by_file = self._of.queues.live.copy(), self._of.buffer.by_file
        counted, staged = self._of.buffer.counted, self._of.buffer.servable
        until = self._context.now + self._effort() // FILES_PER_COUNT_S
        few = np.sort(np.fromiter(by_file, np.int64)) if len(by_file) <= FILES_PER_COUNT_S else None

        def count() -> _Count:
            by_campaign, staged_by_campaign, claimed = {}, {}, [np.zeros(0, np.int32)]
            on_disk = _flagged(counted) if few is None else few
            found = readers.of(on_disk, MAX_READERS_SAMPLED) if readers else ()
            for campaign, file, tasks in found:
                if campaign in live:
                    file = file[live[campaign].campaign.state[tasks] <= LAST_CLAIMING]
                    file = file[np.diff(file, prepend=-1) != 0]
                    claimed.append(file[staged[file]])
                    by_campaign[campaign] = int(sizes[file].sum())
                    staged_by_campaign[campaign] = int(sizes[claimed[-1]].sum())
            files, campaigns = np.unique_counts(np.concatenate(claimed))
            shared_bytes = int(sizes[files[campaigns > 1]].sum())
            return _Count(until, by_campaign, staged_by_campaign, shared_bytes, len(on_disk))

        return Job(count, partial(setattr, self, "_count"))

    def _settling(self) -> bool:
        context = self._context
        if context.now > context.started_at + context.durations.worker_grace_s:
            return False
        unheard = any(
            node.away and not (node.presence.heard or node.given_up) for node in context.nodes
        )
        return unheard or self._of.awaits_workers

    def unstarted(self, queues: list[TaskQueue]) -> Counter[int]:
        """Count by campaign the tasks that a worker holds until one of its slots is free."""
        pools = self._of.workforce.pools.values()
        if sum(len(queue.runs) for queue in queues) < sum(len(pool.workers) for pool in pools):
            workers = list({runs[0].worker for queue in queues for runs in queue.runs.values()})
        else:
            workers = [worker for pool in pools for worker in pool.workers.values()]
        found = Counter[int]()
        for worker in workers:
            found.update(
                run.queue.id
                for run in islice(
                    reversed(worker.runs.values()), max(worker.load - worker.slots, 0)
                )
                if run.started == NOT_STARTED and run.queue.runs.get(run.task) == (run,)
            )
        return found

    def _rate(self, now_count: int, then_count: int) -> float:
        elapsed_s = self._context.now - self._marks[0].at
        return (now_count - then_count) / elapsed_s if elapsed_s > 0 else 0.0

    def buffer_bytes(self, queue: TaskQueue) -> int:
        return self._count.by_campaign.get(queue.id, 0) if queue.live else 0

    def tasks_per_s(self, queue: TaskQueue) -> float:
        if not (queue.live and queue.open_tasks) or (queue.stalled and not queue.runs):
            return 0.0
        seen = (mark.committed[queue.id] for mark in self._marks if queue.id in mark.committed)
        done, is_new = committed(queue), queue.campaign.facts.declared.at >= self._marks[0].at
        return self._rate(done, 0 if is_new else next(seen, done))

    def _on_disk(self, queue: TaskQueue) -> tuple[int, int]:
        staged_bytes = self._count.staged_by_campaign.get(queue.id, 0)
        return staged_bytes, self._count.by_campaign.get(queue.id, 0) - staged_bytes

    def forecast(self, look: Look, queue: TaskQueue, wait: Wait) -> End | str:
        """Return the campaign's end, or why that is not known. "" stands for its block."""
        block, has_work = wait.block, queue.live and (queue.open_tasks or queue.forming)
        is_odd = block.kind.limit not in (*s.ORDINARY_LIMITS, "campaign")
        if wait.stalled or wait.causes or block.needs_person or is_odd or not has_work:
            return ""
        if block.kind is kinds.SHARER_STANDS:
            return ""
        if self._settling():
            return "the leader is new, and has yet to hear from every node"
        return self.forecaster.end(look, queue)

    def _buffer(self, count: _Count) -> s.BufferStatus:
        buffer, now = self._of.buffer, self._context.now
        arriving_bytes = self._of.visits.pending_bytes
        oldest = buffer.by_file.oldest()
        deleting = (c for c in buffer.deleting.values() if c.store.node.up)
        since = [copy.since for copy in islice(deleting, 1)]
        since += [store.untidy_since for store in buffer.stores if store.untidy and store.node.up]
        return s.BufferStatus(
            cap_bytes=self._context.settings.cap_bytes,
            usable_bytes=buffer.room_bytes,
            staged_bytes=buffer.held_bytes - arriving_bytes,
            arriving_bytes=arriving_bytes,
            shared_bytes=min(count.shared_bytes, buffer.used_bytes - arriving_bytes),
            files=sum(store.count() for store in buffer.stores),
            oldest_claim_s=now - oldest.since if oldest else 0.0,
            oldest_claim_inherited=bool(oldest and oldest.id < first_id(self._context.epoch)),
            release_lag_s=now - min(since, default=now),
        )

    def _drives(self) -> list[tuple[float, Drive]]:
        return [pair for library in self._of.libraries for pair in _drives_of(library)]

    def _libraries(self, look: Look, left: Ints) -> list[s.LibraryStatus]:
        of, rows = self._of, []
        left = np.bincount(of.libraries.numbers[: len(left)], left, len(of.libraries))
        for visit in of.visits.unsettled():
            left[visit.library.number] += visit.pending_bytes
        for library in of.libraries:
            problem = outage(look, library)
            row = s.LibraryStatus(
                name=library.name,
                problem=problem.figures["problem"].removeprefix(f"in library {library.name}, ")
                if problem
                else "",
                drives=len(library.drives),
                drives_up=library.usable_drives * (library.peer is not None),
                drive_bytes_per_s=library.timing.drive_bytes_per_s if library.timing else 0.0,
                bytes_to_read=int(left[library.number]),
                read_bytes=library.read_bytes,
                read_files=library.read_files,
                mounts=library.mounts,
            )
            rows.append(row)
        return rows

    def _tape(self, look: Look, left: Ints) -> s.TapeStatus:
        visits, names, site = (
            self._of.visits,
            self._catalog.files.cartridge_names,
            self._catalog.site,
        )
        drives = []
        for library, (at, drive) in ((it, x) for it in visits.libraries for x in _drives_of(it)):
            visit = visits.open.get(drive.visit)
            files, read = (visit.read_files, visit.read_bytes) if visit else (0, 0)
            read, since = max(read, drive.bytes), at - drive.since_s
            elapsed_s = self._context.now - since
            drives.append(
                s.DriveStatus(
                    drive=drive.drive,
                    state="reading" if drive.state == "mounting" and files else drive.state,
                    cartridge=drive.cartridge and qualified(library.name, drive.cartridge),
                    library=library.name,
                    since=since,
                    files=max(files, drive.files),
                    bytes=read,
                    bytes_per_s=read / elapsed_s if drive.visit and elapsed_s > 0 else 0.0,
                )
            )
        closed = self._of.media.unreadable | site.held_cartridges
        return s.TapeStatus(
            connected=any(library.peer is not None for library in visits.libraries),
            libraries=self._libraries(look, left),
            services=tape_services(self._context),
            drives=drives,
            drive_limit=site.drive_limit,
            queue=[
                s.VisitStatus(
                    cartridge=names[visit.cartridge],
                    mounted=visit.mounted,
                    files=len(visit.pending),
                    bytes=visit.pending_bytes,
                    since=visit.since,
                )
                for visit in visits.open.values()
                if visit.cartridge >= 0
            ],
            drive_bytes_per_s=visits.timing.drive_bytes_per_s if visits.timing else 0.0,
            bytes_per_s=self._rate(visits.read_bytes, self._marks[0].read_bytes),
            bytes_to_read=int(left.sum()) + visits.pending_bytes,
            read_bytes=visits.read_bytes,
            read_files=visits.read_files,
            mounts=visits.mounts,
            held_cartridges={names[cartridge]: reason for cartridge, reason in closed.items()},
        )

    def _pool(self, pool: Pool, wanted: dict[str, int], live: list[TaskQueue]) -> s.PoolStatus:
        hosts = {worker.host for worker in pool.workers.values()}
        slots, busy, starved = _slots(pool), _busy(pool), self._starved(pool, live)
        return s.PoolStatus(
            name=pool.name,
            workers=sum(worker.peer is not None for worker in pool.workers.values()),
            slots=slots,
            busy=busy,
            starved=starved,
            idle=slots - busy - starved,
            wanted_slots=wanted.get(pool.name, 0),
            quarantined=sorted(host.name for host in hosts if host.barred),
            drained=sorted(h.name for h in hosts if h.name in self._catalog.site.drained_hosts),
        )

    def _starved(self, pool: Pool, live: list[TaskQueue]) -> int:
        """`live` has the campaigns that may use the pool."""

        def is_hungry(queue: TaskQueue) -> bool:
            if queue.stalled:
                return False
            return queue.open_tasks > len(queue.runs) and not queue.ready_tasks()

        free = [it for it in pool.workers.values() if it.usable and it.load < it.slots]
        hungry = list(islice(filter(is_hungry, live if free else ()), MAX_HUNGRY))
        return sum(
            worker.slots - worker.load
            for worker in free
            if any(worker.suits(queue, self._context.now) for queue in hungry)
        )

    def _node(self, node: LiveNode) -> s.NodeStatus:
        facts, held_bytes = node.facts, self._of.buffer.store(node.facts.id).held_bytes
        state: Literal["up", "away", "written_off", "draining", "drained", "destroyed"] = "up"
        if facts.standing != "good":
            state = facts.standing
        elif node.away:
            state = "away"
        elif facts.draining:
            state = "draining"  # only `ReplicaManager` can tell when it is drained
        return s.NodeStatus(
            name=facts.name,
            url=facts.url,
            rack=node.rack,
            state=state,
            share_bytes=facts.share_bytes,
            buffer_bytes=held_bytes,
            output_bytes=node.output_bytes,
            output_limit_bytes=node.output_limit_bytes,
            deletes_written_off_at=facts.deletes_written_off_at,
        )


def _drives_of(library: Library) -> list[tuple[float, Drive]]:
    """What a tape service said before it went is no longer known to be true."""
    known = library.drives.values() if library.peer is not None else ()
    return sorted(known, key=lambda pair: pair[1].drive)


def _slots(pool: Pool) -> int:
    return sum(w.slots for w in pool.workers.values() if w.peer is not None)


def _busy(pool: Pool) -> int:
    return sum(min(w.load, w.slots) for w in pool.workers.values() if w.peer is not None)


def _flagged(flags: Flags) -> Ints:
    """Return which are set. It copies each part first, since the loop may be writing to them."""
    found = [np.flatnonzero(flags[part].copy()) + part.start for part in parts(len(flags))]
    return np.concatenate(found)
