"""A second network namespace, for workers, behind a wire that can be cut or made long.

The delay is made here, between two TUN devices, so that it needs no netem in the kernel.
"""

import contextlib
import fcntl
import multiprocessing
import os
import select
import struct
import subprocess
import time
from collections import deque
from collections.abc import Iterator

NEAR, FAR = "10.9.0.1", "10.9.0.2"
TUNSETIFF, TUN_FLAGS = 0x400454CA, 0x1101  # IFF_TUN, IFF_MULTI_QUEUE, IFF_NO_PI
QUEUES = 4  # each with a process; a connection stays in one, and so in order
PACKET_BYTES = 2**16
TICK_S = 0.001
DROP = "table ip cut { chain in { type filter hook input priority 0; iif != lo drop; }; }"


def _queue(device: str) -> int:
    queue = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(queue, TUNSETIFF, struct.pack("16sH22x", device.encode(), TUN_FLAGS))
    return queue


def _delay(near: int, far: int, delay_s: float) -> None:
    held = deque()
    while True:
        if held:
            time.sleep(TICK_S)
        else:
            select.select([near, far], [], [])
        due = time.monotonic() + delay_s - TICK_S / 2
        for source, target in ((near, far), (far, near)):
            with contextlib.suppress(BlockingIOError):
                while True:
                    held.append((due, target, os.read(source, PACKET_BYTES)))
        while held and held[0][0] <= time.monotonic():
            os.write(*held.popleft()[1:])


class Wire:
    def __init__(self, stack: contextlib.ExitStack, round_trip_s: float) -> None:
        if len(subprocess.check_output(["ip", "-oneline", "link"]).splitlines()) > 1:
            raise SystemExit("this changes the network: run it under `unshare --net`")
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        stack.enter_context(holder).stdout.readline()
        self.far_side = ["nsenter", "--net", "--target", str(holder.pid)]
        pairs = [(_queue("long"), _queue("spare")) for _ in range(QUEUES)]
        self._ip([], f"link add short type veth peer name short netns {holder.pid}")
        self._ip([], f"link set spare netns {holder.pid}")
        self._ip(self.far_side, "link set spare name long")
        for side, address in (([], NEAR), (self.far_side, FAR)):
            self._ip(side, f"address add {address} dev lo")
            for device in ("lo", "short", "long"):
                self._ip(side, f"link set {device} txqueuelen 10000 up")
        for pair in pairs:
            arguments = (*pair, round_trip_s / 2)
            line = multiprocessing.get_context("fork").Process(target=_delay, args=arguments)
            line.start()
            stack.callback(line.kill)
        self.use("short")

    @staticmethod
    def _ip(side: list[str], words: str) -> None:
        subprocess.run([*side, "ip", *words.split()], check=True)

    def use(self, device: str) -> None:
        self._ip([], f"route replace {FAR} dev {device} src {NEAR}")
        self._ip(self.far_side, f"route replace {NEAR} dev {device} src {FAR}")

    @contextlib.contextmanager
    def cut(self) -> Iterator[None]:
        """Packets are dropped as they arrive, so a sender learns nothing."""
        for side in ([], self.far_side):
            subprocess.run([*side, "nft", DROP], check=True)
        yield
        for side in ([], self.far_side):
            subprocess.run([*side, "nft", "delete table ip cut"], check=True)
