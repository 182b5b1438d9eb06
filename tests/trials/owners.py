"""The people: they submit campaigns, give commands at random, and tidy up when all is healed."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import count
from random import Random
from typing import Literal

import numpy as np
import pyarrow as pa

from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog.bulk import FileBatch
from carousel.core.catalog.records import Declared, Phase, TaskState
from carousel.core.status import site_status
from carousel.errors import CarouselError
from carousel.protocol import commands as c
from carousel.sim.nodes import Nodes
from tests.trials.checks import Checker, require
from tests.trials.destinations import draw_change
from tests.trials.leaders import Answer, Council, Term, listed
from tests.trials.meanings import Meanings
from tests.trials.sites import FOR_GOOD, OWN, Declaration, RandomSite

MAX_NAMED_TASKS = 6
_TASK_VERBS: list[Literal["retry", "defer", "abandon"]] = ["retry", "retry", "defer", "abandon"]


@dataclass(slots=True)
class _Call:
    make: Callable[[Term, int], None]
    then: Callable[[Answer], None]
    epoch: int = 0  # of the leader that was last asked


class Owners:
    """A call that has no answer is made again at each new leader, as the client does."""

    def __init__(self, rng: Random, site: RandomSite, nodes: Nodes, checker: Checker) -> None:
        self.refused: set[str] = set()
        self.taken_out: set[str] = set()  # storage nodes that were ever drained or destroyed
        self._lowest_limit_bytes = site.scenario.cap_bytes
        self.cap_to_restore: int | None = None
        self._rng, self._site, self._nodes, self._checker = rng, site, nodes, checker
        self.meanings = Meanings(checker)
        self._calls: dict[int, _Call] = {}
        self._requests = count(1)
        self._repacks = count(1)

    @property
    def waiting(self) -> bool:
        return bool(self._calls)

    @property
    def shrunk(self) -> bool:
        """Whether the buffer was cut down at some time."""
        return bool(self.taken_out) or self._lowest_limit_bytes < self._site.scenario.cap_bytes

    def ask(self, make: Callable[[Term, int], None], then: Callable[[Answer], None]) -> None:
        self._calls[next(self._requests)] = _Call(make, then)

    def call_leader(self, council: Council) -> None:
        if term := council.leader:
            for request, call in list(self._calls.items()):
                if call.epoch != term.epoch:
                    call.epoch = term.epoch
                    call.make(term, request)
                    term.mark_dirty()

    def answered(self, request: int, answer: Answer) -> None:
        if request:
            require(request in self._calls, "answered twice", f"{answer}")
            self._calls.pop(request).then(answer)

    def submit(self, council: Council, declared: Declaration, first: bytes = b"") -> None:
        name, tasks = declared.spec.name, listed(declared.work.tasks)
        council.log.blobs[name] = tasks

        def make(term: Term, request: int) -> None:
            self._add_files(council, term, 1 + int(tasks.inputs.max()))
            record = Declared(council.clock.now, declared.spec, name, first=first)
            term.engine.submit_together(council.clock.now, request, [Candidate(record, tasks)])

        def then(answer: Answer) -> None:
            account = self._checker.books.account(name)
            require(account or isinstance(answer, CarouselError), "accepted but not durable", name)
            if account:
                self._checker.seen["queued for room"] += account.phase == Phase.QUEUED
            else:
                self.refused.add(name)
                self._checker.check_refusal(declared, str(answer), self._least_bytes())

        self._calls[next(self._requests)] = _Call(make, then)

    def _least_bytes(self) -> int:
        """The buffer has never been smaller."""
        gone_bytes = sum(self._nodes.storage[name].most_bytes for name in self.taken_out)
        return self._lowest_limit_bytes - gone_bytes

    def _add_files(self, council: Council, term: Term, wanted: int) -> None:
        """The inventory grows only as campaigns need it, so that it grows under running ones."""
        known = len(term.engine.context.catalog.files)
        if known < wanted:
            blob, batch = f"files {known}-{wanted}", FileBatch(self._site.inventory[known:wanted])
            council.log.blobs[blob] = batch
            term.engine.add_files(council.clock.now, 0, (blob, batch))

    def repack(self, council: Council) -> None:
        """Move one cartridge's files to a new one."""
        term = council.leader
        if term and len(files := term.engine.context.catalog.files):
            ids = np.flatnonzero(files.cartridge == self._rng.choice(files.cartridge.tolist()))
            label, table = f"R{next(self._repacks)}", self._site.inventory.take(ids)
            table = table.drop_columns("cartridge").append_column("id", pa.array(ids))
            batch = FileBatch(table.append_column("cartridge", pa.repeat(label, len(ids))))
            council.log.blobs[label] = batch
            term.engine.add_files(council.clock.now, 0, None, (label, batch))
            term.mark_dirty()

    def command(self, council: Council, command: c.Command, tasks: list[int] | None = None) -> None:
        asked_s, asked_at = council.clock.now, self.meanings.position
        ids = None if tasks is None else np.array(tasks, np.int32)

        def make(term: Term, request: int) -> None:
            term.engine.command(council.clock.now, request, command, ids)

        def then(answer: Answer) -> None:
            self._done(command, asked_s, answer)
            if not (isinstance(answer, CarouselError) or command.dry_run):
                self.meanings.answered(command, tasks, asked_at, answer.changed)

        self.ask(make, then)

    def _done(self, command: c.Command, asked_s: float, answer: Answer) -> None:
        """Once `retry` is answered, promise 1 covers the tasks that were open again by then."""
        if isinstance(answer, CarouselError) or command.dry_run:
            return
        if isinstance(command, c.ChangeTasks) and command.verb == "retry":
            account = self._checker.books.account(command.campaign)
            if account:
                account.reopened = {t: r for t, r in account.reopened.items() if r.at > asked_s}

    def cancel_one(self, council: Council) -> None:
        name = self._rng.choice(self._site.campaigns).spec.name
        self.command(council, c.ChangeCampaign(campaign=name, verb="cancel"))

    def redirect(self, council: Council) -> None:
        name = self._rng.choice(self._site.campaigns).spec.name
        self.command(council, c.Amend(campaign=name, destination=draw_change(self._rng, name)))
        self.collect(council)

    def collect(self, council: Council) -> None:
        for declared in self._site.campaigns:
            if declared.spec.destination and self._rng.random() < 0.7:
                unreplaced = self._rng.random() < 0.5
                self.command(council, c.Collect(campaign=declared.spec.name, unreplaced=unreplaced))

    def steer(self, council: Council) -> None:
        rng, declared = self._rng, self._rng.choice(self._site.campaigns)
        name, dry_run = declared.spec.name, rng.random() < 0.1
        if rng.random() < 0.4:
            verb = rng.choice(_TASK_VERBS)
            tasks = rng.choices(range(len(declared.inputs)), k=rng.randint(1, MAX_NAMED_TASKS))
            change = c.ChangeTasks(campaign=name, verb=verb, dry_run=dry_run)
            self.command(council, change, rng.choice([tasks, tasks, None]))
            return
        cartridge = rng.choice(self._site.inventory["cartridge"].to_pylist())
        choices: list[c.Command] = [
            c.ChangeCampaign(campaign=name, verb="pause"),
            c.ChangeCampaign(campaign=name, verb="suspend", dry_run=dry_run),
            c.ChangeCampaign(campaign=name, verb="resume"),
            c.ChangeCampaign(campaign=name, verb="resume"),
            c.Amend(campaign=name, priority=rng.randint(-2, 2)),
            c.Amend(campaign=name, command=[f"release-{rng.randint(1, 3)}"]),
            c.Limit(drives=rng.randint(0, 2)),
            c.Limit(buffer_bytes=round(self._site.scenario.cap_bytes * rng.uniform(0.3, 1))),
            c.Limit(lift=True),
            c.HoldCartridge(cartridge=cartridge, held=rng.random() < 0.6),
            c.DrainWorker(host=rng.choice(self._nodes.workers).host, drained=rng.random() < 0.6),
        ]
        command = rng.choice(choices)
        if isinstance(command, c.Limit) and command.buffer_bytes is not None:
            self.note_limit(command.buffer_bytes)
        self.command(council, command)

    def note_limit(self, buffer_bytes: int) -> None:
        self._lowest_limit_bytes = min(self._lowest_limit_bytes, buffer_bytes)

    def tidy(self, council: Council) -> None:
        """Undo every hold, abandon what fails for good once it is held, and retry the rest."""
        term = council.leader
        if term is None or self._calls:
            return
        catalog, order = term.engine.context.catalog, partial(self.command, council)
        site = catalog.site
        if site.drive_limit is not None or site.buffer_limit_bytes is not None:
            order(c.Limit(lift=True))
        if self.cap_to_restore and site.cap and site.cap.cap_bytes != self.cap_to_restore:
            order(c.SetCap(cap_bytes=self.cap_to_restore))
        for cartridge in site.held_cartridges:
            order(c.HoldCartridge(cartridge=catalog.files.cartridge_names[cartridge], held=False))
        for host in site.drained_hosts:
            order(c.DrainWorker(host=host, drained=False))
        for node in site.nodes:
            if node.draining:
                order(c.ChangeNode(node=node.name, verb="undrain"))
        for alarm in term.engine.outputs.deliveries.alarms():  # each names its cure
            if alarm.kind == "delivery_refused":
                cure = c.DestinationChange(path=OWN)
                order(c.Amend(campaign=alarm.subject, destination=cure))
        states = {view.name: view.state for view in site_status(term.engine).campaigns}
        for campaign, account in zip(catalog.campaigns, self._checker.books.accounts, strict=False):
            if account.over and campaign.ended:
                continue
            if campaign.facts.paused or account.phase == Phase.SUSPENDED:
                order(c.ChangeCampaign(campaign=campaign.name, verb="resume"))
            held = campaign.state == int(TaskState.HELD)
            if not campaign.reads_tape:  # tape must free the others by itself
                held |= campaign.state == int(TaskState.UNREADABLE)
            if states[campaign.name] == "held":  # its deferred tasks have had their later sweep
                held |= (campaign.state == int(TaskState.DEFERRED)) & ~campaign.follows()
            doomed = account.declared.work.fails[: len(held)] == FOR_GOOD
            if (tasks := np.flatnonzero(held & doomed)).size:
                order(c.ChangeTasks(campaign=campaign.name, verb="abandon"), tasks.tolist())
            if (tasks := np.flatnonzero(held & ~doomed)).size:
                order(c.ChangeTasks(campaign=campaign.name, verb="retry"), tasks.tolist())
