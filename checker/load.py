"""Overlapping campaigns, steered as their owners might, with every request and answer recorded."""

import hashlib
import itertools
import json
import random
import shlex
import sys
import tempfile
import threading
import time
import tomllib
import traceback
import zlib
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

from carousel.client import Client
from carousel.errors import CarouselError, Conflict, Unavailable
from carousel.protocol.commands import ChangeCampaign, ChangeTasks, Limit
from checker import archive, payload, production
from checker.history import PRODUCED
from checker.poll import winners
from checker.record import Recorder

AT_ONCE = 5
# Once all of those wait for a node that is away, only a further one can show that others go on.
AT_MOST, FURTHER_AFTER_S = 8, 20
SHAPES = ["single", "several", "single", "shared", "long"]
SCRIPTS = [[], ["suspend", "resume"], ["cancel"], ["pause", "resume", "abandon"]]
# Beside those, so many owners each submit one small campaign after another.
SMALL_AT_ONCE, SMALL_GAP_S, SMALL_IN_ALL = 3, 8, 300
# They pause once no large one has come for so long, or a stall would never end in stillness.
SMALL_FOR_S = 2 * FURTHER_AFTER_S
SMALL_SHAPES = ["few", "pairs", "few", "chain", "common"]
# Half of the small campaigns keep to so many files, and so share inputs with each other.
POPULAR_FILES = 12
# Longer than a failover, so that some attempts run right through each one.
LONG_TASK_S = 6.0
FETCH_GAP_S = 5
STATUS_GAP_S = 0.5
RETRY_S = 0.5
# The time that promise 4 allows; also the most that the last campaigns may stand still.
SETTLE_S = 300
# A campaign runs the payload by itself, or in a script that exits with 0 even if the payload fails.
WAYS = ("command", "cat <(%s)", "%s | cat", "%s & wait", "function")


def way_of(campaign: str) -> str:
    return WAYS[zlib.crc32(campaign.encode()) % len(WAYS)]


