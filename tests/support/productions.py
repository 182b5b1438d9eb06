"""The small site, with a ledger, so that it can run steps and redos."""

from collections import Counter

import numpy as np
import pyarrow as pa

from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog import records as r
from carousel.core.catalog import snapshot
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.interface import Commit
from carousel.core.steps import raw
from carousel.protocol import commands as c
from carousel.protocol.worker import OutputFile
from carousel.sim.scenario import Work
from carousel.sim.workers import Script
from tests.support.scheduler import Site, each, task_table, tidy

MAX_ROWS = 3_000  # of a step


class Works(Site):
    """`makes[name](task)` names the files of an attempt's output, each of one byte."""

    def __init__(self, files=6, table=None, **site):
        self.makes, self.ledger, self.looked_up, self.batches = {}, {}, [], []
        self._runs, self._paths, self._blobs, self._times = {}, {}, {}, {}
        table = tidy(files) if table is None else table
        super().__init__(table, **site)
        self._blobs["inventory"] = table
        self._outbox._store, self._outbox._look_up = self._store, self._look_up

    def started(self, run):
        super().started(run)
        self._runs[run.attempt.attempt] = run
        self._paths[run.attempt.attempt] = [x.path or f"/raw/{x.file}" for x in run.attempt.inputs]

    def _store(self, records):
        self.batches.append(records)
        for record in records:
            for result in record.results if isinstance(record, r.Committed) else ():
                self.ledger[result.campaign, result.task] = result
                self._times[result.attempt] = record.at

    def _look_up(self, lookup):
        commits, files = [], 0
        for result in (self.ledger[lookup.campaign, task] for task in lookup.tasks.tolist()):
            if files < (getattr(lookup, "most_files", None) or np.inf):
                commits.append(Commit.of(result, self._times[result.attempt]))
                files += len(result.files)
        self.looked_up.append(files)
        self._jobs.append((self.now, lookup, commits))

    def _shape(self, name):
        def files(attempt):
            run = self._runs[attempt].attempt
            member = self.catalog.campaigns[run.campaign]
            key = int(member.root.versions.keys(member, np.array([run.task]))[0])
            if member.root.supplies:
                size = int(self.catalog.files.size[member.inputs(run.task)[0]])
                return [OutputFile("copy", size, bytes(32))]
            names = self.makes.get(member.root.name, lambda _: ["out"])(key)
            return [OutputFile(name, 1, bytes(32)) for name in names]

        self.nodes.farm.scripts[name].files = files

    def _script(self, name, count, seconds, fails=None):
        failing = np.array([(fails or {}).get(task, 0) for task in range(count)], int)
        names = pa.table({"task": list(map(str, range(count)))})
        work, farm = (
            Work(names, np.full(count, seconds, float), failing, np.ones(count)),
            self.nodes.farm,
        )
        farm.scripts[name] = Script(len(farm.scripts), name, work, farm.events)
        self._shape(name)

    def head(self, name, tasks=None, first=(), **spec):
        tasks = each(range(len(self.catalog.files))) if tasks is None else tasks
        new, self._blobs[name] = self.candidate(name, tasks, **spec), task_table(tasks)
        new.record.first = r.pack(first)
        self._shape(name)
        return self.submit_together(new)

    def step(self, name, of, reading=None, seconds=5, fails=None, **spec):
        self._script(name, MAX_ROWS, seconds, fails)
        reading = c.Reading(campaign=of, **(reading or {}))
        spec = c.CampaignSpec(name=name, command=["stand-in"], outputs_of=reading, **spec)
        table = task_table([])
        if reading.with_raw:
            parent = raw.parent_tasks(self.catalog.campaign(of))
            table = raw.task_list(parent, reading, self.catalog.files.datasets)
        self._blobs[name] = table
        if reading.shared:
            step = Candidate(
                r.Declared(self.now, spec, name), TaskBatch(table), self._supplier(spec)
            )
            return self._answer(self._ask(self.engine.submit_together, [step]))
        return self._answer(self._ask(self.engine.submit, spec, name, TaskBatch(table)))

    def _supplier(self, step):
        name = step.name + c.SUPPLIER_SUFFIX
        files = [int(file.removeprefix("/raw/")) for file in step.outputs_of.shared]
        self._blobs[name] = task_table(each(files))
        self._script(name, len(files), 2)
        spec = c.CampaignSpec(name=name, command=c.SUPPLY)
        return r.Declared(self.now, spec, name), TaskBatch(self._blobs[name])

    def redo(self, name, keys, called="fix", seconds=20, fails=None):
        root = self.catalog.campaign(name)
        redo = c.Redo(campaign=name, name=called, tasks=list(map(str, keys)))
        own = {m.id: root.versions.keys(m, np.arange(m.tasks.count)) for m in root.family}
        named = {number: np.flatnonzero(np.isin(its, keys)) for number, its in own.items()}
        if root.step:
            named = {root.id: root.step.row.values[keys]}
        return self.give_redo(redo, named, seconds, fails)

    def give_redo(self, redo, named=None, seconds=20, fails=None):
        engine, called = self.engine, redo.name
        self._answer(self._ask(engine.withdraw, redo))
        parts = engine.redos.select(redo, named)
        if not (listed := [part for part in parts if not part.in_place]):
            return self._answer(self._ask(engine.redo_in_place, redo, parts))
        origins = np.concatenate([part.keys for part in listed])
        source = self._blobs[self.catalog.campaigns[listed[0].campaign].root.name]
        table = self._blobs[called] = source.take(origins).append_column("origin", [origins])
        self._script(called, len(origins), seconds, fails)
        return self._answer(self._ask(engine.redo, redo, parts, called, TaskBatch(table)))

    def amend(self, name, dry_run=False, **settings):
        change = c.SettingsChange(**settings)
        return self.command(c.Amend(campaign=name, settings=change, dry_run=dry_run))

    def settle(self):
        """Run until all has ended, and whatever is to be removed has been."""
        self.until(lambda: all(campaign.ended for campaign in self.catalog.campaigns), 20_000)
        self.wait(200)

    def restart(self, saved=None):
        """A new leader, from a checkpoint: the `saved` one, or else one of now."""
        self.catalog = self.catalog_in(saved or snapshot.take(self.catalog, whole=True))
        self.fail_over()

    def catalog_in(self, checkpoint):
        facts, pages = checkpoint

        def load(blob):
            return (FileBatch if "size" in self._blobs[blob].schema.names else TaskBatch)(
                self._blobs[blob]
            )

        return snapshot.restore(facts, pages.items(), load)

    def given(self, name):
        """For each valid output of a step, the files that its attempt was given."""
        step = self.catalog.campaign(name)
        return [self._paths[n] for n in step.attempt[step.state == TaskState.COMMITTED].tolist()]

    def read_by(self, name):
        return Counter(path for paths in self.given(name) for path in paths)

    def kept(self, name):
        """The keys of its valid outputs that are on the storage nodes."""
        root = self.catalog.campaign(name)
        there = {
            m: (m.state == TaskState.COMMITTED) & (m.flags & TaskFlag.DROPPED == 0)
            for m in root.family
        }
        keys = [root.versions.keys(m, np.flatnonzero(its)) for m, its in there.items()]
        return sorted(np.concatenate(keys).tolist())
