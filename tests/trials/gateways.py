"""The real gateway and REST adapter, in virtual time, at a site that fails any call in any way.

`python -m tests.trials.gateways COUNT [FIRST]` runs more seeds than the tests do.
"""

import asyncio
import contextlib
import itertools
import json
import logging
import math
import random
import selectors
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import aiohttp

from carousel.common.eventlog import EventLog
from carousel.config import RestConfig
from carousel.protocol.tape import Read, Recall
from carousel.tape.gateway import calls, gateway, holds, record, turns
from carousel.tape.rest.adapter import RestAdapter
from carousel.transfer.wire import SourceBroke

HOUR_S = 3_600
TROUBLE_S, CALM_S = 6 * HOUR_S, 48 * HOUR_S
ORIGIN = "http://127.0.0.1:1"  # nothing is sent there
CALLS = "stage", "poll", "cancel", "release", "delete", "archiveinfo", "download"
REFUSALS = "unreachable", 400, 401, 403, 409, 413, 429
DOUBTS = "cut", 500, 503  # before or after the site has acted
FRONTS = "404", "", "{}", "<html>"  # the answers of a front that stands in for the whole site


class Clock(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        self.now += timeout + 1e-6
        return []

    def time(self):
        return self.now

    monotonic = time


@dataclass
class Fault:
    way: int | str
    calls: tuple[str, ...]  # or all
    from_s: float = 0
    to_s: float = math.inf
    chance: float = 1
    about: str = ""  # a path or a request, or any
    late: bool = False


@dataclass
class Entry:
    """One file of one request."""

    path: str
    due_s: float
    state: str = "STARTED"
    pinned: bool = False
    released: bool = False
    excused: bool = False  # no client could release it safely


class FaultySite:
    """It stands in for the adapter's session. Pins bear their request's name, or are counts."""

    def __init__(self, rng, clock):
        self.rng, self.clock, self.counts = rng, clock, rng.random() < 0.5
        self.sizes = {f"/T{n % 4}/{n}": rng.randint(1, 9) for n in range(rng.randint(4, 60))}
        self.staged_bytes = rng.choice([40, 80, 1_000])
        self.requests, self.entries, self.broken = {}, [], []
        self.faults = [self._passing_fault() for _ in range(rng.randint(0, 12))]
        self.bad = rng.choice([*self.sizes]) if rng.random() < 0.5 else None
        call = rng.choice(["stage", "release", "download", "tape"])
        self.unreadable = self.bad if call == "tape" else None
        if self.bad:
            self.faults.append(Fault(rng.choice([400, 403, 409, 500]), (call,), about=self.bad))

    def _passing_fault(self):
        rng = self.rng
        from_s = TROUBLE_S / 2 * rng.random() ** 3
        fault = Fault(rng.choice(FRONTS), (), from_s, from_s + TROUBLE_S / 2 * rng.random() ** 3)
        if rng.random() < 0.85:
            fault.way = rng.choice(REFUSALS + DOUBTS)
            fault.calls = tuple(rng.sample(CALLS, rng.choice([0, 1, 1, 2, 4])))
            fault.chance = rng.choice([0.2, 0.7, 1, 1])
            fault.about = rng.choice(["", "", f"r{rng.randrange(9)}", rng.choice([*self.sizes])])
            fault.late = fault.way in DOUBTS and rng.random() < 0.5
        return fault

    def fault(self, call, *names):
        for it in self.faults:
            fits = call in (it.calls or [call]) and it.about in ("", *names)
            if fits and it.from_s <= self.clock.now < it.to_s and self.rng.random() < it.chance:
                return it
        return None

    def held(self):
        """The entries that take room at the site, or will."""
        coming = (it for it in self.entries if it.state == "STARTED" and it.due_s <= self.clock.now)
        there = {it.path for it in self.entries if it.pinned} | {it.path for it in coming}
        for it in self.entries:
            if it.state == "STARTED" and it.path in there:
                it.pinned = it.path != self.unreadable
                it.state = "COMPLETED" if it.pinned else "FAILED"
        self.entries = [it for it in self.entries if it.pinned or it.state == "STARTED"]
        return self.entries

    def on_disk(self, path):
        return any(it.pinned and it.path == path for it in self.held())

    @contextlib.asynccontextmanager
    async def request(self, method, url, data, **_):
        await asyncio.sleep(self.rng.random())
        status, body = self._answer(method, url.parts[2:], json.loads(data or "{}"))
        try:
            await asyncio.sleep(self.rng.random())
        except asyncio.CancelledError:
            self._excuse(self.requests.get(status == 201 and body["requestId"], {}).values())
            raise

        async def read():
            return (body if isinstance(body, str) else json.dumps(body)).encode()

        yield SimpleNamespace(status=status, headers={}, read=read)

    def _answer(self, method, parts, body):
        call, name, verb = [*parts, "", ""][:3]
        if call == "stage" and name:
            call = verb or {"GET": "poll", "DELETE": "delete"}[method]
        paths = body.get("paths") or [file["path"] for file in body.get("files", ())]
        self.held()
        if not (fault := self.fault(call, name, *paths)):
            return self._act(call, name, paths)
        if fault.late and (made := self._act(call, name, paths))[0] == 201:
            self._excuse(self.requests[made[1]["requestId"]].values())
        passes_for_done = fault.way in ("", "{}") and fault.to_s < self.clock.now + 2
        if call in ("cancel", "release") and passes_for_done:  # nothing could show it swallowed
            self._act(call, name, paths)
        elif call == "release" and self.counts and fault.way not in REFUSALS:
            self._excuse(self.requests[name][path] for path in paths)
        if fault.way == "unreachable":
            raise aiohttp.ConnectionTimeoutError
        if fault.way == "cut":
            raise aiohttp.ServerDisconnectedError
        return (int(fault.way), "") if str(fault.way).isdigit() else (200, fault.way)

    def _excuse(self, entries):
        for it in entries:
            it.excused = True

    def _act(self, call, name, paths):
        if call not in CALLS:
            return 200, {"sitename": "x", "endpoints": [{"uri": f"{ORIGIN}/v1", "version": "v1"}]}
        if call == "stage":
            return 201, {"requestId": self._stage(paths)}
        if call == "archiveinfo":
            places = ["DISK_AND_TAPE" if self.on_disk(it) else "TAPE" for it in paths]
            return 200, [{"path": it, "locality": at} for it, at in zip(paths, places, strict=True)]
        if not (entries := self.requests.get(name)):
            return 404, {"status": 404, "title": "no such request"}
        if call == "poll":
            return 200, {"id": name, "files": [self._status(it) for it in entries.values()]}
        for it in map(entries.get, paths or entries):
            if call == "release":
                self.broken += [f"{it.path} is released twice"] * (it.released and self.counts)
                it.released, it.pinned = True, False
            elif it.state == "STARTED":
                it.state = "CANCELLED"
        if call == "delete":
            self.requests[name] = {}
        return 200, ""

    def _stage(self, paths):
        name, due_s = f"r{len(self.requests)}", self.clock.now + self.rng.choice([90, 90, 90, 6e3])
        self.requests[name] = {it: Entry(it, due_s + 20 * n) for n, it in enumerate(paths)}
        self.entries += self.requests[name].values()
        if sum(self.sizes[it.path] for it in self.entries if not it.excused) > self.staged_bytes:
            self.broken.append("staged_bytes is passed")
        return name

    def _status(self, it):
        if not self.counts:
            return {"path": it.path, "state": it.state}
        on_disk = self.on_disk(it.path)
        error = {} if on_disk or it.state == "STARTED" else {"error": "it is not coming"}
        return {"path": it.path, "onDisk": on_disk} | error

    async def copy(self, read, path):
        await asyncio.sleep(10 * self.rng.random())
        if fault := self.fault("download", path):
            raise SourceBroke("it broke", fault.way if isinstance(fault.way, int) else 0)
        if not self.on_disk(path):
            raise SourceBroke("it is on tape", 503)


class Trial:
    """It plays the leader, which takes some reads back and orders again whatever has not come."""

    def __init__(self, seed, clock, folder):
        self.rng, self.clock, self.folder = random.Random(seed), clock, folder
        self.site = FaultySite(self.rng, clock)
        self.config = RestConfig(
            url=ORIGIN,
            staged_bytes=self.site.staged_bytes,
            drives=self.rng.randint(1, 3),
            request_files=self.rng.choice([3, 200]),
            disk_lifetime_s=10 * CALM_S,
        )
        self.ids, self.ordered, self.come = itertools.count(1), {}, set()
        self.asked_back = {}  # copy: when

    def hear(self, report):
        for failure in report.failed:
            self._answered(failure.copy)

    async def copy(self, read, path):
        await self.site.copy(read, path)
        self._answered(read.copy)
        self.come.add(path)

    def _answered(self, copy):
        self.asked_back.pop(copy, None)
        if not self.ordered.pop(copy, None):
            self.site.broken.append("a read is answered twice")

    async def run(self):
        kills = sorted(TROUBLE_S * self.rng.random() ** 3 for _ in range(self.rng.randrange(3)))
        for until_s in [*kills, TROUBLE_S + CALM_S]:
            await self._live(until_s)
            for pin in record.pins(self.folder):
                if pin.state == "releasing" and self.site.counts:
                    self.site._excuse(filter(None, [self.site.requests[pin.request].get(pin.path)]))
        assert not self._lacking(), "a sound file never comes"
        assert not self._leaked(), "a pin is never released"
        listed = Counter(pin.path for pin in record.pins(self.folder))
        assert not Counter(it.path for it in self.site.held()) - listed, "a pin is not on record"

    def _lacking(self):
        return self.site.sizes.keys() - self.come - {self.site.bad}

    def _leaked(self):
        return [it for it in self.site.held() if not it.excused and it.path != self.site.bad]

    async def _live(self, until_s):
        """Run a gateway until it is killed, or all has been well for a while."""
        adapter = RestAdapter(self.config, self.folder)
        await adapter._session.close()
        adapter._session, adapter._head = self.site, mock.AsyncMock(return_value=(200, 1))
        adapter._credentials.context = lambda: None
        self.ordered, self.asked_back = {}, {}
        with contextlib.closing(record.Record(self.folder)) as pins:
            pins._database.execute("PRAGMA synchronous = OFF")
            async with asyncio.TaskGroup() as tasks:
                events = EventLog(None, "")
                it = gateway.Gateway(self.config, adapter, pins, events, self, self.hear, tasks)
                tasks.create_task(it.run())
                it.hello()
                while self.clock.now < until_s and not self.site.broken:
                    self._lead(it)
                    if self.clock.now > TROUBLE_S and not (self._lacking() or self._leaked()):
                        until_s = min(until_s, self.clock.now + HOUR_S)
                    await asyncio.sleep(self.rng.uniform(0, 300))
                for task in asyncio.all_tasks() - {asyncio.current_task()}:
                    task.cancel()
        assert not self.site.broken, self.site.broken[0]

    def _lead(self, it):
        now = self.clock.now
        if any(now - since_s > HOUR_S for since_s in self.asked_back.values()):
            self.site.broken.append("a read is not handed back")
        if now < TROUBLE_S and self.rng.random() < 0.1:
            copies = [copy for copy in self.ordered if self.rng.random() < 0.4]
            self.asked_back = dict.fromkeys(copies, now) | self.asked_back
            it.take_back(copies)
        cartridge, skipped = f"T{self.rng.randrange(4)}", {*self.come, *self.ordered.values()}
        reads = [
            Read(next(self.ids), 0, size, -1, "s1", path)
            for path, size in self.site.sizes.items()
            if cartridge in path and path not in skipped
        ]
        if reads and self._lacking():
            self.ordered |= {read.copy: read.path for read in reads}
            it.recall(Recall(next(self.ids), cartridge, reads, True, 0))


def run(seed):
    async def at_once(work):
        return work()

    def new_loop():
        loop = asyncio.SelectorEventLoop(clock)
        loop.time = clock.time
        return loop

    clock = Clock()
    with contextlib.ExitStack() as stack:
        for module in (calls, gateway, holds, record, turns):
            stack.enter_context(mock.patch.object(module, "time", clock))
        stack.enter_context(mock.patch.object(calls, "random", random.Random(seed)))
        stack.enter_context(mock.patch.object(record, "waits", SimpleNamespace(in_thread=at_once)))
        trial = Trial(seed, clock, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        stack.enter_context(asyncio.Runner(loop_factory=new_loop)).run(trial.run())
    return trial


if __name__ == "__main__":
    logging.disable()
    count, first = [*map(int, sys.argv[1:]), 0][:2]
    for seed in range(first, first + count):
        try:
            run(seed)
        except Exception as error:
            print(seed, repr(error), flush=True)
