"""Brings tasks into their campaigns' queues as their inputs are staged, and takes them out."""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from itertools import repeat
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import Copy
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.files import parts_of
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, Ints, distinct
from carousel.core.portions import IN_ARRAYS
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.backlog import PARKED, RESTING
from carousel.core.tasks.queue_table import QueueTable
from carousel.core.tasks.readers import WIDE_READERS, Pair, Readers, Run
from carousel.locality import prefetch
from carousel.protocol.listing import among

HELD_STATES = (TaskState.HELD, TaskState.UNREADABLE)
# A file can make millions of tasks ready at once. They join the queue this many at a time, so
# that other campaigns get their turn.
BULK_CHUNK = 1_024
MAX_PREFETCHED = 96  # of the ready tasks of a queue
MAX_READY = 10**7  # a campaign with this many ready tasks gets no more reads, however small
CAMPAIGNS_PER_SPLIT = 700  # a portion of staged files is split once more for so many campaigns
SEARCH_PAIRS = 8  # what the shortest search costs
SCANNED_READERS = 4  # of each file in a portion, on average: with more, the portion is cut
FEW_HELD = 2**14  # tasks: more are weighed from the files on disk, if those are fewer


class _Search(NamedTuple):
    """Tasks that may have all their inputs."""

    queue: TaskQueue
    tasks: Ints


class _Scan(NamedTuple):
    """Staged files whose readers may have all their inputs."""

    portions: Iterator[Ints]
    campaigns: frozenset[int] | None  # None for all


