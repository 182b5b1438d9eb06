"""What one leader's core carries over its links, and how fast nodes leave a paused leader.

    python bench/link.py [--nodes 1000] [--seconds 5] [--tls] [--link probe|reconnect|lease|cold]

Each node keeps one report in flight, and the leader answers each. Then the leader stalls for two
seconds. Last, after a quiet minute, it is paused for good, and a successor starts a second later.
"""

import argparse
import asyncio
import json
import logging
import multiprocessing
import os
import signal
import tempfile
import time
from pathlib import Path

from aiohttp import web
from alternatives.links import Cold, Lease, Probe, Reconnect

from carousel.net import http, process, wire
from carousel.net.hub import LINK_ROLES, Hub, not_leader
from carousel.protocol.worker import Held, Receipt, Report, Resources, Result, Verdicts, WorkerHello
from carousel.site import init

NODE_PROCESSES = 4
ELECTION_S = 1
STALL_S = 2
LINKS = {"probe": Probe, "reconnect": Reconnect, "lease": Lease, "cold": Cold}
HELLO = WorkerHello("w", "h", "p", 200, Resources(), [Held(2**41, 1, 10**6, 1, 9.5)] * 200)
RECEIPTS = [Receipt("s1", 2**60), Receipt("s2", 2**60)]
REPORT = Report(results=[Result(2**41, 1, 10**6, 1, 9.5, 10**6, bytes(32), [], RECEIPTS)])


async def coordinate(site, name, epoch, shared):
    peers = set()

    def received(peer, messages):
        peers.add(peer)
        shared.peers[epoch] = len(peers)
        hellos = isinstance(messages[0], WorkerHello)
        shared.hellos[0] += hellos
        shared.reports[0] += len(messages) - hellos
        for _ in messages[hellos:]:
            hub.send(peer, Verdicts(accepted=[2**41]))

    async def handle(request) -> web.StreamResponse:
        return await hub.handle(request) if shared.epoch[0] == epoch else not_leader(site, None)

    hub = Hub(site, epoch, received, peers.discard)
    app = http.application(site, lambda request: LINK_ROLES)
    app.router.add_get(wire.PATH, handle)
    async with http.serve(app, site, site.coordinator(name)):
        await asyncio.Future()


async def nodes(site, count, kind, shared):
    def node():
        def hello():
            link.send(REPORT)
            return HELLO

        def answer(_):
            if shared.busy[0]:
                link.send(REPORT)

        link = kind(site, "worker", hello, answer)
        return link

    links = [node() for _ in range(count)]
    tasks = [asyncio.create_task(link.run()) for link in links]
    while not shared.busy[0]:
        await asyncio.sleep(0.01)
    for link in links:
        link.send(REPORT)
    await asyncio.gather(*tasks)


class Shared:
    def __init__(self):
        self.peers, self.hellos, self.reports, self.epoch, self.busy = (
            multiprocessing.RawArray("q", 4) for _ in range(5)
        )


def cpu_s(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def share_of_a_core(pid, seconds):
    before = cpu_s(pid)
    time.sleep(seconds)
    return round((cpu_s(pid) - before) / seconds, 3)


def seconds_until(condition):
    began = time.monotonic()
    while not condition() and time.monotonic() < began + 60:
        time.sleep(0.005)
    return round(time.monotonic() - began, 2)


def measure(leader, successor, shared, count, seconds):
    cold_s = seconds_until(lambda: shared.peers[1] == count)
    figures = {
        "connected": shared.peers[1],
        "cold_start_s": cold_s,
        "idle_cpu": share_of_a_core(leader, seconds),
    }
    shared.busy[0], before = 1, shared.reports[0]
    figures["busy_cpu"] = share_of_a_core(leader, seconds)
    figures["round_trips_per_s"] = round((shared.reports[0] - before) / seconds)
    shared.busy[0] = 0
    time.sleep(1)
    os.kill(leader, signal.SIGSTOP)
    time.sleep(STALL_S)
    os.kill(leader, signal.SIGCONT)
    figures["cpu_s_in_3_s_after_stall"] = round(3 * share_of_a_core(leader, 3), 2)
    figures["hellos_after_stall"] = shared.hellos[0] - count
    time.sleep(http.KEEP_ALIVE_S + 15)
    os.kill(leader, signal.SIGSTOP)
    before_s = cpu_s(successor)
    time.sleep(ELECTION_S)
    shared.epoch[0] = 2
    figures["half_switched_s"] = half_s = seconds_until(lambda: 2 * shared.peers[2] >= count)
    figures["all_switched_s"] = round(half_s + seconds_until(lambda: shared.peers[2] == count), 2)
    figures["successor_cpu_s"] = round(cpu_s(successor) - before_s, 2)
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1_000)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--link", choices=LINKS, default="probe")
    options, shared = parser.parse_args(), Shared()
    shared.epoch[0] = 1
    logging.disable(logging.INFO)
    each = options.nodes // NODE_PROCESSES
    with tempfile.TemporaryDirectory() as folder:
        site = init.create(Path(folder), cap_bytes=1, tls=options.tls, free_ports=True)
        mains = [(coordinate, site, f"c{n}", n, shared) for n in (1, 2, 3)]
        mains += [(nodes, site, each, LINKS[options.link], shared)] * NODE_PROCESSES
        fork = multiprocessing.get_context("fork").Process
        children = [
            fork(target=lambda f, *a: process.run("bench", f(*a)), args=main) for main in mains
        ]
        for child in children:
            child.start()
        try:
            leader, successor = children[0].pid, children[1].pid
            count = each * NODE_PROCESSES
            print(json.dumps(measure(leader, successor, shared, count, options.seconds)))
        finally:
            for child in children:
                child.kill()


if __name__ == "__main__":
    main()
