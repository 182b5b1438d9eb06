"""Every kind of fault on every kind of node, on stand-ins for machines, over TLS."""

import re
import shutil
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from operator import methodcaller
from pathlib import Path
from typing import Any

from carousel.client import Client
from carousel.errors import Unavailable
from carousel.protocol.status import CampaignStatus
from checker import access, archive, payload, repair, services
from checker.load import Load
from checker.local import noted, until
from checker.machines import CAROUSEL, CLIENTS, Firewall, Machine, call, corrupt
from checker.record import Recorder

SHORT_S = 7
OUTAGE_S = 15
TIME_SCALE = 400

Held = Iterator[None]


def scaled(megabytes: int) -> str:
    return f"{megabytes * archive.SCALE}MB"


SIZES = [f"--cap={scaled(12)}", "--output-size=2GB", "--slots=0", f"--time-scale={TIME_SCALE}"]


def both_ways(one: Machine, others: list[Machine]) -> list[tuple[Machine, Machine]]:
    return [(one, other) for other in others] + [(other, one) for other in others]


class Lab:
    one_disk = True  # every machine sees the same folders

    def __init__(
        self, recorder: Recorder, record: Path, folder: Path, machines: list[Machine], files: int,
        network: Firewall,
    ) -> None:  # fmt: skip
        self.recorder, self.network, self.cluster = recorder, network, folder / "cluster"
        self.machines = {machine.name: machine for machine in machines}
        self.files, self.record, self._stack = files, record, ExitStack()
        self.program = CAROUSEL  # of the release that the cluster runs
        self._services: dict[str, services.Service] = {}

    @contextmanager
    def running(
        self,
        options: Sequence[str] = (),
        drive_bytes_per_s: int | None = None,
        spare: int = 0,
        store: bool = False,
        dialect: str | None = None,
    ) -> Held:
        """Sets the cluster up as the manual says, with further options for `init`.

        The load never reads the spare files, which have cartridges of their own. `store` adds an
        object store, and `dialect` puts the tape behind a site's REST API.
        """
        folder = self.cluster.parent
        self.keeper = CLIENTS if dialect else self.machines["tape"]
        self.library = folder / ("site" if dialect else "tape/cluster") / "tape"
        self.on(self.keeper, lambda: self._describe(options, drive_bytes_per_s, spare, dialect))
        self._spread(self.keeper)
        for standby in [] if dialect or self.one_disk else self.of("tape")[1:]:
            self.on(standby, self._fill_library)
        with self._stack:
            if store:
                self._serve("store", services.object_store(folder))
            if dialect:
                self._serve("site", self._tape_site(dialect))
            self.client = self._stack.enter_context(Client(self.cluster))
            self.owner = Load(self.recorder, self.client, self.record, self.files)
            for machine in self.of():
                self._install(machine)
            self.until_whole("the first start")
            self.on(CLIENTS, self._add_inventory)
            yield

    def on(self, machine: Machine, action: Callable[[], Any]) -> Any:
        """Does it once, where that machine's files are. Its result must be fit for JSON."""
        return action()

    def _spread(self, keeper: Machine) -> None:
        """Gives every machine the folder that `init` made on this one. Here they all share it."""

    def _describe(
        self, options: Sequence[str], drive_bytes_per_s: int | None, spare: int, dialect: str | None
    ) -> None:
        hosts = [
            f"--{option}={','.join(machine.address for machine in self.of(kind))}"
            for option, kind in (("coordinators", "coordinator"), ("storage", "storage"))
        ]
        self.carousel(
            "init", *hosts, *SIZES, *options, "--tls", f"--tape-services={len(self.of('tape'))}"
        )
        folder, config = self.cluster.parent, self.cluster / "cluster.toml"
        if drive_bytes_per_s:
            key, rate = "drive_bytes_per_s = ", drive_bytes_per_s * archive.SCALE
            config.write_text(re.sub(key + r"\d+", f"{key}{rate}", config.read_text()))
        self.carousel("library", "ingest", archive.write(folder, self.files))
        if spare:
            raw = archive.write(folder / "spare", spare, first=self.files)
            listing, size = self.cluster / "spare.csv", f"--cartridge-size={scaled(4)}"
            self.carousel("library", "ingest", raw, "--inventory", listing, size)
        if dialect:
            # The library goes to a site, and the cluster's tape service becomes a gateway to it.
            (self.cluster / "tape").rename(folder / "library")
            shutil.copytree(self.cluster, folder / "site")
            (folder / "library").rename(self.library)
            token = self.cluster / "site.token"
            token.write_text("checker")
            gateway = (
                f'[tape]\nkind = "rest"\nurl = "http://127.0.0.1:{services.SITE_PORT}"\n'
                f'token_file = "{token}"\nstaged_bytes = "{scaled(50)}"\n'
                f"time_scale = {TIME_SCALE}\n\n"
            )
            config.write_text(re.sub(r"\[tape\]\n(.+\n)+\n", gateway, config.read_text()))

    def _fill_library(self) -> None:
        """The same files give the same cartridges on another machine."""
        folder = self.cluster.parent
        raw = archive.write(folder, self.files)
        self.carousel("library", "ingest", raw, "--inventory", folder / "again.csv")

    def _add_inventory(self) -> None:
        for listing in sorted(self.cluster.glob("*.csv")):
            self.carousel("inventory", "add", listing)

    def _serve(self, name: str, service: services.Service) -> None:
        service.start()
        self._stack.callback(service.stop)
        self._services[name] = service

    def _tape_site(self, dialect: str) -> services.Service:
        site, token = self.library.parent, self.cluster / "site.token"
        words = [CAROUSEL, "library", "serve", "--cluster", site, "--dialect", dialect]
        words += ["--token-file", token, "--port", services.SITE_PORT]
        return services.Service(words, services.SITE_PORT, site / "site.log")

    def strike_service(self, name: str, how: str, seconds: float = SHORT_S) -> None:
        def hold() -> None:
            with self._services[name].struck(how):
                time.sleep(seconds)

        with noted(self.recorder, "service", name, how):
            self.on(CLIENTS, hold)
            self.mend()

    def _install(self, machine: Machine) -> None:
        machine.program = self.program
        machine.install(self.cluster)
        self._stack.callback(machine.halt)
        self.machines[machine.name] = machine
        machine.start()

    def add(self, name: str) -> None:
        machine = Machine(name, len(self.machines) + 1, self.cluster.parent, self.record)
        self.carousel("node", "add", name, "--host", machine.address)
        self._install(machine)
        self.mend()

    def carousel(self, *words: object) -> None:
        call(self.program, *words, "--cluster", self.cluster)

    def attempt(self, schedule: Callable[["Lab"], None]) -> bool:
        """A cluster that does not recover ends the schedule, and the record is still judged."""
        try:
            schedule(self)
        except (TimeoutError, Unavailable) as error:
            self.recorder.add("error", message=repr(error))
            return False
        return True

    def storage_state(self, machine: Machine) -> str:
        return next(n.state for n in self.client.status().storage if n.name == machine.name)

    def campaign(self, name: str) -> CampaignStatus:
        return next(c for c in self.client.status().campaigns if c.name == name)

    def of(self, *kinds: str) -> list[Machine]:
        return [m for m in self.machines.values() if m.kind in kinds or not kinds]

    def find(self, who: str) -> Machine:
        roles = self.on(
            CLIENTS, lambda: {c.role: c.name for c in self.client.status().coordinators}
        )
        return self.machines[roles.get(who, who)]

    def look(self) -> repair.View:
        return repair.look(self.cluster, access.urls(self.cluster).keys() - self.machines.keys())

    def whole(self) -> bool:
        return not self.look().pending(len(self.of("worker")))

    def until_whole(self, what: str) -> None:
        self.on(CLIENTS, lambda: until(self.whole, what))

    def mend(self) -> None:
        """Starts what has stopped, as systemd would, and waits for repairs and new commits."""
        for machine in self.of():
            machine.start()
        self.on(CLIENTS, lambda: repair.wait(self.look, len(self.of("worker"))).leader)

    @contextmanager
    def stopped(self, machine: Machine, how: str) -> Held:
        machine.stop(signal.SIGTERM if how in ("stop", "restart") else signal.SIGKILL)
        if how in ("wipe", "rollback"):
            machine.replace_disk("old" if how == "rollback" else None)
        yield

    @contextmanager
    def powered_off(self, machines: list[Machine]) -> Held:
        with self.network.dropping([link for m in machines for link in both_ways(m, self.of())]):
            for step in map(methodcaller, ("halt", "lose_unsynced", "remount")):
                for machine in machines:
                    step(machine)
            yield

    @contextmanager
    def restarted_with(self, worker: Machine, **env: str) -> Held:
        worker.stop(signal.SIGTERM)
        worker.start(**env)
        self.mend()
        yield
        worker.stop(signal.SIGTERM)

    def skewed(self, worker: Machine, offset: str) -> AbstractContextManager:
        library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        return self.restarted_with(
            worker,
            LD_PRELOAD=str(library),
            FAKETIME=offset,
            FAKETIME_DONT_FAKE_MONOTONIC="1",
            FAKETIME_FORCE_MONOTONIC_FIX="0",
        )

    @contextmanager
    def failing(self, worker: Machine) -> Held:
        with self.restarted_with(worker, **{payload.FAIL: "1"}):
            until(lambda: self.client.status().pools[0].quarantined, "the host to be barred")
            yield

    @contextmanager
    def moved(self, coordinator: Machine, told: Sequence[str] = ()) -> Held:
        """Its machine is gone for good, and another takes its name at a new address.

        `told` has the kinds of machine that get the new cluster.toml, if not all do.
        """
        coordinator.stop()
        coordinator.replace_disk(None)
        coordinator.address = coordinator.address.replace("127.0.0.", "127.0.1.")
        self.carousel("replace-coordinator", coordinator.name, "--host", coordinator.address)
        shutil.rmtree(coordinator.cluster)
        self.carousel("bundle", coordinator.name, "--to", coordinator.cluster)
        for machine in self.of(*told):
            shutil.copy(self.cluster / "cluster.toml", machine.cluster)
        yield

    @contextmanager
    def corrupted(self, node: Machine) -> Held:
        """Changes a byte in its staged copies and its large outputs, which must be replaced."""

        def staged() -> list[Path]:
            return [path for path in (node.data / "buffer").iterdir() if path.suffix != ".part"]

        until(lambda: len(staged()) > 1 and len(node.large_outputs()) > 1, "something to corrupt")
        spoiled = corrupt(staged() + node.large_outputs())
        self.client.audit()
        yield
        until(lambda: not spoiled(), "the corrupt copies to go")

    def unlinked(self, one: Machine, other: Machine) -> AbstractContextManager:
        """Cuts two coordinators apart, and leaves their etcd members in touch."""
        config = access.config(self.cluster)
        ports = ",".join({str(c["port"]) for c in config["coordinator"]})
        return self.network.dropping(both_ways(one, [other]), ports)

    def holding(self, m: Machine, how: str) -> AbstractContextManager:
        others = [other for other in self.of() if other is not m]
        peers = [other for other in self.of("coordinator") if other is not m]
        config = access.config(self.cluster)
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
            "cut-leader": lambda: self.network.dropping(both_ways(m, [self.find("leader")])),
            "mute-to-leader": lambda: self.network.dropping([(m, self.find("leader"))]),
            "deaf-to-leader": lambda: self.network.dropping([(self.find("leader"), m)]),
            "cut-storage": lambda: self.network.dropping(both_ways(m, self.of("storage"))),
            "cut-etcd": lambda: self.network.dropping(both_ways(m, peers), etcd_ports),
            "power": lambda: self.powered_off([m]),
            "full": m.full_disk,
            "move": lambda: self.moved(m),
            "corrupt": lambda: self.corrupted(m),
            "twin": m.twinned,
            "failing": lambda: self.failing(m),
            "days-ahead": lambda: self.skewed(m, "+2d"),
            "days-behind": lambda: self.skewed(m, "-2d"),
        }
        return ways[how]() if how in ways else self.stopped(m, how)

    @contextmanager
    def struck(self, *machines: Machine, how: str) -> Held:
        with ExitStack() as notes:
            for machine in machines:
                notes.enter_context(noted(self.recorder, machine.kind, machine.name, how))
            with ExitStack() as faults:
                for machine in machines:
                    faults.enter_context(self.holding(machine, how))
                yield
            self.mend()

    def strike(self, who: str, how: str, seconds: float = SHORT_S) -> None:
        with self.struck(self.find(who), how=how):
            time.sleep(seconds)

    def save_disks(self, *kinds: str) -> None:
        for machine in self.of(*kinds):
            with noted(self.recorder, machine.kind, machine.name, "copy-disk"):
                with machine.signalled(signal.SIGSTOP, node=True, etcd=True):
                    machine.save("old")
                self.mend()

    def back_up(self, then_s: float = OUTAGE_S) -> None:
        path = self.cluster / "catalog.tar"
        with noted(self.recorder, "backup", "catalog", "take"):
            self.on(self.machines["c1"], lambda: self.carousel("backup", path))
        time.sleep(then_s)

    def outage(self, how: str) -> None:
        with noted(self.recorder, "majority", "all", how):
            time.sleep(OUTAGE_S)