class TaskQueues:
    def __init__(self, context: Context, buffer: Buffer) -> None:
        self._context, self._buffer = context, buffer
        self._files = context.catalog.files
        self.all = QueueTable(self._make)
        self.known = 0  # how many campaigns it has been told of
        self.on_tape: dict[int, TaskQueue] = {}  # those that may yet read a file
        self.live: dict[int, TaskQueue] = {}  # of those
        # Campaigns that are in the sweep whenever they are live.
        self.sweep_places: set[int] = set()
        self.swept: dict[int, TaskQueue] = {}  # the live ones with a place
        self.requests: dict[int, TaskQueue] = {}  # the live ones without
        self.booked: dict[int, TaskQueue] = {}  # the requests with several inputs a task
        # The live ones and the live steps, but for requests that have nothing staged or running.
        self.running: dict[int, TaskQueue] = {}
        # Of those, at least all with held tasks, a tripped breaker or an output that lacks room.
        self.troubled: dict[int, TaskQueue] = {}
        self.waiting: dict[int, TaskQueue] = {}  # those with tasks in `ready` or `again`
        self.readers: Readers | None = None
        self.churn_bytes = math.inf  # backlog gained or lost since the budgets last looked
        self._searches: deque[_Search] = deque()  # this and the next two are left for later steps
        self._scans: deque[_Scan] = deque()
        self._wide: deque[tuple[int, frozenset[int] | None]] = deque()  # as a scan, for one file
        self._allowance, self._files_left = context.allowance, buffer.portions.files
        self._unweighed: set[TaskQueue] = set()  # what their held tasks keep may have changed
        self._maybe_held: dict[TaskQueue, list[Ints]] = {}  # all that are held, while those are few
        self._awaiting: set[int] = set()
        self._arrivals = 0  # files, since the last step
        self._flood: list[int] = []  # those of them whose readers have yet to be looked at
        self._flood_until = -math.inf
        self.add_new()

    @property
    def searching(self) -> bool:
        return bool(self._searches or self._scans or self._wide or self._flood)

    def add_new(self) -> None:
        campaigns = self._context.catalog.campaigns
        for campaign in campaigns[self.known :] if self.known else self._context.catalog.unsealed():
            if campaign.reads_tape and _may_read(campaign):
                self.all[campaign.id] = self.on_tape[campaign.id] = self._make(campaign.id)
            elif campaign.step:
                self.all[campaign.id] = self._make(campaign.id)
        self.known = len(campaigns)

    def _make(self, number: int) -> TaskQueue:
        campaign = self._context.catalog.campaigns[number]
        queue = TaskQueue(campaign, self._context.settings.pools, self._buffer.portions.ready)
        if campaign.facts.failures and campaign.unfinished:
            deferred = campaign.flags & np.uint8(TaskFlag.WAS_DEFERRED)
            queue.suspect[np.flatnonzero(campaign.failures | deferred)] = True
        self.find_parties([queue])
        return queue

    def find_parties(self, queues: list[TaskQueue]) -> None:
        """Call this when the group or the owner of these may have changed."""
        for queue in queues:
            group, owner = self._context.catalog.party_of(queue.campaign)
            queue.parties = (group,), (group, owner)

    def advance(self) -> None:
        """Once a step, before dispatch."""
        self._allowance.begin_phase()
        self._scan_some()
        self._search()
        if self._flood and self.readers:
            self._take_flood(self.readers)
        self._allowance.begin_phase()
        self._take_wide([])
        if self._arrivals >= self._buffer.portions.flood:
            self._flood_until = self._context.now + self._context.durations.flood_s
        self._arrivals = 0
        self._files_left = self._portion()
        while self._unweighed:
            self.weigh_held(self._unweighed.pop())

    def index(self, runs: list[Run], counts: dict[int, int], distinct: dict[int, float]) -> None:
        """Take further tasks into the index of readers. See `Readers.add`."""
        self.readers = self.readers or Readers()
        self.readers.add(runs, counts)
        for campaign, fraction in distinct.items():
            self.all[campaign].distinct = fraction
        for campaign in counts:
            if campaign not in self.on_tape:
                self.readers.finished(campaign)

    def await_nodes(self, nodes: dict[int, list[int]]) -> None:
        """Set every queue's `awaited`: these have some, and the others none."""
        for campaign in self._awaiting | nodes.keys():
            self.all[campaign].awaited = nodes.get(campaign, [])
        self._awaiting = set(nodes)

    def share_slots(
        self, campaign: int, slot_weight: float, rank_weight: float, *, lasting: bool = False
    ) -> None:
        """Unless the weights are `lasting`, dispatch weighs a request again by its priority."""
        queue = self.all[campaign]
        queue.slot_weight, queue.rank_weight = slot_weight, rank_weight
        queue.is_weighed = lasting

    def start(self, queue: TaskQueue) -> None:
        queue.live, self.running[queue.id] = True, queue
        if queue.troubled:
            self.note_trouble(queue)
        if queue.campaign.reads_tape:
            self.weigh_later([queue])
            self.live[queue.id] = queue
            self._file(queue)
            self.let_sleep(queue)
        self.upset(queue)

    def enrol(self, queue: TaskQueue) -> None:
        self.sweep_places.add(queue.id)
        if queue.live:
            self.start(queue)

    def unenrol(self, queue: TaskQueue) -> None:
        """Free the place of a campaign that has no claims."""
        self.sweep_places.discard(queue.id)
        self._file(queue)

    def _file(self, queue: TaskQueue) -> None:
        for table in (self.swept, self.requests, self.booked):
            table.pop(queue.id, None)
        if queue.live:
            (self.swept if queue.id in self.sweep_places else self.requests)[queue.id] = queue
            if not (queue.single or queue.id in self.sweep_places):
                self.booked[queue.id] = queue

    def mark_dirty(self, queue: TaskQueue) -> None:
        """Have a request looked after again, since one of its tasks is under way."""
        if queue.live:
            self.running[queue.id] = queue

    def note_trouble(self, queue: TaskQueue) -> None:
        """Call this when a campaign may have become `troubled`."""
        if queue.live:
            self.running[queue.id] = self.troubled[queue.id] = queue

    def let_sleep(self, queue: TaskQueue) -> None:
        """Forget a trouble that is over. Stop looking after a request that only waits for tape."""
        if not queue.troubled:
            self.troubled.pop(queue.id, None)
        troubled = queue.troubled or queue.breaker.accused or queue.parked
        if queue.id in self.requests and not (queue.at_work or troubled):
            del self.running[queue.id]

    def retire(self, queue: TaskQueue) -> bool:
        """Drop a campaign that will never read a file again. Say whether it is such a one."""
        if queue.id not in self.on_tape or _may_read(queue.campaign):
            return False
        self.stop(queue)
        self.unenrol(queue)
        del self.on_tape[queue.id]
        if not queue.campaign.step:
            self.all.let_go(queue.id)
        if self.readers and queue.id in self.readers.indexed:
            self.readers.finished(queue.id)
        return True

    def bring_back(self, queue: TaskQueue) -> None:
        """A redo has given further tasks to a step that reads tape, which may have finished."""
        self.on_tape[queue.id] = queue

    def note_parent(self, queue: TaskQueue, *, is_sick: bool) -> None:
        queue.parent_is_sick = is_sick
        self.upset(queue)

    def with_files(self, queue: TaskQueue, tasks: Ints) -> Ints:
        """Return those of these tasks whose files from tape are all staged."""
        staged = self._buffer.servable[queue.campaign.tasks.inputs_of(tasks)]
        if len(staged) > len(tasks):
            staged = np.logical_and.reduceat(staged, _starts(queue, tasks))
        return np.asarray(tasks[staged])

    def stop(self, queue: TaskQueue) -> None:
        queue.live, queue.held_bytes = False, 0
        queue.empty()
        queue.forget_pulse()
        queue.missing.clear()
        queue.overdue.clear()
        self.live.pop(queue.id, None)
        self.running.pop(queue.id, None)
        self.troubled.pop(queue.id, None)
        self.waiting.pop(queue.id, None)
        self.upset(queue)
        self._file(queue)

    def staged(self, copies: list[Copy]) -> None:
        """Queue the tasks for which one of these was the last input."""
        readers = self.readers
        if readers is None:
            return
        self._arrivals += len(copies)
        if self._context.now < self._flood_until:
            self._flood += [copy.file for copy in copies]
            return
        servable = self._buffer.servable_at
        copies = [copy for copy in copies if servable[copy.file]]
        pairs, wide = readers.pairs([copy.file for copy in copies])
        self._arrived(pairs, [copy.size for copy in copies])
        self._take_wide(wide)

    def _take_flood(self, readers: Readers) -> None:
        files, self._flood = np.array(list(dict.fromkeys(self._flood)), np.int32), []
        files = files[self._buffer.servable[files]]
        wide = readers.counts(files) > WIDE_READERS
        for campaign, inputs, tasks in readers.of(files[~wide]):
            queue = self.all[campaign]
            plain = queue.live and queue.single and not (queue.held or queue.resting)
            if plain and 2 * len(tasks) >= self._buffer.portions.flood:
                self._list(queue, tasks)
            else:
                pairs = zip(range(len(tasks)), repeat(campaign), tasks.tolist())
                self._arrived(pairs, self._files.size[inputs].tolist())
        self._take_wide(files[wide].tolist())

    def _arrived(self, pairs: Iterable[Pair], sizes: list[int]) -> None:
        queues, now, gained_bytes = self.all, self._context.now, 0
        for place, campaign, task in pairs:
            queue = queues[campaign]
            taken = queue.place_at[task] or task in queue.runs
            if taken or not queue.live or queue.campaign.state_at[task]:
                queue.missing.pop(task, None)  # a count that skips a file would be too high
                if queue.held and queue.campaign.state_at[task] in HELD_STATES:
                    self._unweighed.add(queue)
                if task in queue.resting and queue.resting[task].for_input:
                    self.wake(queue, task)
                continue
            size = sizes[place] if queue.single else self._count_down(queue, task)
            if size is not None:
                if not queue.ready:
                    self.waiting[campaign] = self.running[campaign] = queue
                queue.push(now, task, size)
                gained_bytes += size
        self.churn_bytes += gained_bytes

    def found(self, files: Ints) -> None:
        """Do likewise for any number of files, which may take several steps."""
        if self.readers and len(files):
            for queue in self.live.values():
                queue.missing.clear()  # a count that skips a file would be too high
            most = self._portion()
            self._scans.append(_Scan(iter(np.split(files, range(most, len(files), most))), None))
            self._scan_some()

    def scan(self, queues: list[TaskQueue]) -> None:
        """Queue every task of these campaigns whose inputs are staged already. If those are very
        many, that takes several steps.
        """
        chosen = [queue for queue in queues if queue.live and queue.campaign.reads_tape]
        if not (self.readers and chosen):
            return
        for queue in chosen:
            queue.missing.clear()
        self.weigh_later(chosen)
        most = self._buffer.portions.files
        inputs = sum([len(queue.campaign.tasks.inputs) for queue in chosen])
        if inputs < most and (
            inputs < len(self._buffer.by_file) > most or self._are_requests(chosen)
        ):
            for queue in chosen:
                self._list(queue, np.arange(queue.campaign.tasks.count))
        else:
            campaigns = frozenset(queue.id for queue in chosen)
            self._scans.append(_Scan(self._buffer.by_file.staged_files(self._portion()), campaigns))
            self._scan_some()

    def _portion(self) -> int:
        """Return how many files a step scans. Each campaign among them costs like a thousand."""
        return -(-self._buffer.portions.files // (1 + len(self.live) // CAMPAIGNS_PER_SPLIT))

    def weigh_later(self, queues: Iterable[TaskQueue]) -> None:
        """What these campaigns' held tasks keep in the buffer may have changed."""
        self._unweighed.update(queue for queue in queues if queue.held)

    def _are_requests(self, queues: list[TaskQueue]) -> bool:
        return all(queue.id in self.requests for queue in queues)

    def _scan_some(self) -> None:
        """The scans take turns. A crowd may have started since the last step."""
        self._files_left = min(self._files_left, self._portion())
        while self._scans and self._files_left > 0 and self.readers:
            scan = self._scans.popleft()
            if (files := next(scan.portions, None)) is not None:
                self._scans.append(scan)
                self._files_left -= len(files)
                self._scan(self.readers, files[self._buffer.servable[files]], scan.campaigns)
        if self._scans:
            self._context.wake(self._context.now)

    def _scan(self, readers: Readers, files: Ints, campaigns: frozenset[int] | None) -> None:
        wide = (counts := readers.counts(files)) > WIDE_READERS
        most = SCANNED_READERS * self._buffer.portions.files
        end = int((counts * ~wide).cumsum().searchsorted(most)) + 1
        if end < len(files):
            self._scans.append(_Scan(iter([files[end:]]), campaigns))
            files, wide, self._files_left = files[:end], wide[:end], 0
        for campaign, _, tasks in readers.of(files[~wide]):
            queue = self.all[campaign]
            if queue.live and (campaigns is None or campaign in campaigns):
                if not queue.single:  # a task comes once for each input
                    tasks = tasks[np.sort(np.unique(tasks, return_index=True)[1])]
                if queue.held:
                    self._unweighed.add(queue)
                for task in tasks[queue.place[tasks] == RESTING].tolist() if queue.resting else ():
                    if campaigns is None and queue.resting[task].for_input:
                        self.wake(queue, task)
                self._list(queue, tasks)
        self._take_wide(files[wide].tolist(), campaigns)

    def _list(self, queue: TaskQueue, tasks: Ints) -> None:
        """Queue those of these distinct tasks that are open and have their inputs, at once."""
        if len(tasks := self._with_inputs(queue, tasks)):
            queue.push_all(self._context.now, tasks, sizes := self._sizes(queue, tasks))
            self._gained(queue, int(sizes.sum()))

    def _sizes(self, queue: TaskQueue, tasks: Ints) -> Ints:
        sizes = self._files.size.take(queue.campaign.tasks.inputs_of(tasks))
        return sizes if len(sizes) == len(tasks) else np.add.reduceat(sizes, _starts(queue, tasks))

    def offer(self, queue: TaskQueue, tasks: Ints) -> None:
        """Queue those of these distinct tasks that are open and have their inputs. If they are
        very many, that takes several steps.
        """
        self._searches.append(_Search(queue, tasks))
        self._search()

    def _search(self) -> None:
        """The searches take turns, so that a long one holds up no other."""
        while self._searches and not self._allowance.is_spent:
            search = self._searches.popleft()
            queue, batch = search.queue, search.queue.campaign.tasks
            if not (queue.live and len(search.tasks)):
                continue
            inputs = int(self._allowance.whole / IN_ARRAYS)
            count = max(inputs * batch.count // len(batch.inputs), 1)
            if len(rest := search.tasks[count:]):
                self._searches.append(search._replace(tasks=rest))
            if len(tasks := self._with_inputs(queue, search.tasks[:count])):
                queue.push_bulk(tasks)
                if queue.listed < BULK_CHUNK:
                    self.refill(queue)
        if self._searches:
            self._context.wake(self._context.now)

    def _with_inputs(self, queue: TaskQueue, tasks: Ints) -> Ints:
        """Those that wait for nothing else. One input of each rules out most."""
        batch, servable = queue.campaign.tasks, self._buffer.servable
        self._allowance.spend(SEARCH_PAIRS + IN_ARRAYS * len(tasks))
        tasks = tasks[(queue.campaign.state.take(tasks) | queue.place.take(tasks)) == 0]
        tasks = tasks[servable.take(batch.inputs.take(batch.offsets.take(tasks)))]
        if len(batch.inputs) > batch.count:
            tasks = tasks[servable[batch.inputs[batch.offsets[tasks + 1] - 1]]]
            if len(tasks):
                self._allowance.spend(IN_ARRAYS * len(inputs := batch.inputs_of(tasks)))
                tasks = tasks[np.logical_and.reduceat(servable[inputs], _starts(queue, tasks))]
        if len(tasks):
            self._allowance.spend(IN_ARRAYS * len(queue.runs))
            tasks = tasks[~_are_running(queue, tasks)]
        return np.asarray(tasks)

    def refill(self, queue: TaskQueue) -> None:
        queue.unbulk(self._context.now, sizes := self._sizes(queue, queue.bulk[0][:BULK_CHUNK]))
        self._gained(queue, int(sizes.sum()))

    def requeue(self, queue: TaskQueue, task: int, *avoid: str, first: bool = True) -> None:
        """Give an open task another attempt. By default it goes ahead: it has waited longest.

        It keeps off as many of the first hosts to `avoid` as leaves it another.
        """
        if not queue.live or queue.campaign.state_at[task] or queue.place_at[task]:
            return
        size = self.input_bytes(queue, task)
        if first:
            queue.push_retry(task, size, *avoid[: max(queue.hosts - 1, 0)])
        else:
            queue.push(self._context.now, task, size)
        self._gained(queue, size)

    def take(self, queue: TaskQueue, most: int) -> list[tuple[float, int, int]]:
        if queue.prefetched <= 0 and queue.taken + most >= prefetch.LEAST_BATCH:
            self._prefetch_ready(queue, min(2 * queue.taken + most, MAX_PREFETCHED))
        before_bytes, taken = queue.ready_bytes, queue.take(most)
        self.churn_bytes += before_bytes - queue.ready_bytes
        return taken

    def rest(
        self, queue: TaskQueue, task: int, until: float = math.inf, *, for_input: bool = False
    ) -> bool:
        """Keep a task out of the queues until `wake`. False if it needs no further attempt."""
        taken = queue.place_at[task] or task in queue.runs
        if taken or not queue.live or queue.campaign.state_at[task]:
            return False
        queue.rest(task, size := self.input_bytes(queue, task), until, for_input=for_input)
        self.churn_bytes += size
        self.mark_dirty(queue)
        return True

    def wake(self, queue: TaskQueue, task: int, *avoid: str) -> None:
        queue.end_rest(task)
        self.requeue(queue, task, *avoid)

    def states_changed(self, queue: TaskQueue, tasks: Ints, state: TaskState) -> None:
        if state in HELD_STATES and queue in self._maybe_held:
            self._maybe_held[queue].append(tasks)
        self.recount_held(queue)

    def recount_held(self, queue: TaskQueue) -> None:
        queue.held = queue.count_held()
        self.note_trouble(queue)
        self._unweighed.add(queue)

    def reopen(self, queue: TaskQueue, tasks: Ints, *, suspect: Flags | bool = True) -> None:
        queue.missing.clear()
        queue.suspect[tasks] |= suspect
        if queue.campaign.reads_tape:  # or else its `StepTaskQueue` queues them
            self.offer(queue, tasks)

    def close(self, queue: TaskQueue, tasks: Ints) -> None:
        """These are no longer open."""
        for task in tasks[queue.place[tasks] == PARKED].tolist():
            queue.unpark(task)
        if queue.place[tasks].any():
            queue.drop_closed(queue.campaign.state)
            self.settle(queue)
            self.upset(queue)

    def unlist(self, queue: TaskQueue, tasks: Ints) -> None:
        """These tasks lose an input. Those that are ready wait for tape again."""
        queue.missing.clear()
        if queue.place[tasks].any():
            leaving = np.zeros(len(queue.place), np.uint8)
            leaving[tasks] = 1
            queue.drop_closed(leaving)
            self.settle(queue)
            self.upset(queue)

    def upset(self, queue: TaskQueue | None = None) -> None:
        """What the campaigns pin, or whether they can run, has changed by an unknown amount. The
        sweep's budgets need not hear of it if that is only one request.
        """
        if queue is None or queue.id not in self.requests:
            self.churn_bytes = math.inf

    def reset_churn(self) -> None:
        self.churn_bytes = 0

    def settle(self, queue: TaskQueue) -> None:
        """Call after taking tasks from a queue."""
        if queue.bulk and queue.listed < BULK_CHUNK:
            self.refill(queue)
        if not queue.ready and not queue.again:
            self.waiting.pop(queue.id, None)

    def input_bytes(self, queue: TaskQueue, task: int) -> int:
        if (step := queue.campaign.step) and not step.raw:
            return int(step.size.values[step.key.values[task]])
        size = self._files.size.data
        return sum([size[file] for file in queue.campaign.inputs(task)])

    def weigh_held(self, queue: TaskQueue) -> None:
        inputs = self._held_inputs(queue)
        staged = distinct(inputs[self._buffer.servable[inputs]])
        held_bytes = int(self._files.size[staged].sum())
        if held_bytes != queue.held_bytes:
            queue.held_bytes, self.churn_bytes = held_bytes, math.inf

    def _held_inputs(self, queue: TaskQueue) -> Ints:
        """With repeats, and at least those that are on disk."""
        state, nothing = queue.campaign.state, np.zeros(0, np.int32)
        parts = self._maybe_held.pop(queue, None)
        if not (queue.live and queue.held and self.readers and queue.campaign.reads_tape):
            return nothing
        if queue.held <= max(FEW_HELD, len(self._buffer.by_file)):
            tasks = np.concatenate(parts) if parts else np.flatnonzero(_is_held(state))
            self._maybe_held[queue] = [held := distinct(tasks[_is_held(state[tasks])])]
            return queue.campaign.tasks.inputs_of(held)
        for campaign, files, tasks in self.readers.of(self._buffer.files(), WIDE_READERS):
            if campaign == queue.id:
                return files[_is_held(state[tasks])]
        return nothing

    def wanted(self, file: int) -> bool:
        """Whether an open task reads a claimed file. Held tasks stage nothing more."""
        if self.readers is None:
            return False
        pairs, wide = self.readers.pairs([file])
        pairs, many = self.readers.crowd(file) if wide else (pairs, [])
        live = self.live
        return any(c in live and not live[c].campaign.state_at[t] for _, c, t in pairs) or any(
            (live[campaign].campaign.state[part] == TaskState.OPEN).any()
            for campaign, tasks in many
            if campaign in live
            for part in parts_of(tasks.astype(np.int32, copy=False))
        )

    def open_readers(self, files: Ints) -> list[tuple[TaskQueue, Ints]]:
        found = []
        for campaign, _, tasks in self.readers.of(files) if self.readers else ():
            queue = self.all[campaign]
            tasks = tasks[queue.campaign.state[tasks] == TaskState.OPEN]
            if queue.live and len(tasks):
                found.append((queue, distinct(tasks)))
        return found

    def _prefetch_ready(self, queue: TaskQueue, count: int) -> None:
        """All that dispatch needs of the next tasks."""
        tasks, files = queue.prefetch_ready(count), self._files
        prefetch.rows(tasks, queue.place_at, queue.suspect_at)
        inputs = queue.campaign.prefetch(tasks)
        prefetch.rows(inputs, files.claims_at, files.floor, self._buffer.servable_at)
        self._buffer.index.prefetch(inputs)
        prefetch.entries(queue.runs, tasks)

    def _gained(self, queue: TaskQueue, size: int) -> None:
        self.churn_bytes += size
        self.waiting[queue.id] = self.running[queue.id] = queue

    def _take_wide(self, files: list[int], campaigns: frozenset[int] | None = None) -> None:
        """Queue the readers of these wide files, after those of the files that wait already."""
        self._wide += zip(files, repeat(campaigns))
        while self._wide and self.readers and not self._allowance.is_spent:
            file, campaigns = self._wide.popleft()
            few, many = self.readers.crowd(file)
            self._allowance.spend(len(few) + SEARCH_PAIRS)
            if not self._buffer.servable_at[file]:
                continue
            if campaigns is not None:  # the file is not new, so it ends no rest
                few = [it for it in few if it[1] in campaigns]
                few = [it for it in few if not self.all[it[1]].place_at[it[2]]]
            self._arrived(few, [self._files.size.item(file)])
            for campaign, tasks in many:
                if campaigns is None:
                    self._note_new_copy(self.all[campaign], file)
                if campaigns is None or campaign in campaigns:
                    self.offer(self.all[campaign], tasks)
        if self._wide:
            self._context.wake(self._context.now)

    def _note_new_copy(self, queue: TaskQueue, file: int) -> None:
        queue.missing.clear()
        if queue.held:
            self._unweighed.add(queue)
        for task, rest in list(queue.resting.items()):
            if rest.for_input and file in queue.campaign.inputs(task):
                self.wake(queue, task)

    def _count_down(self, queue: TaskQueue, task: int) -> int | None:
        """The task's input bytes, if all its inputs are staged."""
        left = queue.missing.pop(task, 1) - 1
        if not left:
            servable = self._buffer.servable_at
            left = len([file for file in queue.campaign.inputs(task) if not servable[file]])
            if not left:
                return self.input_bytes(queue, task)
        queue.missing[task] = left
        return None


def by_pool(queues: Iterable[TaskQueue]) -> defaultdict[str, list[TaskQueue]]:
    """Each download has a pool of its own, so no pool may pass over all campaigns."""
    found = defaultdict[str, list[TaskQueue]](list)
    for queue in queues:
        for name in queue.pools:
            found[name].append(queue)
    return found


def _may_read(campaign: Campaign) -> bool:
    facts = campaign.facts
    unread = any(facts.counts[: TaskState.COMMITTED]) or facts.growing or campaign.waiting
    return facts.phase != Phase.CANCELLED and bool(unread)


def _are_running(queue: TaskQueue, tasks: Ints) -> Flags:
    if 4 * len(tasks) > len(queue.runs):
        return among(tasks, queue.runs)
    prefetch.entries(queue.runs, listed := tasks.tolist())
    return np.fromiter(map(queue.runs.__contains__, listed), np.bool_, len(listed))


def _is_held(states: NDArray[np.uint8]) -> Flags:
    return np.asarray((states == int(TaskState.HELD)) | (states == int(TaskState.UNREADABLE)))


def _starts(queue: TaskQueue, tasks: Ints) -> Ints:
    offsets = queue.campaign.tasks.offsets
    counts = offsets[tasks + 1] - offsets[tasks]
    starts: Ints = np.cumsum(counts) - counts
    return starts
