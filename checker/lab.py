"""Every kind of fault on every kind of node, on stand-ins for machines, over TLS."""

import signal
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from carousel.client import Client
from carousel.errors import Unavailable
from checker import archive
from checker.load import fetch
from checker.local import LAST_SAMPLE_S, checker, noted, until
from checker.machines import CAROUSEL, Machine, Network, call
from checker.record import Recorder

NAMES = ["c1", "c2", "c3", "s1", "s2", "s3", "s4", "tape", "w1", "w2"]
FILES = 1500
SHORT_S = 7
# Past the default link_lease_s plus worker_grace_s, and plus storage_grace_s.
WORKER_LOST_S, STORAGE_LOST_S = 35, 80
OUTAGE_S = 15
PILOTS = 70

Held = Iterator[None]


def both_ways(one: Machine, others: list[Machine]) -> list[tuple[Machine, Machine]]:
    return [(one, other) for other in others] + [(other, one) for other in others]


class Lab:
    def __init__(
        self, recorder: Recorder, machines: list[Machine], network: Network, client: Client
    ) -> None:
        self.recorder, self.network, self.client = recorder, network, client
        self.machines = {machine.name: machine for machine in machines}

    def of(self, *kinds: str) -> list[Machine]:
        return [m for m in self.machines.values() if m.kind in kinds or not kinds]

    def find(self, who: str) -> Machine:
        roles = {c.role: c.name for c in self.client.status().coordinators}
        return self.machines[roles.get(who, who)]

    def whole(self) -> bool:
        try:
            status = self.client.status()
        except Unavailable:
            return False
        serving = {c.name for c in status.coordinators if c.role in ("leader", "follower")}
        serving |= {node.name for node in status.storage if node.state == "up"}
        return (
            all(m.name in serving for m in self.of("coordinator", "storage"))
            and status.tape.connected
            and sum(pool.workers for pool in status.pools) >= len(self.of("worker"))
            and not any(campaign.outputs_degraded for campaign in status.campaigns)
        )

    def mend(self) -> None:
        """Starts what has stopped, as systemd would, and waits for repairs and new commits."""

        def committed() -> int:
            return sum(campaign.committed for campaign in self.client.status().campaigns)

        for machine in self.of():
            machine.start()
        until(self.whole, "every node to serve, and outputs to be repaired")
        goal = committed() + 100
        until(lambda: committed() >= goal, "more commits")
        until(self.whole, "outputs to be repaired")

    @contextmanager
    def stopped(self, machine: Machine, how: str) -> Held:
        machine.stop(signal.SIGTERM if how == "stop" else signal.SIGKILL)
        if how in ("wipe", "rollback"):
            machine.replace_disk("old" if how == "rollback" else None)
        yield

    @contextmanager
    def powered_off(self, machines: list[Machine]) -> Held:
        with self.network.dropping([link for m in machines for link in both_ways(m, self.of())]):
            for step in (Machine.halt, Machine.lose_unsynced, Machine.remount):
                for machine in machines:
                    step(machine)
            yield

    @contextmanager
    def skewed(self, worker: Machine, offset: str) -> Held:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        worker.stop(signal.SIGTERM)
        worker.start(
            LD_PRELOAD=str(library),
            FAKETIME=offset,
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
        )
        self.mend()
        yield
        worker.stop(signal.SIGTERM)

    def _holding(self, m: Machine, how: str) -> AbstractContextManager:
        others = [other for other in self.of() if other is not m]
        peers = [other for other in self.of("coordinator") if other is not m]
        config = tomllib.loads((m.cluster / "cluster.toml").read_text())
        etcd_ports = ",".join({str(c["etcd_peer_port"]) for c in config["coordinator"]})
        ways: dict[str, Callable[[], AbstractContextManager]] = {
            "pause": lambda: m.signalled(signal.SIGSTOP, node=True, etcd=True),
            "pause-python": lambda: m.signalled(signal.SIGSTOP, node=True, etcd=False),
            "pause-etcd": lambda: m.signalled(signal.SIGSTOP, node=False, etcd=True),
            "kill-etcd": lambda: m.signalled(signal.SIGKILL, node=False, etcd=True),
            "cut": lambda: self.network.dropping(both_ways(m, others)),
            "mute": lambda: self.network.dropping((m, other) for other in others),
            "deaf": lambda: self.network.dropping((other, m) for other in others),
            "cut-coordinators": lambda: self.network.dropping(both_ways(m, peers)),
            "cut-one-peer": lambda: self.network.dropping(both_ways(m, peers[:1])),
            "cut-storage": lambda: self.network.dropping(both_ways(m, self.of("storage"))),
            "cut-etcd": lambda: self.network.dropping(both_ways(m, peers), etcd_ports),
            "power": lambda: self.powered_off([m]),
            "full": m.full_disk,
            "days-ahead": lambda: self.skewed(m, "+2d"),
            "days-behind": lambda: self.skewed(m, "-2d"),
        }
        return ways[how]() if how in ways else self.stopped(m, how)

    def strike(self, who: str, how: str, seconds: float = SHORT_S) -> None:
        machine = self.find(who)
        with noted(self.recorder, machine.kind, machine.name, how):
            with self._holding(machine, how):
                time.sleep(seconds)
            self.mend()

    def save_disks(self, *kinds: str) -> None:
        for machine in self.of(*kinds):
            with noted(self.recorder, machine.kind, machine.name, "copy-disk"):
                with machine.signalled(signal.SIGSTOP, node=True, etcd=True):
                    machine.save("old")
                self.mend()

    def outage(self, how: str) -> None:
        with noted(self.recorder, "majority", "all", how):
            time.sleep(OUTAGE_S)


