"""Coordinators as real processes, behind a switchboard that can cut them off either way."""

import asyncio
import json
import os
import signal
import socket
import struct
import sys
import time
from collections.abc import AsyncIterator, Iterable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from carousel.site import init
from tests.support.logs import Rig, rig

BEHIND = "127.0.0.2"  # where nodes really listen, while the switchboard has their public address
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY = 4, 20


class Farm:
    def __init__(self, base: Rig) -> None:
        self.rig, self.site, self.names = base, base.site, base.coordinators
        self.processes: dict[str, asyncio.subprocess.Process] = {}
        self.members: dict[str, int | None] = {}  # the pid of each one's etcd
        self.waiting: dict[str, str | None] = {}
        self.acks: list[tuple[float, str, int, int, str]] = []  # time, name, epoch, sequence, data
        self.logs: list[tuple[int, list[str]]] = []  # as each term found it
        self.stalls = 0
        self.cut: set[tuple[str, str]] = set()  # from, to; a member is "c1/etcd"
        self._tasks: set[asyncio.Task[None]] = set()

    async def start(self, *names: str) -> None:
        for name in names:
            self.waiting[name] = "its start"
            with (self.site.folder / f"{name}.log").open("ab") as log:
                self.processes[name] = process = await asyncio.create_subprocess_exec(
                    *(
                        sys.executable,
                        "-m",
                        "tests.support.log_writer",
                        str(self.site.folder),
                        name,
                    ),
                    cwd=Path(__file__).parents[2],
                    stdout=asyncio.subprocess.PIPE,
                    stderr=log,
                    limit=2**26,
                    start_new_session=True,  # or a pause can earn the whole group a SIGHUP
                )
            self._tasks.add(asyncio.create_task(self._listen(name, process)))

    async def stop(self, *names: str, how: int = signal.SIGKILL) -> None:
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            await process.wait()

    def send(self, how: int, *parts: str) -> None:
        for part in parts:
            name, _, member = part.partition("/")
            parent = self.processes[name].pid
            for pid in _children(parent) if member else [parent]:
                with suppress(ProcessLookupError):
                    os.kill(pid, how)

    def isolate(self, parts: Iterable[str], mute: bool = True, deaf: bool = True) -> None:
        inside = set(parts)
        everyone = {*self.names, *self.rig.witnesses, *(f"{name}/etcd" for name in self.names)}
        pairs = {(one, other) for one in inside for other in everyone - inside}
        self.cut |= (pairs if mute else set()) | ({pair[::-1] for pair in pairs} if deaf else set())

    async def until(self, condition):
        def check():
            for name, process in self.processes.items():
                log = self.site.folder / f"{name}.log"
                assert process.returncode is None, (process.returncode, log.read_text()[-3000:])
            return condition()

        self.rig.waiting = lambda: self.waiting
        return await self.rig.until(check)

    async def commit_after(self, moment: float, above_epoch: int = 0) -> float:
        """The time of the first acknowledgement, in a later epoch if one is given."""

        def later() -> list[float]:
            return [ack[0] for ack in self.acks if ack[0] > moment and ack[2] > above_epoch]

        return min(await self.until(later))

    async def healthy(self) -> tuple[str, int]:
        """Wait until all that run are in, and commits flow. Returns the leader and its epoch."""
        await self.commit_after(time.monotonic() + 0.3)
        await self.until(lambda: not any(self.waiting[name] for name in self.processes))
        await self.commit_after(time.monotonic())
        return self.acks[-1][1:3]

    def violations(self) -> list[str]:
        found, owners, winners = [], {}, {}
        for _, name, epoch, sequence, data in self.acks:
            if owners.setdefault(epoch, name) != name:
                found.append(f"two leaders in epoch {epoch}")
            if winners.setdefault(sequence, data) != data:
                found.append(f"entry {sequence} was acknowledged twice")
        for term, log in self.logs:
            found += [
                f"epoch {term} lacks entry {sequence} of epoch {epoch}"
                for _, _, epoch, sequence, data in self.acks
                if epoch < term and log[sequence - 1 : sequence] != [data]
            ]
        return found

    async def close(self) -> None:
        await self.stop(*(name for name, one in self.processes.items() if one.returncode is None))
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _listen(self, name: str, process: asyncio.subprocess.Process) -> None:
        async for line in process.stdout:
            match json.loads(line) if line.endswith(b"\n") else None:
                case [at, "ack", epoch, sequence, data]:
                    self.acks.append((at, name, epoch, sequence, data))
                case [_, "log", epoch, log]:
                    self.logs.append((epoch, log))
                case [_, "state", waiting, pid] if self.processes.get(name) is process:
                    self.waiting[name], self.members[name] = waiting, pid
                case [_, "stalled"]:
                    self.stalls += 1

    def accept(self, target: str, port: int, reader, writer) -> None:
        task = asyncio.create_task(self._connect(target, port, reader, writer))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _connect(self, target: str, port: int, reader, writer) -> None:
        far_writer = None
        try:
            source = self._caller(writer.get_extra_info("peername")[1], port)
            far_reader, far_writer = await asyncio.open_connection(BEHIND, port)
            await asyncio.gather(
                self._pump(reader, far_writer, (source, target)),
                self._pump(far_reader, writer, (target, source)),
            )
        except OSError:
            pass
        finally:
            for end in filter(None, (writer, far_writer)):
                end.transport.abort()

    async def _pump(self, reader, writer, way: tuple[str, str]) -> None:
        """Bytes that meet a cut are held, as TCP would hold them, and arrive late."""
        with suppress(OSError):
            while data := await reader.read(2**16):
                while way in self.cut:
                    await asyncio.sleep(0.05)
                if writer.is_closing():
                    return
                writer.write(data)
                await writer.drain()
        writer.close()

    def _caller(self, from_port: int, to_port: int) -> str:
        """Which of this farm's processes has the other end of a connection."""
        wanted = _socket_between(from_port, to_port)
        for name, process in self.processes.items():
            with suppress(OSError):
                parts = {process.pid: name} | dict.fromkeys(_children(process.pid), f"{name}/etcd")
                for pid, part in parts.items():
                    if wanted in _sockets(pid):
                        return part
        return "a stranger"


