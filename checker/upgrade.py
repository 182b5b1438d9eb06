"""A cluster of an earlier release is upgraded half-way through campaigns, steps and redos.

The load's client is of this release, so until the upgrade a `Bridge` stands in for it.
"""

import itertools
import json
import random
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from carousel.errors import Unavailable
from carousel.protocol.commands import Amend, Redo
from checker import access, load, production
from checker.lab import SHORT_S, Held, Lab
from checker.local import noted, until
from checker.machines import CAROUSEL
from checker.poll import winners
from checker.weeks import note_refusal

# Past the default storage_grace_s.
INSTALL_S = 70
# The load's own numbers stay below these. Those that would send files are left out.
PRODUCTIONS = [
    n for n in range(1_000, 1_008) if production.REDOS[n % len(production.REDOS)] != "sent"
]
STOPS = ("worker", "coordinator", "tape", "storage")


class Bridge:
    """Does a Client's work for a production, by the earlier release's program and plain HTTP."""

    def __init__(self, lab: Lab) -> None:
        self._lab = lab

    def __getattr__(self, name: str) -> object:
        if self._lab.program == CAROUSEL:
            return getattr(self._lab.client, name)
        earlier = {"submit": self._submit, "command": self._command, "manifest": self._manifest}
        return earlier.get(name, self._later)

    def _later(self, *_: object, **__: object) -> None:
        time.sleep(1)
        raise Unavailable("this waits for the upgrade")

    def _submit(self, path: Path) -> None:
        self._lab.carousel("submit", path)

    def _command(self, command: msgspec.Struct) -> dict:
        if not isinstance(command, Amend | Redo):
            self._later()
        keys = ("type", "campaign", "name", "revision", "tasks", "command")
        body = {key: value for key, value in msgspec.to_builtins(command).items() if key in keys}
        if isinstance(command, Amend) and command.destination:
            body["destination"] = {"drop": command.destination.drop}
        return json.loads(self._ask("/v1/commands", json.dumps(body).encode()))

    def _manifest(self, campaign: str) -> pa.Table:
        return pq.read_table(pa.BufferReader(self._ask(f"/v1/campaigns/{campaign}/manifest")))

    def _ask(self, path: str, body: bytes | None = None) -> bytes:
        cluster, failures = self._lab.cluster, []
        for url in access.urls(cluster).values():
            request = urllib.request.Request(url + path, body, access.headers(cluster))
            try:
                with access.opener(cluster).open(request) as response:
                    return response.read()
            except OSError as error:
                failures.append(str(error))
        raise Unavailable("; ".join(failures))


@contextmanager
def run(lab: Lab, seed: int, destinations: list[str], begin_poll: Callable[[], None]) -> Held:
    """Begin work on the earlier release, upgrade, and see that work through beside the load."""
    bridge, draw = Bridge(lab), random.Random(seed)
    owner = load.Load(lab.recorder, bridge, lab.record, lab.files)
    productions = production.Productions(lab.recorder, bridge, owner, lab.record, destinations)
    productions.paths = [path for path in productions.paths if "{output_id}" not in path]
    productions.is_plain = True
    # The load gives the others a `script` or a `function`, which 0.3.0 lacks.
    names = (f"early{n}" for n in itertools.count())
    plain = (it for it in names if load.way_of(it) == "command")
    campaigns = dict(zip(plain, ("single", "several", "shared"), strict=False))

    def redos() -> int:
        status = subprocess.check_output(
            [lab.program, "status", "--json", "--cluster", lab.cluster]
        )
        return sum("fix" in one["name"] for one in json.loads(status)["campaigns"])

    def installed() -> None:
        productions.note_inherited()
        begin_poll()

    with ThreadPoolExecutor(len(PRODUCTIONS)) as pool, ExitStack() as stack:
        stack.callback(owner.given_up.set)
        made = [pool.submit(productions.produce, seed, lab.files, n) for n in PRODUCTIONS]
        for name, shape in campaigns.items():
            owner.submit(name, load.draw_tasks(draw, shape, lab.files), 3.0)
        mix(lab)
        until(lambda: redos() >= 2, "redos on the earlier release", pause_s=1)
        for name in campaigns:
            call = {"node": "c1", "asked": lab.recorder.now(), "campaign": name}
            lab.recorder.add("manifest", **call, changed=winners(bridge.manifest(name)))
        upgrade(lab, installed)
        yield
        for future in made:
            future.result(load.SETTLE_S)
        productions.close_books()


def afterwards(lab: Lab) -> None:
    """The log and the outputs are now of both releases, and must be copied as such."""
    for who in ("leader", "s2"):
        lab.strike(who, "wipe")


def mix(lab: Lab) -> None:
    """This release's client, worker and coordinator meet the earlier release's cluster."""
    note_strangers(lab, CAROUSEL)
    machine = lab.machines["c3"]
    machine.stop(signal.SIGTERM)
    machine.program = CAROUSEL
    machine.start()

    def detail() -> str:
        return lab.look().members[machine.name].get("detail", "")

    until(lambda: "protocol" in detail(), "the upgraded coordinator to say what it waits for")


def note_strangers(lab: Lab, program: str) -> None:
    scratch = lab.cluster.parent / "stranger"
    for words in (["status"], ["worker", "--slots=1", "--scratch", scratch]):
        what = f"{program} {words[0]}"
        note_refusal(lab, what, "protocol", program, *words, "--cluster", lab.cluster)


def upgrade(lab: Lab, installed: Callable[[], None]) -> None:
    """Follow the changelog. Then the earlier release meets this one's cluster, and its folders."""
    earlier = lab.program
    lab.back_up(0)
    lab.recorder.add("exits", nodes=[machine.name for machine in lab.of() if not machine.running])
    with ExitStack() as notes:
        for kind in ("storage", "tape", "worker"):
            notes.enter_context(noted(lab.recorder, kind, "all", "restart"))
        for kind in STOPS:
            for machine in lab.of(kind):
                machine.stop(signal.SIGTERM)
                machine.program = CAROUSEL
        with noted(lab.recorder, "majority", "upgrade", "install"):
            time.sleep(INSTALL_S)
        installed()
        for kind in reversed(STOPS):
            for machine in lab.of(kind):
                machine.start()
            time.sleep(SHORT_S if kind == "storage" else 0)
        lab.until_whole("the upgraded cluster")
    lab.program = CAROUSEL
    note_strangers(lab, earlier)
    for machine in map(lab.machines.get, ("c1", "s1", "tape")):
        with machine.signalled(signal.SIGSTOP, node=True, etcd=True):
            machine.save("upgraded")
        words = [machine.name, "--data", machine.home / "upgraded", "--cluster", machine.cluster]
        note_refusal(lab, f"the earlier {machine.kind}", "format", earlier, machine.kind, *words)
