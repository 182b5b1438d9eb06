"""Owners who find a release bad: they amend, redo, steer their redos, and delete outputs."""

from functools import partial
from itertools import count
from random import Random

import numpy as np
from msgspec.structs import replace

from carousel.core.campaigns.redo import Part
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import TaskState
from carousel.core.outbox import Answer
from carousel.core.outputs import deletion
from carousel.errors import CarouselError
from carousel.protocol import commands as c
from carousel.sim.nodes import Nodes
from carousel.sim.scenario import Work
from carousel.sim.workers import Script
from tests.trials.books import Account
from tests.trials.checks import require
from tests.trials.leaders import Council, Term, listed
from tests.trials.meanings import Meanings, origin, root_of
from tests.trials.owners import Owners
from tests.trials.sites import Declaration

SECOND_THOUGHTS = 0.2


class Releases:
    """It plays the coordinator's part in `redo` and in a delete, with none of its locks."""

    def __init__(self, rng: Random, nodes: Nodes, council: Council, owners: Owners) -> None:
        self._rng, self._nodes, self._council, self._owners = rng, nodes, council, owners
        self._books, self._seen = council.checker.books, council.checker.seen
        self._meanings: Meanings = owners.meanings
        self._names = count(1)

    def act(self) -> None:
        rng, order = self._rng, partial(self._owners.command, self._council)
        if not self._books.accounts:
            return
        account = rng.choice([self._books.accounts[0], *self._books.accounts[-3:]])
        name, root = account.declared.spec.name, root_of(account)
        command = [f"release-{rng.randint(1, 4)}"]
        outputs = [output for output in self._meanings.outputs[root] if output.stands]
        redo = c.Redo(
            campaign=rng.choice([root, root, name]),
            name=f"redo{next(self._names)}",
            command=rng.choice([None, command]),
        )
        match rng.choice(["amend", "revision", "revision", "tasks", "steer", "delete"]):
            case "amend":
                order(c.Amend(campaign=name, command=command))
            case "revision":
                revision = rng.choice([1, 2, *(output.revision for output in outputs[-2:])])
                self._redo(root, replace(redo, revision=revision), None)
            case "tasks":
                some = rng.sample(outputs, min(len(outputs), 3))
                tasks = {origin(output.account, output.task) for output in some}
                self._redo(root, redo, tasks or {origin(account, 0)})
            case "steer" if account.declared.root:
                verb = rng.choice(["cancel", "cancel", "suspend", "pause", "resume"])
                order(c.ChangeCampaign(campaign=name, verb=verb))
            case "steer":
                order(c.ChangeTasks(campaign=name, verb="retry"))
            case "delete":
                only, through = rng.random() < 0.5, self._meanings.position
                self._delete(c.DeleteOutputs(campaign=name, superseded=only, through=through))

    def _redo(self, root: str, redo: c.Redo, tasks: set[int] | None) -> None:
        clock = self._council.clock

        def withdraw(term: Term, request: int) -> None:
            term.engine.withdraw(clock.now, request, redo)

        def withdrawn(answer: Answer) -> None:
            if not isinstance(answer, CarouselError):
                self._owners.ask(partial(self._select, root, redo, tasks), answered)

        def answered(answer: Answer) -> None:
            if not isinstance(answer, CarouselError):
                self._seen["redos"] += answer.changed
                if redo.revision:
                    self._meanings.redone(root, redo.revision)
                if answer.changed and self._rng.random() < SECOND_THOUGHTS:
                    self._think_again(root, redo, tasks)
            elif redo.revision:
                self._meanings.refused(root, redo.revision)

        self._owners.ask(withdraw, withdrawn)

    def _think_again(self, root: str, redo: c.Redo, tasks: set[int] | None) -> None:
        """Cancel the redo at once, and have two owners each redo what it has left."""

        def cancel(term: Term, request: int) -> None:
            command = c.ChangeCampaign(campaign=redo.name, verb="cancel")
            term.engine.command(self._council.clock.now, request, command)

        def cancelled(_: Answer) -> None:
            for _ in range(2):
                self._redo(root, replace(redo, name=f"redo{next(self._names)}"), tasks)

        self._owners.ask(cancel, cancelled)

    def _select(
        self, root: str, redo: c.Redo, tasks: set[int] | None, term: Term, request: int
    ) -> None:
        engine, council = term.engine, self._council
        family = engine.context.catalog.campaign(root).family
        origins = {m.id: [int(m.tasks.names[t][1:]) for t in range(m.tasks.count)] for m in family}
        named = tasks and {
            member: np.flatnonzero(np.isin(its, list(tasks))) for member, its in origins.items()
        }
        try:
            answer = engine.redos.repeat(redo, named)
            parts = [] if answer else engine.redos.select(redo, named)
        except CarouselError as error:
            answer, parts = error, []
        if not parts:
            engine.context.ready.replies.append(
                (request, answer or c.Outcome(changed=False, message=""))
            )
            return
        for part in parts:  # each output is one byte
            state = engine.context.catalog.campaigns[part.campaign].state[part.tasks]
            part.output_bytes = int(np.count_nonzero(state == TaskState.COMMITTED))
        rows = [origins[part.campaign][task] for part in parts for task in part.tasks]
        declared = subset(self._books.account(root), redo.name, rows)
        blob, batch = f"{redo.name} in epoch {term.epoch}", listed(declared.work.tasks)
        council.log.blobs[blob], self._books.declarations[blob] = batch, declared
        farm = self._nodes.farm
        farm.scripts[redo.name] = Script(len(farm.scripts), redo.name, declared.work, farm.events)
        declare = partial(self._declare, term, request, redo, parts, blob, batch)
        council.clock.after(self._rng.choice([1, 20]) * council.delay_s(), declare)

    def _declare(
        self, term: Term, request: int, redo: c.Redo, parts: list[Part], blob: str, batch: TaskBatch
    ) -> None:
        if term.alive:
            term.engine.redo(self._council.clock.now, request, redo, parts, blob, batch)
            term.mark_dirty()

    def _delete(self, command: c.DeleteOutputs) -> None:
        meanings, books = self._meanings, self._books
        made = meanings.outputs[root_of(books.account(command.campaign))].copy()
        due = [output for output in made if meanings.covered(command, output)]
        meanings.asked_to_delete(command)
        dispensable = self._council.checker.dispensable

        def make(term: Term, request: int) -> None:
            outputs = []
            for member in deletion.scope(term.engine.context.catalog.campaign(command.campaign)):
                tasks = [o.task for o in made if o.account.declared.spec.name == member.name]
                outputs.append(
                    (member.id, np.array(tasks, np.int32), np.ones(len(tasks), np.int64))
                )
            term.engine.delete_outputs(self._council.clock.now, request, command, outputs)

        def answered(answer: Answer) -> None:
            for output in due:  # a valid one stays if it may be lost, or is owed to a destination
                gone = output.stands or output.attempt in dispensable or not command.superseded
                require(gone, "not deleted", f"attempt {output.attempt}")

        self._owners.ask(make, answered)


def subset(root: Account, name: str, rows: list[int]) -> Declaration:
    whole = root.declared
    work = whole.work
    return Declaration(
        replace(whole.spec, name=name),
        0,
        [whole.inputs[row] for row in rows],
        Work(work.tasks.take(rows), work.seconds[rows], work.fails[rows], work.straggle[rows]),
        root=whole.spec.name,
        origins=rows,
    )
