"""Stand-ins for machines, for root in a private network and mount namespace.

Each has a loopback address, a group id that marks its packets, and an ext4 image of its own. So
packets can be dropped in silence, a disk can fill, and a power cut loses what was not fsynced.
"""

import fcntl
import glob
import os
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

from checker import tape_reads
from checker.local import until

FIRST_GROUP, MOST_MACHINES = 61_000, 30
DISK_BYTES = 3 * 2**30
MTU = 1500
SLOTS, POOL = 16, "default"
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2
WATCHER_START_S = 1
STUTTER_S, STUTTER_GAP_S = 0.9, 0.01
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
KINDS = {"c": "coordinator", "s": "storage", "w": "worker", "t": "tape", "-": "clients"}
CAROUSEL = shutil.which("carousel", path=f"{os.environ['PATH']}:{Path(sys.executable).parent}")


def call(*words: object, **options: object) -> None:
    subprocess.run(list(map(str, words)), check=True, stdout=sys.stderr, **options)


def corrupt(paths: list[Path]) -> Callable[[], bool]:
    """Changes each file's last byte. The function returned says whether any is still on disk."""
    spoiled = {}
    for path in paths:
        with suppress(FileNotFoundError), path.open("r+b") as file:
            data = file.read()
            spoiled[path] = data[:-1] + bytes([data[-1] ^ 1])
            os.pwrite(file.fileno(), spoiled[path], 0)

    def there(path: Path) -> bool:
        with suppress(FileNotFoundError):
            return path.read_bytes() == spoiled[path]
        return False

    return lambda: any(map(there, spoiled))