def crashes(lab: Lab) -> None:
    lab.save_disks("coordinator")
    for how in ("kill", "stop", "pause", "power", "wipe", "rollback", "full"):
        lab.strike("leader", how)
        lab.strike("follower", how)
    for how in ("pause-python", "pause-etcd", "kill-etcd"):
        lab.strike("leader", how)


def partitions(lab: Lab) -> None:
    for how in ("cut", "mute", "deaf"):
        lab.strike("leader", how, OUTAGE_S)
        lab.strike("follower", how)
    for how in ("cut-coordinators", "cut-one-peer", "cut-storage", "cut-etcd"):
        lab.strike("leader", how, OUTAGE_S)
    lab.strike("leader", "cut", WORKER_LOST_S)


def crowd(lab: Lab) -> None:
    """Enough workers that followers relay some of their links."""
    lab.find("w1").add_pilots(PILOTS)
    until(lambda: lab.client.status().pools[0].workers > PILOTS, "the pilots")
    for how, seconds in (("kill", SHORT_S), ("pause", WORKER_LOST_S), ("cut", WORKER_LOST_S)):
        lab.strike("follower", how, seconds)
        lab.strike("leader", how, OUTAGE_S)


def storage(lab: Lab) -> None:
    lab.save_disks("storage")
    faults = ["kill", "pause", "power", "wipe", "mute", "rollback", "full", "deaf", "wipe", "stop"]
    for number, how in enumerate(faults):
        lab.strike(f"s{number % 4 + 1}", how)
    lab.strike("s1", "cut", STORAGE_LOST_S)
    lab.strike("s2", "cut-coordinators", STORAGE_LOST_S)


def others(lab: Lab) -> None:
    for how in ("kill", "power", "mute", "deaf", "full"):
        lab.strike("w1", how)
        lab.strike("tape", how)
    for how in ("pause", "cut"):
        lab.strike("w2", how, WORKER_LOST_S)
        lab.strike("tape", how, OUTAGE_S + 5)
    lab.strike("w1", "days-ahead")
    lab.strike("w1", "days-behind")


