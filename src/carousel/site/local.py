"""Every node of a cluster as a process on this machine."""

import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

from carousel.client import Client
from carousel.client.transport import NoLeader
from carousel.common import files
from carousel.config import Site
from carousel.errors import CarouselError, Conflict, NotFound, Unavailable
from carousel.net import http, ports, process
from carousel.net.node_reports import RUN_FOLDER
from carousel.protocol.status import Status

READY_TIMEOUT_S = 120
STOP_TIMEOUT_S = 20  # then SIGKILL
POLL_S = 0.05
LOG_TAIL_BYTES = 10_000
LOG_TAIL_LINES = 8
CAROUSEL = (sys.executable, "-P", "-m", "carousel")


class NodeDied(CarouselError):
    """A process ended although nobody stopped it."""

    code = "node_died"


class Stragglers(Unavailable):
    """The cluster works, but some of its nodes have not joined."""


class TooFew(Unavailable):
    """The coordinators wait for nodes that do not run here."""


class LocalCluster:
    """Nodes are known by pid files in `run/`, so one process may stop what another started.

    Unless `detached`, the nodes stop when this process ends, however it ends. Each node leads a
    process group, and `kill` and `pause` hit the group, as a fault of its machine would.
    """

    def __init__(self, site: Site, journal: Path | None = None, detached: bool = False) -> None:
        self.site = site
        self._detached = detached
        self._commands = _commands(site, journal)
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._killed: set[str] = set()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    @property
    def names(self) -> list[str]:
        return list(self._commands)

    def add(self, name: str, argv: Sequence[str | Path]) -> None:
        """Make another process known, or give a node another command. `start` starts it."""
        self._commands[name] = [str(word) for word in argv]

    def log(self, name: str) -> Path:
        return self.site.folder / "logs" / f"{name}.log"

    def pid(self, name: str) -> int | None:
        """None unless the node is running."""
        try:
            pid, birth = self._pid_file(name).read_text().split()
        except (FileNotFoundError, ValueError):
            return None
        return int(pid) if _birth(int(pid)) == birth else None

    def start(self, *names: str) -> list[str]:
        """Start those of the nodes, by default all, that are not running, and name them."""
        wanted = [name for name in self._known(names) if self.pid(name) is None]
        for node in self.site.cluster.listeners:
            # Not just after `kill`, when a dying etcd may hold its port for a moment more.
            if node.name in wanted and node.name not in self._killed:
                _require_ports(node.name, node.listen or node.host, node.ports)
        for name in wanted:
            self._spawn(name)
        return wanted

    def wait_ready(self, timeout_s: float = READY_TIMEOUT_S) -> Status:
        """Return once there is a leader, and every node that runs has joined it."""
        deadline = time.monotonic() + timeout_s
        kind: type[Unavailable]
        with Client(self.site, patience_s=0) as client:
            while True:
                self.check()
                try:
                    status = client.status()
                    missing, kind = self._missing(status), Stragglers
                except Unavailable as error:
                    missing, kind = str(error), Unavailable
                    if isinstance(error, NoLeader) and self._awaits_only_stopped(error):
                        raise TooFew(missing) from None
                if not missing:
                    return status
                if time.monotonic() > deadline:
                    raise kind(f"not ready after {timeout_s:g} s: {missing}. See {self.log('*')}")
                time.sleep(2 * POLL_S)

    def wait_for_storage(self, timeout_s: float = READY_TIMEOUT_S) -> None:
        """Return once each storage node that was started here listens. That needs no leader."""
        deadline = time.monotonic() + timeout_s
        for node in self.site.cluster.storage:
            while node.name in self._children and not _listens(node.host, node.port):
                self.check()
                if time.monotonic() > deadline:
                    raise Unavailable(f"{node.name} does not listen. See {self.log(node.name)}")
                time.sleep(POLL_S)

    def has_majority(self) -> bool:
        """Say whether most coordinators run, and most of any witnesses."""
        members, witnesses = self.site.cluster.coordinator, self.site.cluster.witnesses
        if witnesses and 2 * sum(self.pid(it) is not None for it in witnesses) <= len(witnesses):
            return False
        return 2 * sum(self.pid(node.name) is not None for node in members) > len(members)

    def check(self) -> None:
        """Raise if a node that was started here has ended unasked, once for each."""
        for name, child in list(self._children.items()):
            if child.poll() is not None:
                child.communicate()
                del self._children[name]
                raise NodeDied(
                    f"{name} ended with status {child.returncode}. "
                    f"The end of {self.log(name)}:\n{_tail(self.log(name))}"
                )

    def stop(self, *names: str) -> list[str]:
        """Stop gracefully those of the nodes, by default all, that run, and name them."""
        recorded = [path.stem for path in self._pid_file("*").parent.glob("*.pid")]
        chosen = self._known(names) if names else list(dict.fromkeys([*self.names, *recorded]))
        running = [name for name in chosen if self.pid(name)]
        # Workers hand their work back to a leader, which then goes before it misses the others.
        # Whatever was added comes last, since the nodes may depend on it.
        cluster = self.site.cluster
        waves = (
            {worker.name for worker in cluster.worker},
            {node.name for node in cluster.coordinator},
            {*cluster.services, *(node.name for node in cluster.storage)},
            set(chosen),
        )
        for wave in waves:
            self._end([name for name in chosen if name in wave], signal.SIGTERM)
        return running

    def kill(self, name: str) -> None:
        self._killed.add(name)
        self._end(self._known([name]), signal.SIGKILL)

    def pause(self, name: str) -> None:
        self._signal(name, signal.SIGSTOP)

    def resume(self, name: str) -> None:
        self._signal(name, signal.SIGCONT)

    def wipe(self, name: str) -> None:
        """Give a stopped node an empty disk."""
        if self.pid(name):
            raise Conflict(f"{name} is running: stop it first")
        with suppress(FileNotFoundError):
            shutil.rmtree(self.site.data(*self._known([name])))

    def _awaits_only_stopped(self, refusal: NoLeader) -> bool:
        stopped = {name for name in self.names if not self.pid(name)}
        return any(map(stopped.issuperset, refusal.awaited_nodes))

    def _known(self, names: Sequence[str]) -> list[str]:
        for name in names:
            if name not in self._commands:
                raise NotFound(f"no node is named {name!r}: there are {', '.join(self.names)}")
        return list(names) or self.names

    def _pid_file(self, name: str) -> Path:
        return self.site.folder / RUN_FOLDER / f"{name}.pid"

    def _spawn(self, name: str) -> None:
        self._forget(name)
        for path in (self.log(name), self._pid_file(name)):
            files.make_folder(path.parent)
        with self.log(name).open("ab") as log:
            child = self._children[name] = subprocess.Popen(
                self._commands[name],
                stdin=subprocess.DEVNULL if self._detached else subprocess.PIPE,
                stdout=log,
                stderr=log,
                env=os.environ | ({} if self._detached else {process.LIFELINE: "1"}),
                start_new_session=True,
            )
        try:
            self._pid_file(name).write_text(f"{child.pid} {_birth(child.pid)}\n")
        except BaseException:  # nothing else could ever find it
            child.kill()
            self._forget(name)
            raise

    def _signal(self, name: str, number: signal.Signals) -> None:
        if pid := self.pid(name):
            with suppress(ProcessLookupError):
                # A graceful stop is the node's own affair, and it stops its children in order.
                (os.kill if number == signal.SIGTERM else os.killpg)(pid, number)

    def _end(self, names: list[str], number: signal.Signals) -> None:
        for name in names:
            self._signal(name, number)
            self.resume(name)
        deadline = time.monotonic() + STOP_TIMEOUT_S
        for name in names:
            while self.pid(name):
                if time.monotonic() > deadline:
                    self._signal(name, signal.SIGKILL)
                time.sleep(POLL_S / 5)
            self._forget(name)

    def _forget(self, name: str) -> None:
        if child := self._children.pop(name, None):
            child.communicate()
        self._pid_file(name).unlink(missing_ok=True)

    def _missing(self, status: Status) -> str:
        joined = {node.name for node in status.coordinators if node.role in ("leader", "follower")}
        joined |= {n.name for n in status.storage if n.state not in ("away", "written_off")}
        joined |= {service.name for service in status.tape.services if service.state != "away"}
        for pool in status.pools:
            here = [w.name for w in self.site.cluster.worker if w.pool == pool.name]
            if pool.workers >= sum(self.pid(name) is not None for name in here):
                joined.update(here)
        nodes = _commands(self.site, None)
        absent = [name for name in nodes if name not in joined and self.pid(name)]
        return f"waiting for {', '.join(absent)}" if absent else ""