class Machine:
    def __init__(self, name: str, number: int, folder: Path, record: Path) -> None:
        self.name, self.number, self.kind = name, number, KINDS[name[0]]
        self.address = f"127.0.0.{10 + number}"
        self.home, self._record = folder / name, record
        self.cluster, self.disk = self.home / "cluster", self.home / "disk"
        self.data = self.disk / "data"
        self._image = self.home / "disk.img"
        self.program = CAROUSEL
        self.has_exited = False  # a process of it has ended without being stopped
        self._node: subprocess.Popen | None = None
        self._watcher: subprocess.Popen | None = None
        self._pilots: list[subprocess.Popen] = []

    def install(self, origin: Path) -> None:
        self.disk.mkdir(parents=True)
        call("mkfs.ext4", "-q", "-m0", self._image, DISK_BYTES // 1024)
        self._mount()
        part = "worker" if self.kind == "worker" else self.name
        call(self.program, "bundle", part, "--to", self.cluster, "--cluster", origin)
        if self.kind == "coordinator":
            shutil.move(self.cluster / "data" / self.name, self.data)
        elif self.kind == "tape" and (origin / "tape").exists():
            shutil.copytree(origin / "tape", self.cluster / "tape")
        call("sync", "--file-system", self.disk)

    def carousel(self, *words: object) -> str:
        command = [CAROUSEL, *map(str, words), "--cluster", str(self.cluster)]
        return subprocess.check_output(command, text=True)

    def large_outputs(self) -> list[Path]:
        return sorted(path for path in (self.data / "outputs/large").rglob("*") if path.is_file())

    def _mount(self) -> None:
        # A long commit interval leaves as much as possible for a power cut to lose.
        call("mount", "-o", "loop,commit=300", self._image, self.disk)

    def _spawn(self, words: list, log: str, env: dict[str, str]) -> subprocess.Popen:
        with (self.home / log).open("a") as file:
            return subprocess.Popen(
                list(map(str, words)),
                stdout=file,
                stderr=file,
                group=FIRST_GROUP + self.number,
                env=os.environ | env,
            )

    @property
    def running(self) -> bool:
        return self._node is not None and self._node.poll() is None

    def start(self, **env: str) -> None:
        if self.kind == "storage" and not self._watcher:
            watch = ["--record", self._record, "watch", self.name, self.data / "buffer"]
            self._watcher = self._spawn([sys.executable, "-m", "checker", *watch], "watch.log", {})
            time.sleep(WATCHER_START_S)
        ours = filter(None, [self._node, *self._pilots])
        self.has_exited |= any(process.poll() is not None for process in ours)
        if self.running:
            return
        self.data.mkdir(exist_ok=True)
        if self.kind == "worker":
            words = ["--name", self.name, "--slots", SLOTS, "--scratch", self.data, "--pool", POOL]
        else:
            words = ["--data", self.data, self.name]
        if self.kind == "tape":
            words += ["--journal", self._record / tape_reads.FOLDER]
        command = [self.program, self.kind, *words, "--cluster", self.cluster]
        self._node = self._spawn(command, "node.log", env)

    def start_pilot(self, name: str, options: list[str], env: dict[str, str]) -> subprocess.Popen:
        words = ["--name", name, *options, "--scratch", self.data, "--cluster", self.cluster]
        return self._spawn([CAROUSEL, "worker", *words], "pilots.log", env)

    def add_pilots(self, count: int) -> None:
        self._pilots += (self.start_pilot(f"pilot{n}", ["--slots=1"], {}) for n in range(count))

    def add_herd(self, count: int) -> None:
        words = ["--record", self._record, "herd", self.cluster, count]
        self._pilots.append(self._spawn([sys.executable, "-m", "checker", *words], "herd.log", {}))

    @contextmanager
    def twinned(self) -> Iterator[None]:
        """A second worker with the same name and scratch folder, which is then killed."""
        with self._spawn(self._node.args, "twin.log", {}) as twin:
            try:
                yield
            finally:
                twin.kill()

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        if self._node:
            self._node.send_signal(how)
            self._node.wait()
            self._node = None

    def halt(self) -> None:
        self.stop()
        for process in filter(None, [self._watcher, *self._pilots]):
            process.kill()
            process.wait()
        self._watcher, self._pilots = None, []

    @contextmanager
    def signalled(self, how: signal.Signals, node: bool, etcd: bool) -> Iterator[None]:
        """Signals the node, its etcd or both, and wakes them afterwards."""
        pids = [self._node.pid] if node else []
        if etcd and self.kind == "coordinator":
            for children in Path(f"/proc/{self._node.pid}/task").glob("*/children"):
                pids += map(int, children.read_text().split())
        handles = [os.pidfd_open(pid) for pid in pids]
        for handle in handles:
            signal.pidfd_send_signal(handle, how)
        try:
            yield
        finally:
            for handle in handles:
                with suppress(ProcessLookupError):
                    signal.pidfd_send_signal(handle, signal.SIGCONT)
                os.close(handle)

    @contextmanager
    def confined(self, cores: list[int]) -> Iterator[None]:
        """All its processes get only these cores. Other labs use the same group ids."""
        group, network = f"\nGid:\t{FIRST_GROUP + self.number}\t", os.readlink("/proc/self/ns/net")

        def allow(cores: Iterable[int]) -> int:
            threads = 0
            for thread in map(Path, glob.glob("/proc/[0-9]*/task/*")):  # pathlib's fails at an exit
                with suppress(OSError):
                    ours = os.readlink(thread / "ns/net") == network
                    if ours and group in (thread / "status").read_text():
                        os.sched_setaffinity(int(thread.name), cores)
                        threads += 1
            return threads

        threads = allow(cores)
        assert threads, f"no thread of {self.name} was found to confine"
        try:
            yield
        finally:
            allow(os.sched_getaffinity(0))

    @contextmanager
    def frozen(self) -> Iterator[None]:
        """Every write to its disk hangs."""
        handle = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(handle, FIFREEZE)
        try:
            yield
        finally:
            fcntl.ioctl(handle, FITHAW)
            os.close(handle)

    @contextmanager
    def stuttering(self) -> Iterator[None]:
        """A write takes about a second."""
        over = threading.Event()

        def stutter() -> None:
            while not over.wait(STUTTER_GAP_S):
                with self.frozen():
                    over.wait(STUTTER_S)

        thread = threading.Thread(target=stutter)
        thread.start()
        try:
            yield
        finally:
            over.set()
            thread.join()

    def lose_unsynced(self) -> None:
        handle = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(handle)

    def remount(self) -> None:
        umount = ["umount", str(self.disk)]
        until(lambda: not subprocess.run(umount, capture_output=True).returncode, "an idle disk")
        # A worker's mount namespace may still hold the dead file system, and so its image.
        dead = self._image.rename(self._image.with_suffix(".dead"))
        call("cp", "--sparse=always", dead, self._image)
        dead.unlink()
        self._mount()

    def save(self, label: str) -> None:
        shutil.rmtree(self.home / label, ignore_errors=True)
        call("cp", "-a", "--sparse=always", self.data, self.home / label)

    def replace_disk(self, label: str | None) -> None:
        """With what was saved under the label, or with nothing."""
        shutil.rmtree(self.data)
        if label:
            call("cp", "-a", self.home / label, self.data)
        call("sync", "--file-system", self.disk)

    @contextmanager
    def full_disk(self, left_bytes: int = 0) -> Iterator[None]:
        filler = self.disk / "filler"
        # It fails, and keeps all that it could get.
        subprocess.run(["fallocate", "-l", str(DISK_BYTES), filler], capture_output=True)
        if left_bytes:
            os.truncate(filler, filler.stat().st_blocks * 512 - left_bytes)
        yield
        filler.unlink()


# Whatever is not a node: its connections have no mark.
CLIENTS = Machine("-", 0, Path(), Path())


class Firewall:
    """Holds rules on what this machine receives."""

    def __init__(self) -> None:
        self._nft(
            "add table ip lab",
            "add chain ip lab cuts { type filter hook input priority 0; }",
            "flush chain ip lab cuts",
        )

    def _nft(self, *lines: str) -> None:
        call("nft", "-f", "-", input="\n".join([*lines, ""]), text=True)

    @contextmanager
    def _rules(self, *rules: str) -> Iterator[None]:
        self._nft(*(f"add rule ip lab cuts {rule}" for rule in rules))
        try:
            yield
        finally:
            self._nft("flush chain ip lab cuts")


class Network(Firewall):
    def __init__(self) -> None:
        super().__init__()
        call("ip", "link", "set", "lo", "up", "mtu", MTU)
        marks = [f"meta skgid {FIRST_GROUP + n} ct mark set {n}" for n in range(1, MOST_MACHINES)]
        self._nft(
            "add chain ip lab marks { type filter hook output priority 0; }",
            *(f"add rule ip lab marks ct state new {mark}" for mark in marks),
        )

    def losing(self, percent: int) -> AbstractContextManager:
        return self._rules(f"numgen random mod 100 < {percent} drop")

    def throttling(self, machine: Machine, bytes_per_s: int) -> AbstractContextManager:
        """Each way, what passes the rate is lost. Its own etcd is as near as ever."""
        dialled, served = f"ct mark {machine.number}", f"ct original ip daddr {machine.address}"
        over = f"limit rate over {bytes_per_s} bytes/second drop"
        ends = [
            f"{end} ct direction {way}"
            for end in (dialled, served)
            for way in ("original", "reply")
        ]
        return self._rules(f"{dialled} {served} accept", *(f"{end} {over}" for end in ends))

    def dropping(
        self, links: Iterable[tuple[Machine, Machine]], ports: str = "1-65535"
    ) -> AbstractContextManager:
        """Loses each packet from the first of a pair to the second, whichever of them dialled."""
        return self._rules(*(
            f"ct mark {dialler.number} ct original ip daddr {server.address} "
            f"ct direction {way} meta l4proto tcp ct original proto-dst {{ {ports} }} drop"
            for one, other in links
            for dialler, server, way in ((one, other, "original"), (other, one, "reply"))
        ))  # fmt: skip
