"""Productions beside the load: a campaign, a step that reads it, a redo half-way, and delivery."""

import hashlib
import itertools
import json
import os
import random
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Protocol

import msgspec
import obstore
from obstore.store import S3Store

from carousel.client import Client
from carousel.errors import Unavailable
from carousel.protocol.commands import (
    Amend,
    Collect,
    DestinationChange,
    Redo,
    SetHook,
    SettingsChange,
)
from checker import archive, payload
from checker.history import PRODUCED
from checker.record import Recorder

AT_ONCE = 2
TASK_S = 0.2
LOOK_GAP_S = 1.0
# Its revision after `amend` with a command; after `amend --send`; its revision with a new command;
# some of its tasks; the step alone.
REDOS = ["amended", "sent", "command", "tasks", "step"]
# Which run as a function: the first campaign, the step, and the new command of an amend or a redo.
FUNCTIONS = [["make", "merge", "fix"], ["make"], ["merge", "fix"], []]
PATHS = ["{campaign}/{task}/{file}", "{task}/{file}", "{attempt}/{task}/{file}"]
PATHS += ["{output_id}/{task}/{file}"] * 2
MANIFESTS = ".carousel-manifests/"
ROOT = str(Path(__file__).parent.parent)
COLUMNS = ["task", "state", "attempt", "committed_at", "files", "inputs", "output", "delivered"]


def _readers(url: str) -> dict[str, tuple[object, Callable[[], bytes]]]:
    """By path: what tells this version of a file from others, if anything, and its reader."""
    if not url.startswith("s3://"):
        # `collect` may remove a folder meanwhile, which `rglob` cannot bear.
        paths = (Path(parent, name) for parent, _, names in os.walk(url) for name in names)
        return {str(path.relative_to(url)): (None, path.read_bytes) for path in paths}
    store = S3Store.from_url(url, client_options={"allow_http": True})

    def read(path: str) -> bytes:
        return bytes(store.get(path).bytes())

    return {it["path"]: (it["e_tag"], partial(read, it["path"])) for it in store.list().collect()}


def contents(url: str, known: dict) -> dict[str, str]:
    """The SHA-256 of each file at a destination. `known` saves reading an object twice."""
    found = {}
    for path, (tag, read) in _readers(url).items():
        with suppress(FileNotFoundError):
            if not path.startswith(MANIFESTS):
                if tag is None or (url, path, tag) not in known:
                    known[url, path, tag] = hashlib.sha256(read()).hexdigest()
                found[path] = known[url, path, tag]
    return found


def standing(url: str) -> dict[str, str]:
    """The SHA-256 of each file that stands, by the manifests there and the manual's rule."""
    files, last = {}, {}
    for path, (_, read) in sorted(_readers(url).items()):
        lines = read().splitlines() if path.startswith(MANIFESTS) and path.endswith("jsonl") else []
        for entry in map(json.loads, lines):
            if last.get(key := entry["output_id"]) != "collected":
                last[key] = entry["event"]
            if entry["event"] == "delivered":
                files[key] = entry["files"]
    good = (key for key, event in last.items() if event in ("delivered", "reinstated"))
    return {file["path"]: file["sha256"] for key in good for file in files[key]}


class Caller(Protocol):
    """What productions need of the load beside which they run."""

    ending: threading.Event
    given_up: threading.Event

    def call(self, request: Callable[[], object], kind: str, **what: object) -> None: ...


