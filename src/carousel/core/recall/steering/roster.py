"""Keeps a `Need`, and an index of its tasks, for each live campaign that has tasks to read for."""

from collections import Counter
from collections.abc import Iterable
from functools import partial

from carousel.core.context import Context
from carousel.core.plan.demand import Ints
from carousel.core.recall.media import Media
from carousel.core.recall.steering.balance import Balance
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.index import Index, make_index
from carousel.core.recall.steering.needs import Account, Need
from carousel.core.recall.steering.room import Room, request_bytes
from carousel.core.recall.steering.routes import Routes
from carousel.core.recall.steering.shares import Shares
from carousel.core.recall.steering.turns import Turns
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues

INPUTS_PER_STEP = 2**16  # that are indexed on the loop. Longer lists are indexed beside it
LIST_INPUTS = 512  # what a list costs beside its inputs


class Roster:
    def __init__(
        self,
        context: Context,
        parts: tuple[TaskQueues, Media],
        rules: tuple[Books, Room, Turns, Routes, Shares, Balance],
    ) -> None:
        self._context, self._files = context, context.catalog.files
        (self._queues, self._media), self._books = parts, rules[0]
        self._room, self._turns, self._routes, self._shares, self._balance = rules[1:]
        self._changed: dict[TaskQueue, None] = {}
        self._unindexed: dict[Need, None] = {}
        self._indexing: set[Need] = set()  # beside the loop

    @property
    def busy(self) -> bool:
        return bool(self._changed or self._unindexed or self._indexing or self._books.counting)

    def changed(self, queue: TaskQueue) -> None:
        """The campaign's phase, settings or owner, or its tasks' states, are not as they were."""
        if queue.id in self._books.needs or (queue.live and queue.campaign.reads_tape):
            self._changed[queue] = None

    def reopened(self, queue: TaskQueue, tasks: Ints) -> None:
        if not (need := self._books.needs.get(queue.id)):
            return
        if need.linked or not need.index or need in self._indexing:
            self._unindexed[need] = None
        else:
            self._books.add_stops_for(need, queue.campaign.tasks.inputs_of(tasks))

    def reindex(self, needs: Iterable[Need]) -> None:
        self._unindexed |= dict.fromkeys(needs)

    def stopped(self, queue: TaskQueue) -> None:
        if need := self._books.needs.get(queue.id):
            self._room.credit(need)
            self._books.remove(need)
            self._turns.remove(need)
            self._turns.levels -= Counter([need.priority])
            need.party.campaigns -= 1
            self._room.lanes.forget(need)
            self._unindexed.pop(need, None)
            self._classify(need, is_request=True)

    def advance(self) -> None:
        self._books.count_on()
        changed, self._changed = self._changed, {}
        for queue in changed:
            if not (queue.live and (queue.open_tasks or queue.held)):
                self.stopped(queue)
            elif queue.id in self._queues.live:
                self._update(self._books.needs.get(queue.id) or self._add(queue))
        inputs, balance = 0, self._balance
        balance.advance()
        due = [need for need in self._unindexed if need not in self._indexing]
        if len(due) * LIST_INPUTS > INPUTS_PER_STEP:  # a new leader's crowd takes many steps
            due.sort(key=lambda need: (need.is_request, -need.priority))
        for need in due:
            if balance.busy and not need.is_request:
                continue
            if inputs > INPUTS_PER_STEP:
                self._context.wake(self._context.now)
                break
            del self._unindexed[need]
            if balance.applies and need.is_request:
                balance.choose_for(need)
            inputs += self._index(need)

    def _add(self, queue: TaskQueue) -> Need:
        spans = queue.campaign.facts.spans
        since = spans[-1][0] if spans and queue.campaign.facts.settled else self._context.now
        need = Need(queue, self._shares.party_of(queue), since, is_request=True)
        need.priority, self._books.needs[queue.id] = queue.campaign.facts.priority, need
        need.party.campaigns += 1
        if queue.campaign.step:
            self._books.steps[need] = None
        self._turns.levels[need.priority] += 1
        return need

    def _update(self, need: Need) -> None:
        queue, facts, room = need.queue, need.queue.campaign.facts, self._room
        if facts.priority != need.priority:
            self._turns.levels += Counter({facts.priority: 1, need.priority: -1})
            need.priority = facts.priority
        if (party := self._shares.party_of(queue)) is not need.party:
            # The room's survey counts these anew, but only for parties with a busy campaign.
            former, need.account.backlog_bytes = need.party, 0
            former.open_bytes = former.idle_bytes = former.stalled_bytes = 0
            former.campaigns -= 1
            former.need_s -= need.load_s
            need.party, need.load_s = party, 0
            party.campaigns += 1
        most_bytes = request_bytes(self._context, facts.priority)
        self._classify(need, facts.input_bytes * queue.distinct < most_bytes)
        if need.is_request and not need.index:
            room.note_request()
        if not queue.single:
            self._books.unsure.append(need)
        if not need.index or need.index.count != queue.campaign.tasks.count:
            self._unindexed[need], need.declared = None, None
            if not need.is_request:
                self._balance.review()
        else:
            room.lanes.note(need)
            self._turns.wake(need)

    def _classify(self, need: Need, is_request: bool) -> None:
        room = self._room
        if is_request != need.is_request:
            need.is_request, need.account, room.epoch = is_request, Account(), room.epoch + 1
            need.counted_bytes = 0
            if not is_request:
                room.productions[need] = None
        if is_request and need.is_live:
            need.account = room.account_of(need)
        if is_request:
            room.productions.pop(need, None)

    def _index(self, need: Need) -> int:
        """Return the cost on the loop, in inputs."""
        campaign, size = need.queue.campaign, self._files.size
        tasks, state = campaign.tasks.head(campaign.tasks.count), campaign.state
        usual_bytes = self._files.total_bytes / len(self._files.cartridge_names)
        if len(tasks.inputs) <= INPUTS_PER_STEP:
            self._indexed(
                need, make_index(tasks, state == 0, size, self._media.cartridges, usual_bytes)
            )
            return len(tasks.inputs) + LIST_INPUTS
        media = self._media.frozen()
        self._indexing.add(need)
        # A task that is opened again meanwhile has the campaign indexed once more.
        self._context.run(
            lambda: make_index(tasks, state == 0, size, media.cartridges, usual_bytes),
            partial(self._indexed, need),
        )
        return 0

    def _indexed(self, need: Need, index: Index) -> None:
        self._indexing.discard(need)
        self._context.wake(self._context.now)
        if not need.is_live:
            return
        books, is_first = self._books, need.index is None
        if not need.queue.single:
            self.recount(need)
        books.drop_stops(need)
        need.index = index
        need.stops = dict.fromkeys(it for it, size in index.leads.bytes.items() if size)
        for cartridge in need.stops:
            books.callers[cartridge][need] = None
            books.news[cartridge] += 1
        self._routes.lay(need)
        self._room.lanes.note(need)
        if is_first:
            need.declared = None
            self._room.epoch += not need.is_request
        self._turns.enqueue(need)

    def recount(self, need: Need) -> None:
        self._books.recount(need)
        need.order = self._room.line.order_of(need)
        self._room.forget_head()
