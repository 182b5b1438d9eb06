"""The coordinator's own handling of commands, on the small site and in its virtual time."""

import asyncio
import itertools
from contextlib import contextmanager
from types import SimpleNamespace

import polars as pl
from msgspec.structs import replace

from carousel.coordinator import calls, changes, preparation, reductions, steps, tables
from carousel.coordinator.leader import SIGNATURE
from carousel.core.campaigns.signer import Signature
from carousel.core.catalog import records as r
from carousel.errors import CarouselError, Unavailable
from carousel.protocol import commands as c
from tests.support.productions import Works


class Commanded(Works):
    """`give` goes the way of `POST /v1/commands`, from the expansion on."""

    def __init__(self, folder, files=6, **site):
        self.folder, self.numbers = folder, itertools.count()
        super().__init__(files, **site)

    def _store(self, records):
        for record in records:
            if isinstance(record, r.Declared) and record.parent is not None:
                self._script(record.spec.name, self._blobs[record.blob].num_rows, 20)
        super()._store(records)

    def reduction(self, name, of, rounds=2, fails=None, **reading):
        reading = c.Reading(campaign=of, reduce=True, **{"files_per_task": 2} | reading)
        spec = c.CampaignSpec(name=name, command=["stand-in"], outputs_of=reading)
        for its in reductions.chain(spec, rounds):
            keys = ("reduce", "files_per_task", "group_by")
            reading = {key: getattr(its.outputs_of, key) for key in keys}
            failing = fails if its.name == name else None
            self.step(its.name, its.outputs_of.campaign, reading, fails=failing, retries=0)

    def assign(self, name, owner):
        self.join(owner, None)
        self.give(c.SetOwner(campaign=name, owner=owner))

    def delete(self, name):
        through = self.give(delete := c.DeleteOutputs(campaign=name, dry_run=True)).through
        return self.give(replace(delete, dry_run=False, through=through, unchecked=True))

    def give(self, command, by=None, lost_at=None):
        """Return the outcome or the refusal. The leader goes in place of answer `lost_at`, and the
        call is then repeated.
        """
        call = f"call-{next(self.numbers)}"
        for copy, lost in enumerate((lost_at, None), 1):
            signature = Signature(by, "a command", by_owner=bool(by), call=call, copy_number=copy)
            try:
                return asyncio.run(_Leading(self, lost).handle(command, signature))
            except Unavailable:
                self.fail_over()
            except CarouselError as refusal:
                return refusal
        raise AssertionError("the repeat got no answer")

    def records_since(self, batches):
        self.wait(0)
        return [record for batch in self.batches[batches:] for record in batch]


class _Leading:
    """It stands for the `LeaderContext`, and for all that this has."""

    def __init__(self, site, lost_at):
        self._site, self._lost_at, self._answers = site, lost_at, itertools.count()
        self.engine, self.catalog, self.redo_lock = site.engine, site.catalog, asyncio.Lock()
        self.leader = self.offload = self.ledger = self.ended = self
        self.replica, self._is_lost = SimpleNamespace(sequence=next(site.numbers) + 1), False

    async def handle(self, command, signature):
        SIGNATURE.set(signature)
        if outcome := await calls.answer_repeat(self, command):
            return await changes.finish_repeat(self, command, outcome)
        return await changes.command(self, command, self)

    def done(self):
        return self._is_lost

    def feed(self, call, *arguments):
        call(self.engine.at(self._site.now).context.now, *arguments)

    def post(self, call, *arguments):
        with self.engine.signer.signing(SIGNATURE.get()):
            return self._answer(self._site._ask(call, *arguments))

    ask = post

    async def _answer(self, request):
        answer = self._site._answer(request)
        self._is_lost |= next(self._answers) == self._lost_at
        if self._is_lost:
            raise Unavailable("the leader changed")
        if isinstance(answer, CarouselError):
            raise answer
        return answer

    async def confirm(self):
        self._site.wait(0)

    async def awaits(self, work):
        return await work

    async def run(self, rows, work, *arguments):
        return work(*arguments)

    def pages(self, members):
        rows = [(*key, result.size, 0) for key, result in self._site.ledger.items()]
        schema = dict.fromkeys(("campaign", "task_id", "size", "sequence"), pl.Int32)
        return SimpleNamespace(rows=0, commits=pl.DataFrame(rows, schema, orient="row").lazy)

    @contextmanager
    def scratch(self):
        yield self._site.folder / f"scratch-{next(self._site.numbers)}"

    async def publish_tasks(self, path):
        self._site._blobs[path.name] = tables.read(path)
        return path.name, tables.MappedTasks(path)

    async def task_ids(self, campaign, names):
        if campaign.step:
            return steps.rows_named(campaign, campaign.step, names)
        return preparation.tasks_named(campaign.tasks, names, campaign.name)