def draw_tasks(draw: random.Random, shape: str, files: int) -> dict[str, list[int]]:
    count = draw.randrange(files // 5, files // 2)
    first = draw.randrange(1, files - count - 3)
    numbers = range(first, first + count)
    if shape == "several":
        return {f"t{n}": list(range(n, n + draw.randint(2, 4))) for n in numbers[::2]}
    if shape == "shared":
        return {f"t{n}": [n, archive.SHARED_FILE] for n in numbers}
    return {f"t{n}": [n] for n in numbers[:: 25 if shape == "long" else 1]}


def draw_small_tasks(draw: random.Random, shape: str, files: int) -> dict[str, list[int]]:
    """Draw a campaign on 2 to 5 scattered files. Most such take under 1/64 of the lab's buffer."""
    spacing = draw.choice([1, files // POPULAR_FILES])
    numbers = draw.sample(range(1, files, spacing), draw.randint(2, 5))
    if shape == "pairs":
        return {f"t{n}": [n, m] for n, m in zip(numbers[::2], numbers[1::2], strict=False)}
    if shape == "chain":
        return {f"t{n}": [n, m] for n, m in itertools.pairwise(numbers)}
    if shape == "common":
        return {f"t{n}": [n, archive.SHARED_FILE] for n in numbers[1:]}
    return {f"t{n}": [n] for n in numbers}


def fetch(client: Client, campaign: str) -> dict:
    with tempfile.TemporaryDirectory() as folder:
        problems = client.fetch(campaign, Path(folder)).problems
        paths = Path(folder).glob("*/out")
        got = {path.parent.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}
    return {"got": got, "problems": problems[:3]}


class Load:
    def __init__(self, recorder: Recorder, client: Client, record: Path, files: int) -> None:
        self._recorder, self._client, self._record, self._files = recorder, client, record, files
        self._names: list[str] = []
        self.added_at = time.monotonic()  # of the latest large campaign
        self.ending = threading.Event()
        self.given_up = threading.Event()

    def call(self, request: Callable[[], object], kind: str = "request", **what: object) -> None:
        """Repeats a request until it is answered, as the docs allow."""
        asked = self._recorder.now()
        while not self.given_up.is_set():
            try:
                answer, refused = msgspec.to_builtins(request()), False
            except Unavailable as error:
                self._recorder.add("unanswered", asked=asked, **what, message=str(error))
                time.sleep(RETRY_S)
                continue
            except Conflict as error:
                answer, refused = str(error), True
            except CarouselError as error:
                self._recorder.add("error", message=f"{what}: {error!r}")
                time.sleep(RETRY_S)
                continue
            self._recorder.add(kind, asked=asked, **what, answer=answer, refused=refused)
            return

    def submit(self, name: str, tasks: dict[str, list[int]], task_s: float, keys: str = "") -> None:
        self._recorder.add("declared", campaign=name, tasks=tasks, task_s=task_s)
        words = [sys.executable, "-S", "-m", "checker.payload", str(self._record), str(task_s)]
        runs = f"command = {json.dumps([*words, '{inputs}'])}"
        if (way := way_of(name)) == "function":
            runs = 'function = "checker.payload:function"'
        elif way != "command":
            runs = f"script = {json.dumps(way % (shlex.join(words) + ' {inputs}'))}"
        if len(tasks) % 2 and way != "command":  # that way has to suit release 0.3.0
            runs += "\nin_place = true"
        for variable, value in payload.environment(self._record, task_s).items():
            runs += f"\nenv.{variable} = {json.dumps(value)}"
        with tempfile.TemporaryDirectory() as folder:
            pairs = [f"{task},{archive.name(n)}" for task, files in tasks.items() for n in files]
            Path(folder, "tasks.csv").write_text("\n".join(["task,file", *pairs]))
            path = Path(folder, "campaign.toml")
            path.write_text(f'name = "{name}"\n{runs}\ninputs.tasks = "tasks.csv"\n{keys}\n')
            self.call(lambda: self._client.submit(path), campaign=name, verb="submit", tasks=None)
        self._names.append(name)

    def steer(self, name: str, verb: str, tasks: list[str] | None = None) -> None:
        if tasks:
            command = ChangeTasks(campaign=name, verb=verb, tasks=tasks)
        elif verb == "retry":
            command = ChangeTasks(campaign=name, verb=verb)
        else:
            command = ChangeCampaign(campaign=name, verb=verb)
        self.call(lambda: self._client.command(command), campaign=name, verb=verb, tasks=tasks)

    def yield_after(self, seconds: float | None) -> None:
        command = Limit(yield_after_s="none" if seconds is None else seconds)
        self.call(lambda: self._client.command(command), "yield_after", seconds=seconds)

    def campaign(self, seed: int, number: int) -> None:
        draw = random.Random(f"{seed} {number}")
        shape = SHAPES[number % len(SHAPES)]
        name, tasks = f"{shape}{number}", draw_tasks(draw, shape, self._files)
        self.submit(name, tasks, LONG_TASK_S if shape == "long" else draw.choice([0.2, 0.5, 1.0]))
        self._see_through(name, SCRIPTS[number % len(SCRIPTS)], list(tasks)[-5:], draw)

    def small_campaigns(self, seed: int, owner: int) -> None:
        """Submit one after another, until the load ends."""
        for number in range(owner, SMALL_IN_ALL, SMALL_AT_ONCE):
            draw = random.Random(f"{seed} small {number}")
            self.ending.wait(draw.uniform(0, SMALL_GAP_S))
            while time.monotonic() > self.added_at + SMALL_FOR_S and not self.ending.wait(RETRY_S):
                continue
            if self.ending.is_set():
                return
            shape = SMALL_SHAPES[number % len(SMALL_SHAPES)]
            name, tasks = f"{shape}{number}", draw_small_tasks(draw, shape, self._files)
            self.submit(name, tasks, draw.choice([0.2, 1.0, LONG_TASK_S]))
            self._see_through(name, SCRIPTS[number % len(SCRIPTS)], list(tasks)[-1:], draw)

    def _see_through(
        self, name: str, script: list[str], unwanted: list[str], draw: random.Random
    ) -> None:
        """Steer the campaign by the script, and wait for its end."""
        verb = "submit"
        for following in script:
            # A long pause would stall those that share its inputs, and look like a slow failover.
            time.sleep(0.5 if verb == "pause" else draw.uniform(0.2, self._files / 300))
            verb = following
            self.steer(name, verb, unwanted if verb == "abandon" else None)
        while not self.given_up.is_set():
            try:
                self._client.wait([name], timeout_s=5)
                return
            except TimeoutError:
                continue
            except Unavailable as error:
                self._recorder.add("error", message=f"the wait for {name} gave up: {error!r}")
                time.sleep(RETRY_S)

    def fetch(self, name: str, final: bool) -> None:
        call = {"asked": self._recorder.now(), "campaign": name, "final": final}
        try:
            self._recorder.add("fetch", **call, **fetch(self._client, name))
        except Unavailable as error:
            self._recorder.add("unanswered", **call, verb="fetch", message=str(error))

    def fetch_now_and_then(self) -> None:
        while not self.ending.wait(FETCH_GAP_S):
            if self._names:
                self.fetch(random.choice(self._names), final=False)

    def ask_now_and_then(self) -> None:
        """Each time as `carousel status` does, with a new client."""
        while not self.ending.wait(STATUS_GAP_S):
            asked = self._recorder.now()
            with suppress(Unavailable), Client(self._client.site) as client:
                status = client.status()
                self._recorder.add(
                    "answer",
                    asked=asked,
                    epoch=status.epoch,
                    alarms=status.alarms,
                    workers=sum(pool.workers for pool in status.pools),
                    given_up=[n.name for n in status.storage if n.state == "written_off"],
                )

    def settle(self, owners: list[Future]) -> None:
        """Waits for the campaigns, the repairs and the last removals, while anything moves."""
        moved_at, seen = time.monotonic(), None
        while time.monotonic() < moved_at + SETTLE_S:
            try:
                status = self._client.status()
            except Unavailable:
                time.sleep(RETRY_S)
                continue
            busy = status.buffer.files + sum(c.outputs_degraded for c in status.campaigns)
            if not busy and all(owner.done() for owner in owners):
                break
            if seen != (seen := sum(c.committed for c in status.campaigns)):
                moved_at = time.monotonic()
            time.sleep(0.2)
        self.given_up.set()

    def close_books(self) -> None:
        status = self._client.status()
        for name in (c.name for c in status.campaigns if not c.name.startswith(PRODUCED)):
            manifest = self._client.manifest(name)
            rows = manifest.select(["task", "state", "inputs", "nodes", "output"]).to_pylist()
            books = msgspec.to_builtins(self._client.books(name))
            detail = self._client.detail(name)
            past = {"history": [(x.at, x.what) for x in detail.history], "active": detail.active}
            self._recorder.add(
                "final", campaign=name, rows=rows, winners=winners(manifest), books=books, **past
            )
            self.fetch(name, final=True)
        counted = status.buffer.staged_bytes + status.buffer.arriving_bytes
        self._recorder.add("audit", **msgspec.to_builtins(self._client.audit()), counted=counted)


def run(
    recorder: Recorder,
    record: Path,
    cluster: Path,
    files: int,
    seed: int,
    destinations: Sequence[str] | None,
) -> None:
    """Keeps campaigns coming until the file `stop` appears in the record's folder.

    With a list of destinations, even an empty one, it keeps productions coming too.
    """
    config = tomllib.loads((cluster / "cluster.toml").read_text())
    nodes = {kind: [node["name"] for node in config[kind]] for kind in ("coordinator", "storage")}
    recorder.add("site", cap_bytes=config["cap_bytes"], **nodes)
    with Client(cluster) as client, ThreadPoolExecutor(100) as pool:
        load = Load(recorder, client, record, files)
        readers, owners = [*map(pool.submit, (load.fetch_now_and_then, load.ask_now_and_then))], []
        productions = production.Productions(recorder, client, load, record, destinations or ())
        others = []
        if destinations is not None:
            productions.add_hook()
            others += [pool.submit(productions.run, seed, files) for _ in range(production.AT_ONCE)]
        others += [pool.submit(load.small_campaigns, seed, n) for n in range(SMALL_AT_ONCE)]
        numbers = itertools.count()
        while not (record / "stop").exists():
            if any(owner.done() and owner.exception() for owner in owners + others):
                break
            most = AT_MOST if time.monotonic() > load.added_at + FURTHER_AFTER_S else AT_ONCE
            if sum(not owner.done() for owner in owners) < most:
                owners.append(pool.submit(load.campaign, seed, next(numbers)))
                load.added_at = time.monotonic()
            time.sleep(0.5)
        load.ending.set()
        load.settle(owners + others)
        for future in [*readers, *owners, *others]:
            if error := future.exception():
                recorder.add("error", message="".join(traceback.format_exception(error)))
        load.close_books()
        productions.close_books()