class Productions:
    def __init__(
        self, recorder: Recorder, client: Client, load: Caller, record: Path, urls: Sequence[str]
    ) -> None:
        self._recorder, self._client, self._load = recorder, client, load
        self._record, self._urls = record, urls
        self._numbers, self._known = itertools.count(), {}
        self.paths = PATHS
        self.is_plain = False  # if so, none has a `function` or `in_place`
        self._plans: list[dict] = []
        for release in ("good", "bad"):
            (path := Path(self._release(release))).parent.mkdir(parents=True, exist_ok=True)
            path.write_text(release)

    def add_hook(self) -> None:
        program = ["env", f"PYTHONPATH={ROOT}", sys.executable, "-S", "-m", "checker.hook"]
        hook = SetHook(name="checker", program=[*program, str(self._record)], on=["ends"])
        self._client.command(hook)
        self._recorder.add("hook")

    def _command(self, release: str, as_function: bool) -> list[str]:
        if as_function:
            return ["{function}", f"checker.maker:{release}"]
        release = "{sent}/release" if release == "sent" else release
        words = [sys.executable, "-S", "-m", "checker.maker", self._record, TASK_S, release]
        return [*map(str, words), "{inputs}"]

    def _release(self, release: str) -> str:
        """Give the path of a file to send, which makes a run a good or a bad one."""
        return str(self._record / "releases" / release / "release")

    def _plan(self, draw: random.Random, number: int, files: int) -> dict:
        count = draw.randint(8 + files // 100, 12 + files // 25)
        first = draw.randrange(1, files - count)
        make, merge = (f"{PRODUCED}{word}{number}" for word in ("make", "merge"))
        delivered = [merge, make][: draw.randint(1, 2)] if self._urls else []
        return {
            "make": make,
            "merge": merge,
            "tasks": {f"t{n}": n for n in range(first, first + count)},
            "redo": REDOS[number % len(REDOS)],
            "intermediate": draw.random() < 0.5,
            "discard_unread": number % 3 == 2,  # the step leaves a file of each output out
            "destinations": {
                name: {
                    "url": f"{draw.choice(self._urls)}/{name}",
                    "path": draw.choice(self.paths),
                    "drop": draw.random() < 0.5,
                }
                for name in delivered
            },
            "functions": [] if self.is_plain else FUNCTIONS[number % len(FUNCTIONS)],
            "in_place": number % 3 != 2 and not self.is_plain,
        }

    def _submit(self, plan: dict, name: str, bad: bool, keys: dict) -> None:
        keys = {f"destination.{k}": v for k, v in plan["destinations"].get(name, {}).items()} | keys
        release = "bad" if bad else "good"
        as_function = ("make" if name == plan["make"] else "merge") in plan["functions"]
        keys = {"name": name, "command": self._command(release, as_function), **keys}
        keys |= {f"env.{k}": v for k, v in payload.environment(self._record, TASK_S).items()}
        if plan["in_place"]:
            keys["in_place"] = True
        if plan["redo"] == "sent":
            keys["command"] = self._command("sent", as_function)
            keys["send"] = [self._release(release)]
        with tempfile.TemporaryDirectory() as folder:
            pairs = [f"{task},{archive.name(n)}" for task, n in plan["tasks"].items()]
            Path(folder, "tasks.csv").write_text("\n".join(["task,file", *pairs]))
            path = Path(folder, "campaign.toml")
            path.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in keys.items()))
            self._ask(name, "submit", lambda: self._client.submit(path))

    def _ask(self, name: str, verb: str, request: Callable[[], object], **what: object) -> None:
        self._load.call(request, kind="order", campaign=name, verb=verb, **what)

    def _order(self, name: str, verb: str, command: Amend | Collect | Redo, **what: object) -> None:
        sent = msgspec.to_builtins(command)
        self._ask(name, verb, lambda: self._client.command(command), command=sent, **what)

    def _look(self, plan: dict, moment: str) -> dict[str, list[dict]] | None:
        """Both manifests, and then the destinations."""
        asked = self._recorder.now()
        try:
            rows = {
                name: self._client.manifest(name).select(COLUMNS).to_pylist()
                for name in (plan["make"], plan["merge"])
            }
        except Unavailable:
            return None
        there, listed = {}, {}
        for name, destination in plan["destinations"].items():
            with suppress(obstore.exceptions.GenericError):  # the store is down
                if moment != "under-way":
                    listed[name] = standing(destination["url"])
                there[name] = contents(destination["url"], self._known)
        shown = {
            name: {r["task"]: [r["attempt"], r["delivered"]] for r in its if committed(r)}
            for name, its in rows.items()
        }
        whole = {} if moment == "under-way" else {"rows": rows, "listed": listed}
        self._recorder.add(
            "progress", asked=asked, make=plan["make"], moment=moment, shown=shown, there=there,
            **whole,
        )  # fmt: skip
        return rows

    def _look_until(self, plan: dict, enough: Callable[[dict], bool], moment: str) -> dict | None:
        while not self._load.given_up.is_set():
            if (rows := self._look(plan, moment)) and enough(rows):
                return rows
            time.sleep(LOOK_GAP_S)
        return None

    def _ended(self, plan: dict) -> bool:
        with suppress(TimeoutError, Unavailable):
            self._client.wait([plan["make"], plan["merge"]], timeout_s=LOOK_GAP_S)
            return True
        return False

    def _produce(self, draw: random.Random, number: int, plan: dict) -> None:
        make, merge, how = plan["make"], plan["merge"], plan["redo"]
        keys = {"inputs.tasks": "tasks.csv"}
        keys |= {key: plan[key] for key in ("intermediate", "discard_unread")}
        # Only an intermediate output waits for a step that has yet to be submitted.
        drops_later = plan["destinations"].get(make, {}).get("drop") and not plan["intermediate"]
        keys |= {"destination.drop": False} if drops_later else {}
        self._submit(plan, make, how in ("sent", "amended", "command"), keys)
        keys = {"inputs.outputs_of": make, "inputs.files": ["out"], "inputs.files_per_task": 4}
        self._submit(plan, merge, how == "step", keys)
        if drops_later:
            self._order(
                make, "amend", Amend(campaign=make, destination=DestinationChange(drop=True))
            )
        goal = draw.randint(1, len(plan["tasks"]) // 4)
        rows = self._look_until(
            plan, lambda rows: sum(map(committed, rows[merge])) >= goal, "under-way"
        )
        if not rows:
            return
        name = merge if how == "step" else make
        good = self._command("good", "fix" in plan["functions"])
        if how == "amended":
            self._order(name, "amend", Amend(campaign=name, command=good))
        if how == "sent":
            change = SettingsChange(send=[self._release("good")])
            self._order(name, "amend", Amend(campaign=name, settings=change))
        done = {row["task"]: row["attempt"] for row in rows[make] if committed(row)}
        named = {task: done[task] for task in list(done)[::3]} if how == "tasks" else {}
        redo = Redo(
            campaign=name,
            name=f"{PRODUCED}fix{number}",
            revision=None if named else 1,
            tasks=list(named) or None,
            command=good if how in ("command", "step") else None,
        )
        self._order(name, "redo", redo, attempts=list(named.values()))
        for _ in range(2):  # beside the redo's deliveries, and after them
            for name in plan["destinations"]:
                self._order(name, "collect", Collect(campaign=name))
            ended = self._look_until(plan, lambda _: self._ended(plan), "under-way")
        if ended:
            self._look_until(plan, bool, "ended")

    def run(self, seed: int, files: int) -> None:
        """One production after another, until the load ends."""
        while not self._load.ending.is_set():
            self.produce(seed, files, next(self._numbers))

    def produce(self, seed: int, files: int, number: int) -> None:
        draw = random.Random(f"{seed} production {number}")
        plan = self._plan(draw, number, files)
        self._recorder.add("production", **plan)
        self._plans.append(plan)
        self._produce(draw, number, plan)

    def note_inherited(self) -> None:
        """Record the files that an earlier release has left at the destinations."""
        for plan in self._plans:
            for name, to in plan["destinations"].items():
                self._recorder.add("inherited", campaign=name, there=contents(to["url"], {}))

    def close_books(self) -> None:
        for plan in self._plans:
            self._look(plan, "last")


def committed(row: dict) -> bool:
    return row["state"] == "committed"