def _commands(site: Site, journal: Path | None) -> dict[str, list[str]]:
    recorded = ["--journal", str(journal.resolve())] if journal else []
    words = {node.name: ["coordinator", node.name] for node in site.cluster.coordinator}
    words |= {node.name: ["storage", node.name, *recorded] for node in site.cluster.storage}
    words |= {name: ["tape", name, *recorded] for name in site.cluster.services}
    for worker in site.cluster.worker:
        words[worker.name] = [
            *("worker", "--name", worker.name, "--pool", worker.pool),
            *("--slots", str(worker.slots), "--scratch", str(site.data(worker.name)), *recorded),
        ]
    for worker in site.cluster.worker[1:]:  # two must not hand out the same devices
        words[worker.name] += ["--gpus", "none"]
    return {name: [*CAROUSEL, *own, "--cluster", str(site.folder)] for name, own in words.items()}


def _listens(host: str, port: int) -> bool:
    with suppress(OSError), socket.create_connection((host, port), http.CONNECT_TIMEOUT_S):
        return True
    return False


def _require_ports(name: str, host: str, numbers: Iterable[int]) -> None:
    for port in numbers:
        try:
            ports.bind(host, port).close()
        except OSError as error:
            raise http.cannot_listen(name, host, port, error) from None


def _birth(pid: int) -> str | None:
    """When a live process started, which tells it from a later one with the same number."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    state, threads, started = fields[0], fields[17], fields[19]
    # A zombie's other threads may still hold its ports and locks.
    return None if state == "Z" and threads == "1" else started


def _tail(path: Path) -> str:
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - LOG_TAIL_BYTES))
        lines = file.read().decode(errors="replace").splitlines()
    return "\n".join(lines[-LOG_TAIL_LINES:])