def outages(lab: Lab) -> None:
    coordinators = a, b, c = lab.of("coordinator")
    lab.save_disks("coordinator")
    with lab.network.dropping([*both_ways(a, [b, c]), *both_ways(b, [c])]):
        lab.outage("three-sides")
    lab.mend()
    with lab.powered_off(coordinators):
        lab.outage("power")
    lab.mend()
    blackout(lab, "power-all", never_back=None)
    for label in ("old", None):
        # b and c are a majority, and neither has what a and b acknowledged last.
        c.stop()
        time.sleep(SHORT_S)
        a.stop()
        b.stop()
        b.replace_disk(label)
        b.start()
        c.start()
        lab.outage("stale-majority")
        lab.mend()
    for machine in coordinators:
        machine.stop()
    for machine in coordinators:
        machine.save("current")
        machine.replace_disk("old")
        machine.start()
    lab.outage("all-rolled-back")
    for machine in coordinators:
        machine.stop()
        machine.replace_disk("current")
    lab.mend()
    blackout(lab, "leader-gone", never_back=lab.find("leader"))


def blackout(lab: Lab, how: str, never_back: Machine | None) -> None:
    with ExitStack() as notes:
        for machine in lab.of("storage", "worker", "tape"):
            notes.enter_context(noted(lab.recorder, machine.kind, machine.name, "power"))
        with lab.powered_off(lab.of()):
            lab.outage(how)
        if never_back:
            del lab.machines[never_back.name]
        lab.mend()


def lose_two_disks(lab: Lab) -> None:
    """Past the assumptions, once the books are closed: what is gone must be called gone."""
    gone = lab.of("storage")[:2]
    for machine in gone:
        machine.stop()
    for machine in gone:
        machine.replace_disk(None)
        machine.start()
    until(lambda: any(c.outputs_lost for c in lab.client.status().campaigns), "an output's loss")
    lab.client.audit()
    until(lab.whole, "the other outputs to be repaired")
    status = lab.client.status()
    for name in (campaign.name for campaign in status.campaigns):
        rows = lab.client.manifest(name).select(["task", "sha256", "output"]).to_pylist()
        fetched = fetch(lab.client, name)
        lab.recorder.add("loss", campaign=name, rows=rows, alarms=status.alarms, **fetched)


PARTS = {part.__name__: part for part in (crashes, partitions, crowd, storage, others, outages)}


def run(recorder: Recorder, record: Path, folder: Path, part: str, seed: int) -> None:
    machines = [Machine(name, n, folder, record) for n, name in enumerate(NAMES, start=1)]
    network, cluster = Network(machines), folder / "cluster"
    hosts = [
        f"--{option}={','.join(m.address for m in machines if m.kind == kind)}"
        for option, kind in (("coordinators", "coordinator"), ("storage", "storage"))
    ]
    sizes = ["--cap=12MB", "--output-size=2GB", "--slots=0", "--time-scale=400"]
    call(CAROUSEL, "init", *hosts, *sizes, "--tls", "--cluster", cluster)
    call(CAROUSEL, "library", "ingest", archive.write(folder, FILES), "--cluster", cluster)
    library = folder / "tape" / "cluster" / "tape"
    with ExitStack() as stack:
        for machine in machines:
            machine.install(cluster)
            stack.callback(machine.halt)
        recorder.add("tapes", sha256=archive.fingerprint(library))
        lab = Lab(recorder, machines, network, stack.enter_context(Client(cluster)))
        for machine in machines:
            machine.start()
        until(lab.whole, "the first start")
        lab.client.add_inventory(cluster / f"{archive.DATASET}.csv")
        stack.enter_context(checker(record, "poll", cluster))
        load = stack.enter_context(checker(record, "load", cluster, FILES, seed))
        try:
            lab.mend()
            PARTS[part](lab)
        except (TimeoutError, Unavailable) as error:
            recorder.add("error", message=repr(error))
        (record / "stop").touch()
        load.wait()
        time.sleep(LAST_SAMPLE_S)
        if part == "storage":
            lose_two_disks(lab)
    recorder.add("tapes", sha256=archive.fingerprint(library))
