#!/usr/bin/env python3
"""Load three real coordinators, with every other node played by bench/load/players.py.

The campaigns are those of a workload of workloads.py, at Helix's grain. Workers have skewed slot
counts, and run times that together offer `--rate` results a second. A commit's wait runs from the
end of its task to its worker hearing the verdict. Every acknowledged commit is then looked up in
the manifest. Prints one JSON object.

`--calibrations all dataset --step 10` gives each task three inputs, and merges reco's outputs.
`--reduction calib` submits a sum of that campaign's outputs, after the steady span.
"""

import argparse
import json
import re
import secrets
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import polars as pl
from load import production

from carousel.client import Client
from carousel.coordinator.reductions import FILES_PER_TASK
from carousel.inputs import selection
from carousel.protocol.commands import CampaignSpec, ChangeCampaign
from carousel.protocol.forecast import Forecast
from carousel.site import init
from carousel.site.local import LocalCluster

BENCH = Path(__file__).resolve().parent
FILES_PER_CARTRIDGE = 20_000_000 / 6_000
CAP_BYTES_PER_SLOT = 8 * 10**9
STORAGE_NODES = 12


class Run:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.scenario = args, folder / "scenario"
        self.site = init.create(
            folder / "cluster",
            cap_bytes=max(400 * 10**12, args.slots * CAP_BYTES_PER_SLOT),
            storage=STORAGE_NODES,
            pools=["grid"],
            free_ports=True,
            tls=args.tls,
        )
        self.cluster = LocalCluster(self.site)
        self.client = Client(self.site, patience_s=120)
        self.coordinators = [node.name for node in self.site.cluster.coordinator]
        self.figures: dict[str, object] = {"seed": args.seed}
        self.spans: dict[str, tuple[float, float]] = {}  # in which commits' waits are measured
        self.peaks_gb: dict[str, Counter[str]] = {}
        self.workers: list[str] = []
        self.step: int = vars(args).get("step", 0)

    def generate(self) -> None:
        args = self.args
        size = f"--files {args.files} --cartridges {round(args.files / FILES_PER_CARTRIDGE)}"
        command = [sys.executable, BENCH / "workloads.py", args.workload, self.scenario]
        subprocess.run([*command, *size.split(), "--seed", str(args.seed)], check=True)
        production.add_calibrations(self.scenario, vars(args).get("calibrations", ()))
        positions = pl.read_parquet(self.scenario / "inventory.parquet", columns=["position"])
        np.save(self.site.folder / "positions.npy", positions.to_series().to_numpy())

    def play(self, name: str, role: str, *options: object) -> None:
        player = [sys.executable, BENCH / "load" / "players.py", role, self.site.folder]
        self.cluster.add(name, [*player, *map(str, options)])
        self.cluster.start(name)

    def start(self) -> None:
        args = self.args
        self.play("witnesses", "witnesses")
        self.play("library", "tape")
        self.cluster.start(*self.coordinators)
        self.cluster.wait_ready()
        with self.span("inventory"):
            self.client.add_inventory(self.scenario / "inventory.parquet")
        with self.span("first_submissions"):
            for name in production.PASSES:
                self.submit(name, name)
            if self.step:
                self.client.submit((production.merge(self.step), production.NO_FILES))
        weights = np.random.default_rng(args.seed).lognormal(0, 1, args.connections)
        slots = np.maximum(1, np.round(weights / weights.sum() * args.slots)).astype(int)
        for part in np.array_split(np.arange(args.connections), args.processes):
            options = ("--first", part[0], "--task-s", args.slots / args.rate, "--seed", args.seed)
            self.workers.append(f"workers-{part[0]}")
            self.play(self.workers[-1], "workers", *options, "--slots", *slots[part])
        began = time.time()
        while sum(pool.slots for pool in self.client.status().pools) < slots.sum():
            self.hold(0.5)
        self.figures["connecting_s"] = round(time.time() - began, 1)

    def submit(self, name: str, tasks: str) -> None:
        table = selection.from_task_table(self.scenario / f"{tasks}.parquet")
        self.client.submit((production.pass_named(name, self.step), table))

    @contextmanager
    def span(self, name: str) -> Iterator[None]:
        """Time what is done inside, and watch the memory of the leader and its bulk processes."""
        pid, over = self.cluster.pid(self.leader()), threading.Event()
        self.peaks_gb[name] = Counter()

        def watch() -> None:
            while not over.wait(0.1):
                with suppress(OSError):  # a process has just ended
                    self.peaks_gb[name] |= _memory_gb(pid)

        threading.Thread(target=watch, daemon=True).start()
        began = time.time()
        yield
        self.spans[name] = began, time.time()
        over.set()

    def leader(self) -> str:
        return next(c.name for c in self.client.status().coordinators if c.role == "leader")

    def hold(self, seconds: float) -> None:
        until = time.time() + seconds
        while time.time() < until:
            self.cluster.check()
            time.sleep(0.2)

    def steady(self) -> None:
        self.hold(self.args.warm_up)
        pid = self.cluster.pid(self.leader())
        print(f"the leader is process {pid}", file=sys.stderr, flush=True)
        self.figures["cores"] = self.measure("steady")
        times = []
        for _ in range(10):
            began = time.time()
            status = self.client.status()
            times.append(time.time() - began)
        self.figures["status_ms"] = {"median": _ms(np.median(times)), "max": _ms(max(times))}
        self.figures["slots_busy"] = status.pools[0].busy
        self.figures["open_tasks"] = sum(campaign.open for campaign in status.campaigns)
        if self.step:  # outputs that it has yet to read: few, if it keeps up
            self.figures["step_behind"] = self.unread("reco", "merge", self.step)

    def unread(self, parent: str, step: str, files_per_task: int) -> int:
        """About how many of the parent's outputs no committed task of the step has read."""
        made, read = (self.client.campaign(name).committed for name in (parent, step))
        return max(made - read * files_per_task, 0)

    def reduce_late(self) -> None:
        """The sum's first round has to find the outputs' files in the ledger."""
        parent, patience_s = self.args.reduction, 4 * self.args.seconds
        waiting = self.client.campaign(parent).committed
        with self.span("reduction"):
            began = time.time()
            self.client.submit((production.total(parent), production.NO_FILES))
            while (read := self.client.campaign("sum.round1").committed * FILES_PER_TASK) < waiting:
                if time.time() > began + patience_s:
                    break
                self.hold(0.5)
        self.figures["outputs_before_reduction"] = waiting
        self.figures["outputs_reduced_per_s"] = round(read / (time.time() - began))

    def measure(self, span: str) -> dict[str, float]:
        """The cores that were used over it."""
        leader, began = self.leader(), time.time()
        pids = {x: self.cluster.pid(x) for x in (*self.coordinators, *self.workers, "library")}
        before = {name: _cpu_s(pid) for name, pid in pids.items()}
        with self.span(span):
            self.hold(self.args.seconds)
        cores = {x: round((_cpu_s(pids[x]) - before[x]) / (time.time() - began), 2) for x in pids}
        followers = [cores.pop(x) for x in self.coordinators if x != leader]
        return {
            "leader": cores.pop(leader),
            "follower": max(followers),
            "idler_follower": min(followers),
            "generator": max(cores.values()),  # near 1, the benchmark measures itself
        }

    def try_commands(self) -> None:
        client, tasks = self.client, self.scenario / "reco.parquet"
        last = pl.scan_parquet(tasks).last().collect().row(0, named=True)
        with self.span("plan"):
            spec = CampaignSpec(name="planned", command=["true"])
            client.plan(spec, selection.from_task_table(tasks), Forecast)
        with self.span("task_story"):
            client.task_story("reco", last["task"])
        with self.span("file_story"):
            client.file_story(last["file"])
        with self.span("cancel_dry_run"):
            client.command(ChangeCampaign(campaign="reco", verb="cancel", dry_run=True))
            self.hold(1)
        with self.span("manifest"):
            client.save_manifest("reco", self.scenario / "manifest.parquet")
        with self.span("audit"):
            self.figures["audit_problems"] = client.audit().problems

    def submit_more(self) -> None:
        for number in range(self.args.more):
            with self.span(f"submit_{number + 1}"):
                self.submit(f"again{number}", "reco")
        with self.span("after_submitting"):
            self.hold(15)
        self.figures["open_tasks_then"] = sum(c.open for c in self.client.status().campaigns)

    def fail_over(self) -> None:
        name = self.leader()
        self.cluster.kill(name)
        began = time.time()
        self.hold(20)
        self.spans["failover"] = began - 1, time.time()
        sequence = max(member.sequence for member in self.client.status().coordinators)
        began = time.time()
        self.cluster.start(name)
        while any(m.sequence < sequence for m in self.client.status().coordinators):
            self.hold(0.2)
        self.figures["restart_s"] = round(time.time() - began, 1)
        self.hold(self.args.warm_up)
        self.spans["rejoining"] = began, time.time()
        self.figures["cores_rejoined"] = self.measure("rejoined")

    def judge(self) -> None:
        self.cluster.stop(*self.workers)
        rows = np.concatenate([np.load(p) for p in self.site.folder.glob("acknowledged-*.npy")])
        heard = pl.DataFrame(rows.reshape(-1, 5), ["at", "wait", "campaign", "task_id", "attempt"])
        rows = np.concatenate([np.load(p) for p in self.site.folder.glob("begun-*.npy")])
        begun = pl.DataFrame(rows.reshape(-1, 3), ["at", "campaign", "task_id"]).sort("at")
        again = begun.filter(~pl.struct("campaign", "task_id").is_first_distinct())["at"]
        for name, (began, ended) in self.spans.items():
            span = heard.filter(pl.col("at").is_between(began * 1e6, ended * 1e6))
            edges = np.r_[began, np.sort(span["at"].to_numpy()) / 1e6, ended]
            self.figures[name] = {"s": round(ended - began, 1), **self.peaks_gb.get(name, {})}
            if span.is_empty():
                continue
            self.figures[name] |= {
                "commits_per_s": round(len(span) / (ended - began)),
                "p50_ms": _ms(span["wait"].median() / 1e6),
                "p99_ms": _ms(span["wait"].quantile(0.99) / 1e6),
                "longest_gap_ms": _ms(np.diff(edges).max()),
                "extra_attempts": int(again.is_between(began * 1e6, ended * 1e6).sum()),
            }
        if "failover" in self.spans:
            began, ended = self.spans["failover"]
            edges = np.arange(began + 1, ended, 2)  # from the kill
            counts = np.histogram(heard["at"].to_numpy() / 1e6, edges)[0]
            self.figures["failover"]["commits_per_s_every_2_s"] = (counts // 2).tolist()
        wrong = heard.height - heard.n_unique(["campaign", "task_id"])
        for number, campaign in enumerate(self.client.status().campaigns):
            books = self.client.manifest(campaign.name, inputs=False).select(["task_id", "attempt"])
            books = pl.DataFrame(books).cast(pl.Int64)
            ours = heard.filter(campaign=number)
            wrong += ours.join(books, on=["task_id", "attempt"], how="anti").height
        self.figures |= {"commits_checked": heard.height, "wrong": wrong}


def _cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / 100


def _memory_gb(pid: int) -> Counter[str]:
    """Of the leader and its children. Mapped pages are files' own, which the kernel can drop."""

    def gb(process: object, fields: str) -> float:
        status = Path(f"/proc/{process}/status").read_text()
        return sum(map(int, re.findall(rf"Rss(?:{fields}):\s+(\d+)", status))) * 1024e-9

    found = Counter(own_gb=gb(pid, "Anon"), mapped_gb=gb(pid, "File|Shmem"))
    for thread in Path(f"/proc/{pid}/task").iterdir():
        for child in (thread / "children").read_text().split():
            bulk = b"multiprocessing" in Path(f"/proc/{child}/cmdline").read_bytes()
            found["bulk_gb" if bulk else "etcd_gb"] += gb(child, "Anon")
    found["all_gb"] = found.total() - found["mapped_gb"]
    return Counter({name: round(value, 2) for name, value in found.items()})


def _ms(seconds: float) -> float:
    return round(float(seconds) * 1e3, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", default="helix", choices=("helix", "joined"))
    parser.add_argument("--files", type=int, default=2_000_000)
    parser.add_argument("--connections", type=int, default=1_000)
    parser.add_argument("--slots", type=int, default=200_000)
    parser.add_argument("--rate", type=float, default=20_500, help="results offered a second")
    parser.add_argument("--warm-up", type=float, default=30)
    parser.add_argument("--seconds", type=float, default=45)
    parser.add_argument("--processes", type=int, default=8, help="that play workers")
    production.add_options(parser)
    parser.add_argument("--reduction", choices=production.PASSES, help="sum its outputs, late")
    parser.add_argument("--commands", action="store_true", help="plan, story and so on under load")
    parser.add_argument("--more", type=int, default=0, help="full passes to submit under load")
    parser.add_argument("--failover", action="store_true", help="kill the leader, then restart it")
    parser.add_argument("--tls", action="store_true", help="on every link, as a real site has")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--keep", type=Path, help="a new folder for the cluster and its logs")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        run = Run(args, args.keep or Path(folder))
        with run.cluster, run.client:
            run.generate()
            run.start()
            run.steady()
            if args.reduction:
                run.reduce_late()
            if args.commands:
                run.try_commands()
            if args.more:
                run.submit_more()
            if args.failover:
                run.fail_over()
            run.judge()
    print(json.dumps(run.figures))
    sys.exit(bool(run.figures["wrong"]))


if __name__ == "__main__":
    main()
