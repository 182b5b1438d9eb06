#!/usr/bin/env python3
"""Strike the coordinators of a cluster with a herd of busy pilots on TLS, and time its recovery.

The three coordinators are real. Pilots are played by bench/load/pilots.py, and the other nodes by
bench/load/players.py, all through the product's own links. A fault hits a coordinator's whole
machine: its etcd member and its relays too. `kill` closes its connections, and `pause` leaves them
open and silent, as a power cut does. It is started again before the next fault.

Prints a line of JSON for each fault, and exits with 1 if one has missed a target.
"""

import argparse
import json
import secrets
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
from coordinators import BENCH, Run, _cpu_s

from carousel.client import Client
from carousel.errors import CarouselError

GAP_S, STATUS_S, BACK_S = 5, 5, 30  # the targets
FAULTS = ("kill-leader", "pause-leader", "kill-follower", "pause-follower")
JOIN_S = 60
ARRIVAL_S = 8  # a new pilot may first call the coordinator that is paused
ASK_EVERY_S = 0.5


class HerdRun(Run):
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        super().__init__(args, folder)
        self.client = Client(self.site, patience_s=args.seconds)
        self.answers: list[tuple[float, float, int, int]] = []  # asked, answered, workers, epoch
        self.seen: dict[str, dict[str, object]] = {}  # by span

    def start_pilots(self) -> None:
        args = self.args
        for part in np.array_split(np.arange(args.pilots), args.processes):
            words = [sys.executable, BENCH / "load" / "pilots.py", self.site.folder]
            words += ["--first", part[0], "--count", len(part), "--slots", args.slots_each]
            words += ["--task-s", args.task_s, "--life-s", args.life_s, "--ramp-s", args.ramp_s]
            self.workers.append(name := f"pilots-{part[0]}")
            self.cluster.add(name, [*words, "--seed", args.seed])
            self.cluster.start(name)
        began = time.time()
        while not self.answers or self.answers[-1][2] < args.pilots:
            if time.time() > began + args.ramp_s + JOIN_S:
                raise SystemExit(f"only {self.answers[-1][2]} pilots have joined")
            self.hold(0.5)
        self.figures["joining_s"] = round(time.time() - began, 1)

    def start(self) -> None:
        self.play("witnesses", "witnesses")
        self.play("library", "tape")
        self.cluster.start(*self.coordinators)
        self.cluster.wait_ready()
        self.client.add_inventory(self.scenario / "inventory.parquet")
        self.submit("reco", "reco")
        threading.Thread(target=self.keep_asking, daemon=True).start()
        self.start_pilots()

    def keep_asking(self) -> None:
        with Client(self.site, patience_s=3_600) as client:
            while True:
                asked = time.time()
                with suppress(CarouselError):
                    status = client.status()
                    self.answers.append((asked, time.time(), status.pools[0].workers, status.epoch))
                time.sleep(ASK_EVERY_S)

    def cpu_s(self) -> dict[str, float]:
        used = {name: _cpu_s(self.cluster.pid(name)) for name in self.workers}
        for name in self.coordinators:
            if pid := self.cluster.pid(name):
                used[name] = _cpu_s(pid)
                used |= {f"relay-{relay}": _cpu_s(relay) for relay in _relays(pid)}
        return used

    def watch(self, span: str, seconds: float) -> None:
        """Note the cores that were used: on average, and in each kind's busiest second."""
        began = time.time()
        samples = [(began, self.cpu_s())]
        while time.time() < began + seconds:
            self.hold(1)
            samples.append((time.time(), self.cpu_s()))
        self.spans[span], self.seen[span] = (began, time.time()), {}
        for kind, prefix in (("coordinator", "c"), ("relay", "relay"), ("generator", "pilots")):
            names = [name for name in samples[-1][1] if name.startswith(prefix)]
            used = np.array([[each.get(name, 0) for name in names] for _, each in samples])
            cores = np.diff(used, axis=0) / np.diff([at for at, _ in samples])[:, None]
            self.seen[span][f"{kind}s"] = {
                "count": len(names),
                "cores": round(float(cores.mean(axis=0).sum()), 2),
                "busiest": round(float(cores.mean(axis=0).max(initial=0)), 2),
                "peak": round(float(cores.max(initial=0)), 2),
            }

    def strike(self, number: int, fault: str) -> None:
        how, role = fault.split("-")
        names = [c.name for c in self.client.status().coordinators if c.role == role]
        victim = max(names, key=lambda name: _sockets(self.cluster.pid(name)))
        links, began = _sockets(self.cluster.pid(victim)), time.time()
        (self.cluster.kill if how == "kill" else self.cluster.pause)(victim)
        self.watch(span := f"{number}:{fault}", self.args.seconds)
        self.spans[span] = began, time.time()
        self.seen[span]["victims_sockets"] = links
        self.cluster.kill(victim)
        self.cluster.start(victim)
        while {c.role for c in self.client.status().coordinators} != {"leader", "follower"}:
            self.hold(0.5)
        self.hold(3)

    def report(self) -> bool:
        """Return whether every target was met."""
        begun, returned, started, arrived, left, handshakes = (
            np.concatenate([np.load(path) for path in self.site.folder.glob(f"{name}-*.npy")])
            for name in ("begun", "returned", "started", "arrived", "left", "handshakes")
        )
        tasks = begun.reshape(-1, 3)[:, 1:]
        self.figures["repeated"] = len(tasks) - len(np.unique(tasks, axis=0))
        met = not (self.figures["wrong"] or self.figures["repeated"])
        for span, (began, ended) in self.spans.items():
            answers = [row for row in self.answers if row[1] > began and row[0] < ended]
            back = returned[(returned > began) & (returned < ended)] - began
            row = self.figures.pop(span) | self.seen[span]
            row["status_s"] = round(max((b - a for a, b, *_ in answers), default=ended - began), 2)
            row["hellos"], row["back_s"] = len(back), round(float(back.max(initial=0)), 1)
            asked, answered, linked, _ = answers[-1] if answers else (ended, ended, 0, 0)
            due = max((arrived < asked).sum(), (started < asked - ARRIVAL_S).sum())
            alive = due - (left < answered).sum()
            row["missing_at_end"] = max(int(alive - linked), 0)
            row["back_by_s"] = np.percentile(back, [50, 90]).round(1).tolist() if len(back) else []
            row["handshakes"] = int(((handshakes > began) & (handshakes < ended)).sum())
            row["epochs"] = sorted({epoch for *_, epoch in answers})
            row["met"] = (
                row.get("longest_gap_ms", np.inf) <= 1e3 * GAP_S
                and row["status_s"] <= STATUS_S
                and row["back_s"] <= BACK_S
                and not row["missing_at_end"]
                and not row["extra_attempts"]
            )
            met &= row["met"]
            print(json.dumps({span: row}, separators=(",", ":")))
        print(json.dumps(self.figures | {"pilots": len(arrived), "handshakes": len(handshakes)}))
        return met