def _socket_between(from_port: int, to_port: int) -> str:
    """Its name under /proc/PID/fd, by sock_diag(7). /proc/net/tcp is too slow on a busy machine."""
    loopback = socket.inet_aton("127.0.0.1").ljust(16, b"\0")
    ends = struct.pack("!HH16s16s", from_port, to_port, loopback, loopback)
    query = struct.pack("BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    query += ends + struct.pack("Iii", 0, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("IHHII", 16 + len(query), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + query)
        reply = kernel.recv(4096)
    found = struct.unpack_from("H", reply, 4) == (SOCK_DIAG_BY_FAMILY,)
    return f"socket:[{struct.unpack_from('I', reply, 84)[0]}]" if found else ""


def _children(pid: int) -> list[int]:
    return [*map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())]


def _sockets(pid: int) -> set[str]:
    found = set()
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            found.add(os.readlink(link))
    return found


@asynccontextmanager
async def farm(folder: Path, size: int = 3, switched: bool = False) -> AsyncIterator[Farm]:
    """Running and healthy. Only a `switched` one can be partitioned."""
    async with rig(folder, size) as base, AsyncExitStack() as stack:
        cluster = base.site.cluster
        if switched:
            cluster = replace(
                cluster,
                coordinator=[replace(node, listen=BEHIND) for node in cluster.coordinator],
                storage=[replace(node, listen=BEHIND) for node in cluster.storage],
            )
            base.site = init.save(base.site.folder, cluster)
        made = Farm(base)
        for node in cluster.listeners if switched else ():
            for port in node.ports:
                target = node.name if port == node.port else f"{node.name}/etcd"
                accept = partial(made.accept, target, port)
                stack.callback((await asyncio.start_server(accept, node.host, port)).close)
        stack.push_async_callback(made.close)
        base.start(*base.witnesses)
        await made.start(*made.names)
        await made.healthy()
        yield made
