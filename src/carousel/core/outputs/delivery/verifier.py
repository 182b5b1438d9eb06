"""Looks for a campaign's delivered files, before anything is removed on the strength of them.

That may be weeks after their delivery: once a step has read an output, by a delete, or when a
`collect` ends its hold. The catalog cannot know what has become of the files since, so each such
removal first has a node check their bytes. See journal/seen-before-removal.md.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain, compress, islice
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context, Heard, Sighting
from carousel.core.interface import Commit, Lookup
from carousel.core.outputs.delivery import delivery_items
from carousel.core.outputs.delivery.manifest_writer import ManifestWriter
from carousel.core.outputs.delivery.order_runner import Listeners, OrderRunner
from carousel.core.outputs.replicas.needs import Tasks
from carousel.protocol.commands import Destination
from carousel.protocol.delivery import LOOKS_AT_ONCE, DeliveryItem, FindOutputs, OrderDone, Target
from carousel.protocol.worker import OutputPart, Tree

LOOK_OUTPUTS = 2_000  # ask for no more in one look
ORDER_OUTPUTS, ORDER_FILES = 500, 2_000  # the most in one order
ROUND_S = 30  # a slower look at one place tells what it has seen, while that is still so
STRICT_ORDERS = 3  # once so many have failed, each at the next node, one file may be to blame


class _Look(NamedTuple):
    tasks: Tasks
    then: Heard
    anywhere: bool


class DeliveryVerifier:
    """It takes the looks that wait together, as one round, with one order at a time."""

    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        campaign: Campaign,
        writer: ManifestWriter,
        mark_dirty: Callable[["DeliveryVerifier"], None],
    ) -> None:
        self._context = context
        self._campaign, self._writer, self._mark_dirty = campaign, writer, partial(mark_dirty, self)
        self._present = campaign.destinations[-1]
        self.runner = OrderRunner(context, listeners, self._mark_dirty, campaign.id, self._failed)
        self._waiting: deque[_Look] = deque()
        self._round: list[_Look] = []
        self._places: list[Destination] = []  # that it has yet to finish with, from the last
        self._unseen: set[int] = set()  # its tasks
        self._untried: list[int] = []  # of those, at the place that it has come to; ascending
        self._shown = Counter[int]()  # by task: how many of its first files were seen there
        self._put_off: list[int] = []  # the tasks for which the round has had no time
        self._recalling: list[int] = []  # those whose files the site has yet to bring to its disk
        self._began_at = context.now
        self._reading = False  # the ledger, or resting since that failed, or for a recall
        self._trouble = self._last_trouble = ""  # of this round, and of the one before

    @property
    def idle(self) -> bool:
        return self.runner.free and not (self._waiting or self._round or self._reading)

    @property
    def outage(self) -> str:
        """Give the cause of the last failure, while copies on the nodes wait for another look."""
        waits = any(not look.anywhere for look in chain(self._round, self._waiting))
        return self._last_trouble * waits

    def look(self, tasks: Tasks, then: Heard, anywhere: bool) -> None:
        self._waiting.append(_Look(tasks, then, anywhere))
        self._mark_dirty()

    def close(self) -> None:
        looks, self._round, self._waiting = [*self._round, *self._waiting], [], deque()
        for tasks, then, _ in looks:
            then(Sighting(np.zeros(len(tasks), np.bool_), "its destination has just changed"))

    def advance(self) -> None:
        if self._round and not self._untried:
            self._leave_place()
        if self._reading or not self.runner.free:
            return
        if self._waiting and not self._round:
            self._begin()
        if self._round:
            self._reading, tasks = True, np.array(self._untried[:ORDER_OUTPUTS])
            self._context.ready.lookups.append(
                Lookup(self._campaign.id, tasks, self._read, ORDER_FILES)
            )

    def _begin(self) -> None:
        waiting, anywhere = self._waiting, self._waiting[0].anywhere
        self._unseen, self._put_off, self._trouble = set(), [], ""
        self._began_at = self._context.now
        while waiting and waiting[0].anywhere == anywhere and len(self._unseen) < LOOK_OUTPUTS:
            self._round.append(look := waiting.popleft())
            self._unseen.update(look.tasks.tolist())
        places = self._campaign.destinations if anywhere else [self._present]
        ways = {(it.url, it.path, it.routes): it for it in places}.values()
        self._places = sorted(ways, key=self._present.__eq__)
        self._untried = sorted(self._unseen)

    def _leave_place(self) -> None:
        self._places.pop()
        self._shown.clear()
        if self._places and self._unseen:
            self._untried = sorted(self._unseen)
            return
        looks, self._round, unseen = self._round, [], np.array(list(self._unseen))
        self._last_trouble = self._trouble * bool(self._unseen)
        if self._recalling:
            self._put_off, self._recalling = self._put_off + self._recalling, []
            self._rest()
        for tasks, then, _ in looks:
            seen = ~np.isin(tasks, unseen)
            then(Sighting(seen, "" if seen.all() else self._trouble, np.isin(tasks, self._put_off)))

    def _read(self, commits: list[Commit] | str) -> None:
        if isinstance(commits, str):
            self._trouble, self._untried = commits, []
            self._rest()
            self._mark_dirty()
            return
        self._rested()
        if self._round:
            self._order(commits)

    def _rest(self) -> None:
        context, self._reading = self._context, True
        context.timers.set(context.now + context.durations.delivery_outage.last_s, self._rested)

    def _rested(self) -> None:
        self._reading = False
        self._mark_dirty()

    def _order(self, commits: list[Commit]) -> None:
        catalog, there = self._context.catalog, self._places[-1]
        sought = delivery_items.as_delivered(catalog, self._campaign, commits, there.path)
        files = list(islice(self._file_by_file(sought), ORDER_FILES))
        copies = list(self._copies(commits, files)) if there.tape_urls else []
        sizes = sorted(file.size for it in files for file in it.files)
        self.runner.send(
            lambda token: FindOutputs(token, there.url, self._mark, files, *self._how, copies),
            partial(self._answered, commits, [it.key.task for it in files]),
            read_bytes=sum(sizes[-LOOKS_AT_ONCE:]),
        )

    def _copies(self, commits: list[Commit], files: list[DeliveryItem]) -> Iterator[OutputPart]:
        """Say where the nodes have these files."""
        wanted = {(it.key.attempt, file.sha256) for it in files for file in it.files}
        for commit in commits:
            nodes = delivery_items.holders(self._context.catalog, self._campaign, commit.task)
            key, offset = (commit.campaign, commit.task, commit.attempt), 0
            for file in commit.files:
                if (commit.attempt, file.sha256) in wanted:
                    yield OutputPart(*key, offset, file.sha256, nodes, commit.sha256)
                offset += file.size

    @property
    def _mark(self) -> str:
        return self._writer.mark * (self._places[-1] == self._present)

    @property
    def _how(self) -> tuple[bool, list[Target], list[str], bool]:
        """Return the last fields of an order for the place that the round has come to."""
        there, mounts = self._places[-1], self._context.catalog.site.mounts
        past_errors = self.runner.failures >= STRICT_ORDERS
        return there.until == "on_tape", self._writer.routes(there), mounts, past_errors

    def _file_by_file(self, sought: list[DeliveryItem]) -> Iterator[DeliveryItem]:
        """Give an item for each file that is left. A node answers for as many as it has time for,
        so no output is too large for an order's time limit.
        """
        for delivery_item in sought:
            for at in range(self._shown[delivery_item.key.task], len(delivery_item.files) or 1):
                yield replace(delivery_item, files=delivery_item.files[at : at + 1], tree=Tree())

    def _answered(self, commits: list[Commit], tasks: list[int], answer: OrderDone) -> None:
        self._shown.update(compress(tasks, answer.found))
        whole = {it.task for it in commits if self._shown[it.task] == (len(it.files) or 1)}
        tried = whole.union(compress(tasks, (not found for found in answer.found)))
        self._unseen -= whole
        self._recalling += [it.task for it in commits if it.attempt in answer.recalling]
        self._untried = sorted(set(self._untried) - tried)
        late = self._context.now > self._began_at + ROUND_S
        if late and tried and not any(look.anywhere for look in self._round):
            self._put_off, self._untried = self._untried, []

    def _failed(self, replaced: str) -> None:
        """Only the present place is waited for, if it has got anything: others may be given up."""
        campaign, writer = self._campaign, self._writer
        if not self._round:
            return
        if not (outage := self.runner.outage):
            self._trouble = "no storage node answers"
        elif self._places[-1] == self._present:
            if replaced:  # once the manifest writer has taken that up, this verifier is closed
                writer.get_ready(campaign)
                writer.learn_mark(replaced)
            if len(self._places) == 1 or not campaign.facts.destination_untried:
                self._trouble = outage
        self._untried = []
        self._mark_dirty()