def _relays(pid: int) -> list[int]:
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return [int(x) for x in children if b"relay" in Path(f"/proc/{x}/cmdline").read_bytes()]


def _sockets(pid: int) -> int:
    return sum(len(list(Path(f"/proc/{each}/fd").iterdir())) for each in (pid, *_relays(pid)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", default=FAULTS, help=", ".join(FAULTS))
    parser.add_argument("--pilots", type=int, default=20_000)
    parser.add_argument("--slots-each", type=int, default=10)
    parser.add_argument("--life-s", type=float, default=3_600)
    parser.add_argument("--task-s", type=float, default=100)
    parser.add_argument("--ramp-s", type=float, default=25, help="over which the pilots start")
    parser.add_argument("--warm-up", type=float, default=10)
    parser.add_argument("--seconds", type=float, default=35, help="for which each fault lasts")
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--processes", type=int, default=16, help="that play pilots")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--keep", type=Path, help="a new folder for the cluster and its logs")
    args = parser.parse_args()
    args.slots, args.tls, args.workload = args.pilots * args.slots_each, True, "helix"
    with tempfile.TemporaryDirectory() as folder:
        run = HerdRun(args, args.keep or Path(folder))
        with run.cluster, run.client:
            run.generate()
            run.start()
            run.hold(args.warm_up)
            run.watch("steady", 10)
            for number, fault in enumerate(args.faults, 1):
                run.strike(number, fault)
            run.judge()
        sys.exit(not run.report())


if __name__ == "__main__":
    main()
