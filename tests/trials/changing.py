"""A trial whose campaigns are open, whose inventory is corrected, and which gains storage nodes."""

from dataclasses import replace
from functools import partial
from itertools import count
from random import Random

import pyarrow as pa

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.outbox import Answer
from carousel.core.status import site_status
from carousel.errors import CarouselError
from carousel.protocol.commands import ChangeCampaign, ChangeTasks, Outcome
from carousel.sim.storage import StorageNode
from tests.trials.checks import require
from tests.trials.leaders import Term
from tests.trials.sites import Declaration
from tests.trials.trial import Trial

PATTERNS = r.Patterns("files", ["*"], None, None, [])


class ChangingTrial(Trial):
    def __init__(self, seed, *arguments, **options) -> None:
        super().__init__(seed, *arguments, **options)
        self._rng, self._corrections = Random(f"changes {seed}"), count()
        self._command, self.owners.command = self.owners.command, self._command_on_known_tasks
        self.owners.submit = self._submit
        for _ in range(self._rng.choice([0, 1, 6])):
            self.clock.at(self._rng.uniform(0, self.site.span_s), self._correct)
        for _ in range(self._rng.choice([0, 0, 1, 3])):
            self.clock.at(self._rng.uniform(0, self.site.span_s), self._add_node)
        self._factors = self._rng.choice([[1, 1, 0.5], [1, 1, 0.5, 1.5]])
        self._tidy, self.owners.tidy = self.owners.tidy, self._tidy_and_cure

    def _add_node(self) -> None:
        """The cap stays, so every share is to shrink."""
        storage, name = self.nodes.storage, f"s{len(self.nodes.storage) + 1}"
        most_bytes = round(max(self.site.shares) * self._rng.uniform(0.3, 1.5))
        node = StorageNode(self.nodes.wire, self.checker, name, most_bytes, storage, True)
        storage[name] = self.checker.storage[name] = node
        self.site.shares.append(most_bytes)
        self._nemesis.obstructions.watch(node)
        self.checker.seen["nodes added"] += 1
        self.network.dial(node)

    def _tidy_and_cure(self, council) -> None:
        """Only files that were corrected may excuse an accepted campaign from finishing."""
        self._tidy(council)
        if council.leader is None or self.owners.waiting:
            return
        engine = council.leader.engine
        status = site_status(engine)
        for row in status.campaigns:  # outdated outputs stand at a destination only once accepted
            if row.outdated and (row.undelivered or row.delivered):
                self.checker.seen["acceptances"] += 1
                self._command(council, ChangeCampaign(campaign=row.name, verb="accept_outdated"))
        for alarm in status.alarm_details:
            if alarm.kind != "campaign_too_large" or len(alarm.commands) != 1:
                continue
            name, (_, verb, *words) = alarm.subject, alarm.commands[0].split()
            if verb not in ("abandon", "cancel"):
                continue
            books, campaign = self.checker.books, engine.context.catalog.campaign(name)
            declared = books.declarations.get(campaign.facts.waiting_blob)
            declared = declared or books.account(name).declared
            changed = any(f in books.file_floors for inputs in declared.inputs for f in inputs)
            require(changed, "accepted, and then too large", alarm.message)
            self.checker.check_refusal(declared, alarm.message, self.site.scenario.cap_bytes)
            self.checker.seen["cures"] += 1
            if verb == "cancel":
                self._command(council, ChangeCampaign(campaign=name, verb=verb))
            else:
                self._command(council, ChangeTasks(campaign=name, verb=verb), [int(words[1][1:])])

    def _command_on_known_tasks(self, council, command, tasks=None) -> None:
        """A coordinator finds no id for the name of a task that has yet to be let in."""
        if tasks is not None:
            account = self.checker.books.account(command.campaign)
            tasks = [task for task in tasks if account and task < len(account.states)]
        if tasks != []:
            self._command(council, command, tasks)

    def _part(self, declared: Declaration, tasks: int, first: int = 0) -> tuple[str, TaskBatch]:
        blob, table = f"{declared.spec.name}: {first} to {tasks}", declared.work.tasks[first:tasks]
        part = replace(declared, inputs=declared.inputs[:tasks])
        self.checker.books.declarations[blob] = part
        return blob, self.council.log.blobs.setdefault(blob, TaskBatch(table))

    def _submit(self, _, declared: Declaration) -> None:
        total = len(declared.inputs)
        first, *later = sorted({*self._rng.choices(range(1, total + 1), k=4), total})
        blob, tasks = self._part(declared, first)

        def submit(term: Term, request: int) -> None:
            self.owners._add_files(self.council, term, 1 + int(tasks.inputs.max()))
            term.engine.submit(
                self.clock.now, request, declared.spec, blob, tasks, patterns=PATTERNS
            )

        def answered(answer: Answer) -> None:
            if self.checker.books.account(declared.spec.name):
                self._go_on(declared, later, None)
            else:
                self.owners.refused.add(declared.spec.name)

        self.owners.ask(submit, answered)

    def _go_on(self, declared: Declaration, later: list[int], answer: Answer | None) -> None:
        if isinstance(answer, Outcome) and answer.changed:
            account = self.checker.books.account(declared.spec.name)
            # Promise 1 covers them from the answer on, if they had been let in by then.
            if "once" not in answer.message:
                added = account.reopened.items()
                account.reopened = {t: x for t, x in added if not isinstance(x, r.TasksAdded)}
        if not later or isinstance(answer, CarouselError):
            self.owners.command(
                self.council, ChangeCampaign(campaign=declared.spec.name, verb="close")
            )
            return
        ask = partial(self._extend, declared, later[0]), partial(self._go_on, declared, later[1:])
        pause_s = self._rng.choice([0, 0.02, 0.2]) * self.site.span_s
        self.clock.after(pause_s, partial(self.owners.ask, *ask))

    def _extend(self, declared: Declaration, total: int, term: Term, request: int) -> None:
        context = term.engine.context
        campaign = context.catalog.campaign(declared.spec.name)
        if campaign.listed >= total:
            context.ready.replies.append((request, Outcome(changed=False, message="")))
            return
        blob, tasks = self._part(declared, total, campaign.listed)
        self.owners._add_files(self.council, term, 1 + int(tasks.inputs.max()))
        term.engine.extend(self.clock.now, request, campaign, blob, tasks)

    def _correct(self) -> None:
        term = self.council.leader
        if not term or not (known := len(files := term.engine.context.catalog.files)):
            return
        ids = sorted(set(self._rng.choices(range(known), k=self._rng.choice([1, 5, 30]))))
        sizes = [max(int(files.size[file] * self._rng.choice(self._factors)), 1) for file in ids]
        for file, size in zip(ids, sizes, strict=True):  # the record may yet be lost
            self.site.sizes[file] = max(self.site.sizes[file], size)
        table = self.site.inventory.take(ids).drop_columns("size")
        for name, column in {"size": sizes, "id": ids, "retired": [False] * len(ids)}.items():
            table = table.append_column(name, pa.array(column))
        blob, batch = f"correction {next(self._corrections)}", FileBatch(table)
        self.council.log.blobs[blob], self.checker.books.corrected[blob] = batch, ids
        term.engine.add_files(self.clock.now, 0, None, None, (blob, batch))
        term.mark_dirty()
