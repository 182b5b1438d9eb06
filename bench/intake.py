"""What one real worker takes in from real storage nodes, with no tape and no catalog.

    python bench/intake.py [--file-mb 200] [--slots 32] [--nodes 6] [--seconds 10] [--no-tls]

The leader's part is played here: it keeps the slots fed from staged files of skewed sizes. Each
output is the last tenth of its input, is stored on two nodes, and has its checksum checked.
"""

import argparse
import asyncio
import contextlib
import hashlib
import itertools
import json
import random
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path

import uvloop

sys.path.insert(0, str(Path(__file__).parent.parent))
from bench.bytes import usage
from carousel.common import files
from carousel.net import http, wire
from carousel.net.hub import LINK_ROLES, Hub
from carousel.protocol import storage as s
from carousel.protocol import worker as w
from carousel.site import init

COMMAND = ["sh", "-c", 'tail -c $(($(stat -Lc %s "$1") / 10)) "$1"', "sh", "{input}", ">", "tail"]
FILES = 24
WARM_UP_S = 2
POSSIBLE_BYTES = 10**12


def stage(site, mean_bytes):
    """Each input, with the SHA-256 that its output must have."""
    draw, staged = random.Random(), []
    noise = draw.randbytes(1 << 24)
    for copy, config in zip(range(1, FILES + 1), itertools.cycle(site.cluster.storage)):
        size = int(mean_bytes * min(4, draw.lognormvariate(-0.32, 0.8))) + 10
        body = memoryview(noise[copy:] * (size // len(noise) + 2))[:size]
        (folder := site.data(config.name)).mkdir(parents=True, exist_ok=True)
        files.claim_folder(folder, "storage", f"{site.cluster.id}/{config.name}")
        (folder / "buffer").mkdir(exist_ok=True)
        (folder / "buffer" / f"{copy}-{copy}-{size}-{zlib.adler32(body)}.ok").write_bytes(body)
        wanted = w.Input(copy, copy, config.name, size, path=f"/raw/{copy}")
        staged.append((wanted, hashlib.sha256(body[size - size // 10 :]).digest()))
    return staged


class Leader:
    def __init__(self, site, staged):
        self.hub = Hub(site, 1, self.received, lambda peer: None)
        self.staged, self.numbers = staged, itertools.count(1)
        self.nodes, self.peers, self.worker = [], {}, None
        self.tasks = self.bytes = 0
        self.wrong = []

    def received(self, peer, messages):
        for message in messages:
            if isinstance(message, s.StorageHello):
                self.peers[message.name] = peer
                self.hub.send(peer, s.SetShare(POSSIBLE_BYTES))
                self.nodes.append(s.Address(message.name, message.url, 0, True, True))
            elif isinstance(message, w.WorkerHello):
                self.worker = peer
            elif isinstance(message, w.Report) and (message.results or message.ended):
                self.wrong += message.ended
                for result in message.results:
                    self.commit(result)
                self.hub.send(peer, w.Verdicts([result.attempt for result in message.results]))
                self.assign(len(message.results))

    def commit(self, result):
        wanted, sha256 = self.staged[result.attempt % FILES]
        self.tasks, self.bytes = self.tasks + 1, self.bytes + wanted.size
        if result.sha256 != sha256:
            self.wrong.append(result)

    def assign(self, count):
        numbers = itertools.islice(self.numbers, count)
        attempts = [w.Attempt(n, 0, n, 1, 0, [self.staged[n % FILES][0]], "t") for n in numbers]
        self.hub.send(self.worker, w.Assign(attempts))


async def measure(leader, children, options):
    while len(leader.nodes) < options.nodes or leader.worker is None:
        await asyncio.sleep(0.1)
    leader.hub.send(leader.worker, s.Directory(leader.nodes))
    leader.hub.send(leader.worker, w.Payload(0, 1, "c", COMMAND, {}, [], None, w.Resources()))
    leader.assign(2 * options.slots)

    def tally():
        worker_s, *nodes_s = (usage(child.pid)[0] for child in children)
        return time.monotonic(), leader.tasks, leader.bytes / 1e9, worker_s, sum(nodes_s)

    await asyncio.sleep(WARM_UP_S)
    before = tally()
    await asyncio.sleep(options.seconds)
    seconds, tasks, gb, worker_s, nodes_s = (b - a for a, b in zip(before, tally(), strict=True))
    if leader.wrong:
        sys.exit(f"wrong: {leader.wrong[0]}")
    peaks_mb = [_peak_mb(child.pid) for child in children]
    return {
        "tasks_per_s": tasks / seconds,
        "worker_s_per_gb": worker_s / gb,
        "nodes_s_per_gb": nodes_s / gb,
        "worker_mb": peaks_mb[0],
        "node_mb": max(peaks_mb[1:]),
        "gb_per_s": gb / seconds,
    }


def _peak_mb(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1e3


async def main(folder, options):
    sizes = {"cap_bytes": POSSIBLE_BYTES, "storage": options.nodes, "coordinators": 1}
    site = init.create(folder / "cluster", tls=options.tls, free_ports=True, **sizes)
    leader = Leader(site, stage(site, options.file_mb * 1e6))
    app = http.application(site, lambda request: LINK_ROLES)
    app.router.add_get(wire.PATH, leader.hub.handle)
    commands = [["worker", "--slots", str(options.slots), "--scratch", folder / "scratch"]]
    commands += [["storage", config.name] for config in site.cluster.storage]
    async with contextlib.AsyncExitStack() as stack:
        await stack.enter_async_context(http.serve(app, site, site.coordinator("c1")))
        stack.push_async_callback(leader.hub.close)
        log, children = stack.enter_context((folder / "log").open("w")), []
        for words in commands:
            command = [sys.executable, "-m", "carousel", *words, "--cluster", site.folder]
            children.append(stack.enter_context(subprocess.Popen(command, stderr=log)))
            stack.callback(children[-1].kill)
        figures = await measure(leader, children, options)
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--file-mb", type=float, default=200)
    parser.add_argument("--slots", type=int, default=32)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--tls", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--folder", default="/dev/shm")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.folder, ignore_cleanup_errors=True) as name:
        uvloop.run(main(Path(name), arguments))
