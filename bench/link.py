"""What one leader's core carries over its links, and how fast nodes leave a paused leader.

    python bench/link.py [--nodes 1000] [--seconds 5] [--tls]

Each node keeps one report in flight, and the leader answers each. Then the leader is paused, and
a successor starts three seconds later, as after an election.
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

from carousel.net import http, process, wire
from carousel.net.hub import LINK_ROLES, Hub, not_leader
from carousel.net.link import LeaderLink
from carousel.protocol.worker import Receipt, Report, Resources, Result, Verdicts, WorkerHello
from carousel.site import init

NODE_PROCESSES = 4
ELECTION_S = 3
RECEIPTS = [Receipt("s1", 2**60), Receipt("s2", 2**60)]
REPORT = Report(results=[Result(2**41, 1, 10**6, 1, 9.5, 10**6, bytes(32), [], RECEIPTS)])


async def coordinate(site, name, epoch, shared):
    peers = set()

    def received(peer, messages):
        peers.add(peer)
        shared.peers[epoch] = len(peers)
        shared.reports[0] += len(messages)
        for _ in messages:
            hub.send(peer, Verdicts(accepted=[2**41]))

    async def handle(request) -> web.StreamResponse:
        return await hub.handle(request) if shared.epoch[0] == epoch else not_leader(site, None)

    hub = Hub(site, epoch, received, peers.discard)
    app = http.application(site, lambda request: LINK_ROLES)
    app.router.add_get(wire.PATH, handle)
    async with http.serve(app, site, site.coordinator(name)):
        await asyncio.Future()


async def nodes(site, count, shared):
    def node():
        def answer(_):
            if shared.busy[0]:
                link.send(REPORT)

        link = LeaderLink(
            site, "worker", lambda: WorkerHello("w", "h", "p", 1, Resources(), []), answer
        )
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
        self.peers, self.reports, self.epoch, self.busy = (
            multiprocessing.RawArray("q", 4) for _ in range(4)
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
    seconds_until(lambda: shared.peers[1] == count)
    figures = {"connected": shared.peers[1], "idle_cpu": share_of_a_core(leader, seconds)}
    shared.busy[0], before = 1, shared.reports[0]
    figures["busy_cpu"] = share_of_a_core(leader, seconds)
    figures["round_trips_per_s"] = round((shared.reports[0] - before) / seconds)
    shared.busy[0] = 0
    os.kill(leader, signal.SIGSTOP)
    figures["follower_cpu_during_election"] = share_of_a_core(successor, ELECTION_S)
    shared.epoch[0] = 2
    figures["half_switched_s"] = half_s = seconds_until(lambda: 2 * shared.peers[2] >= count)
    figures["all_switched_s"] = round(half_s + seconds_until(lambda: shared.peers[2] == count), 2)
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=1_000)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--tls", action="store_true")
    options, shared = parser.parse_args(), Shared()
    shared.epoch[0] = 1
    logging.disable(logging.INFO)
    each = options.nodes // NODE_PROCESSES
    with tempfile.TemporaryDirectory() as folder:
        site = init.create(Path(folder), cap_bytes=1, tls=options.tls, free_ports=True)
        mains = [(coordinate, site, f"c{n}", n, shared) for n in (1, 2, 3)]
        mains += [(nodes, site, each, shared)] * NODE_PROCESSES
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
