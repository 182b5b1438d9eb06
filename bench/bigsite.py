#!/usr/bin/env python3
"""What a small request costs on a big site. Prints one JSON line; progress goes to stderr.

    python bigsite.py FOLDER --files 20000000 --campaigns 120

It starts a real local cluster in FOLDER, which must be new, with `carousel` and etcd from PATH.

- `--files` files are in the inventory only, on 200 cartridges that are held, so none is read.
- The campaign `big` has a task for each of those, and for 20,000 files of 1 kB on simulated
  cartridges, which it commits at about eight a second throughout.
- Small campaigns of 100 further such files run beside it, to their end.
- Last, up to `--campaigns` small campaigns are submitted and stay unfinished, since the drives are
  lent out. Then the leader is killed, and then all coordinators are.

Times are seconds, through one Python client, so without the command line's start. Memory is
anonymous resident memory, in GB.
With three coordinators, allow 0.8 GB of memory and 0.5 GB of disk for each million files.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import polars as pl

from carousel.client import Client
from carousel.errors import CarouselError
from carousel.protocol.commands import ChangeCampaign, HoldCartridge, Limit

FILE_BYTES, CARTRIDGES, DATASET_FILES = 10**7, 200, 2_000
SMALL_FILES, DAILY_FILES, STEADY_FILES = 100, 2_000, 20_000
PATIENCE_S = 600


def write_listing(path, first, count, cartridge_files):
    """Names have 56 bytes."""
    row = pl.int_range(first, first + count, dtype=pl.Int64)
    run = pl.format("run{}", (row // DATASET_FILES).cast(pl.String).str.zfill(6))
    number = (row % DATASET_FILES).cast(pl.String).str.zfill(4)
    pl.select(
        file=pl.format("/archive/data/{}/{}.physics.RAW._{}.data", run, run, number),
        cartridge=pl.format("BIG{}", row // cartridge_files),
        position=row % cartridge_files * FILE_BYTES,
        size=pl.lit(FILE_BYTES, pl.Int64),
        dataset=run,
    ).write_parquet(path)
    return path


def anon_gb(pid):
    with contextlib.suppress(OSError, TypeError):
        return (
            int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
            * 1024e-9
        )
    return 0.0


def family(pid):
    found = [pid]
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in children.read_text().split():
                found += family(int(child))
    return found


def spread(seconds):
    if not len(seconds):
        return None
    p50, p99 = np.percentile(seconds, [50, 99], method="higher")
    return {"n": len(seconds), "p50": round(p50, 3), "p99": round(p99, 3)}


def timed(call, *arguments):
    began = time.monotonic()
    call(*arguments)
    return round(time.monotonic() - began, 3)


def until(test):
    end = time.monotonic() + PATIENCE_S
    while not test():
        if time.monotonic() > end:
            raise TimeoutError(f"still waiting after {PATIENCE_S} s")
        time.sleep(0.05)


class Bench:
    def __init__(self, args):
        self.args, self.folder = args, args.folder.resolve()
        self.figures = {"files": args.files, "coordinators": args.coordinators}
        self.names = [f"c{n + 1}" for n in range(args.coordinators)]
        self.smalls, self.cartridge_files = 0, -(-args.files // CARTRIDGES)
        self.peak_gb = self.all_peak_gb = 0.0

    def note(self, **figures):
        self.figures |= figures
        print(time.strftime("%T"), json.dumps(figures), file=sys.stderr, flush=True)

    def cli(self, *words):
        words = ["carousel", *map(str, words)]
        done = subprocess.run(words, cwd=self.folder, capture_output=True, text=True, check=False)
        if done.returncode:
            raise RuntimeError(f"{' '.join(words)}: {done.stdout[-300:]}{done.stderr[-300:]}")

    def connect(self):
        return Client(self.folder / "cluster", patience_s=PATIENCE_S)

    def pid(self, name):
        return int((self.folder / "cluster/run" / f"{name}.pid").read_text().split()[0])

    def leader(self):
        return next(c.name for c in self.client.status().coordinators if c.role == "leader")

    def watch_memory(self):
        """A coordinator's peak includes its etcd member and its bulk processes."""
        while True:
            with contextlib.suppress(OSError, ValueError, IndexError):
                each = [sum(map(anon_gb, family(self.pid(name)))) for name in self.names]
                self.peak_gb = max(self.peak_gb, *each)
                self.all_peak_gb = max(self.all_peak_gb, sum(each) + anon_gb(os.getpid()))
                if self.all_peak_gb > self.args.memory_gb:
                    self.note(stopped=f"over {self.args.memory_gb} GB of memory")
                    os.kill(os.getpid(), signal.SIGTERM)
                    return
            time.sleep(0.2)

    def memory(self):
        """The peak is that since the last call."""
        leader, peak, self.peak_gb = self.leader(), self.peak_gb, 0.0
        rss = {name: round(anon_gb(self.pid(name)), 2) for name in self.names}
        own = rss.pop(leader)
        return {"leader": own, "follower": max(rss.values(), default=None), "peak": round(peak, 2)}

    def campaign_file(self, name, inputs, command=("cp", "{input0}", "{output}/copy"), priority=0):
        path = self.folder / f"{name}.toml"
        path.write_text(
            f'name = "{name}"\ncommand = {json.dumps(command)}\npriority = {priority}\n{inputs}\n'
        )
        return path

    def listed(self, name, files, **more):
        (self.folder / f"{name}.txt").write_text("".join(f"{file}\n" for file in files))
        return self.campaign_file(name, f'inputs.list = "{name}.txt"', **more)

    def small(self):
        first, self.smalls = self.smalls * SMALL_FILES, self.smalls + 1
        return self.listed(
            f"small{self.smalls}", self.real[first : first + SMALL_FILES], priority=9
        )

    def start(self):
        args = self.args
        self.cli("init", "--cap", "10GB", "--port", 0, "--drives", 24, "--time-scale", 1_000,
                 "--coordinators", args.coordinators)  # fmt: skip
        real = SMALL_FILES * (args.campaigns + args.samples + 1)
        self.cli("library", "generate", STEADY_FILES, "1kB", "--dataset", "steady")
        self.cli("library", "generate", real, "1kB", "--dataset", "real")
        self.real = pl.read_csv(self.folder / "cluster/real.csv")["file"].to_list()
        self.cli("up")
        self.client = self.connect()
        threading.Thread(target=self.watch_memory, daemon=True).start()
        self.client.add_inventory(self.folder / "cluster/real.csv")
        self.client.add_inventory(self.folder / "cluster/steady.csv")
        self.note(rss_empty_gb=self.memory())

    def archive(self):
        client, files, part, parts = self.client, self.args.files, self.args.part_files, []
        for first in range(0, files, part):
            count = min(part, files - first)
            listing = write_listing(
                self.folder / "part.parquet", first, count, self.cartridge_files
            )
            parts.append(timed(self.cli, "inventory", "add", listing))
        self.note(inventory_add_s=round(sum(parts), 1), inventory_parts_s=parts)
        self.note(rss_inventory_gb=self.memory())
        for number in range(-(-files // self.cartridge_files)):
            client.command(HoldCartridge(cartridge=f"BIG{number}", held=True))
        command = ("sh", "-c", "sleep 1; echo ok", ">", "said")
        big = self.campaign_file("big", 'inputs.datasets = ["run*", "steady"]', command)
        self.note(big_submit_s=timed(client.submit, big))
        self.commits()
        self.note(rss_big_campaign_gb=self.memory())

    def commits(self):
        """Wait until `big` has committed more than its slots had under way."""
        before = self.client.campaign("big").committed
        until(lambda: self.client.campaign("big").committed > before + 16)

    def repeat(self, call, most):
        """At least once, and then while this part's time lasts."""
        end, results = time.monotonic() + self.args.seconds, []
        while len(results) < most and (not results or time.monotonic() < end):
            results.append(call(len(results)))
        return results

    def small_requests(self):
        client = self.client

        def run_small(_):
            path, began = self.small(), time.monotonic()
            submit_s = timed(client.submit, path)
            until(lambda: client.campaign(path.stem).committed)
            first_s = time.monotonic() - began
            until(lambda: client.campaign(path.stem).state == "done")
            return submit_s, first_s

        def add_day(day):
            first = self.args.files + day * DAILY_FILES
            listing = write_listing(
                self.folder / "day.parquet", first, DAILY_FILES, self.cartridge_files
            )
            return timed(client.add_inventory, listing)

        def ask_status(_):
            time.sleep(0.1)
            return timed(client.status)

        submits, firsts = zip(*self.repeat(run_small, self.args.samples), strict=True)
        self.note(small_submit_s=spread(submits), small_first_result_s=spread(firsts))
        self.note(rss_small_submits_gb=self.memory())
        self.note(small_inventory_add_s=spread(self.repeat(add_day, 2)))
        self.note(rss_small_adds_gb=self.memory())
        self.note(small_plan_cli_s=timed(self.cli, "plan", self.small()))
        self.note(status_s=spread(self.repeat(ask_status, 20)))

    def many_campaigns(self):
        """Eight clients submit at once."""
        self.client.command(Limit(drives=0))
        paths, began = [self.small() for _ in range(self.args.campaigns)], time.monotonic()
        accepted, refusals, last = [], [], [began]

        def submit(path):
            if refusals or time.monotonic() > began + self.args.campaign_seconds:
                return
            with self.connect() as client:
                try:
                    accepted.append(timed(client.submit, path))
                    last[0] = time.monotonic()
                except CarouselError as error:
                    refusals.append(str(error).replace(f"{self.folder}/", ""))

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(submit, paths))
        self.note(
            campaigns_asked=len(paths),
            campaigns_accepted=len(accepted),
            campaigns_unfinished=sum(not c.ended for c in self.client.status().campaigns),
            campaigns_out_of_time=not refusals and len(accepted) < len(paths),
            refusal=refusals[0] if refusals else None,
            submits_per_s=round(len(accepted) / max(last[0] - began, 1e-9), 3),
            crowded_submit_s=spread(accepted),
        )
        times = [time.sleep(0.1) or timed(self.client.status) for _ in range(20)]
        self.note(crowded_status_s=spread(times), rss_crowded_gb=self.memory())

    def kill(self, names):
        for pid in [pid for name in names for pid in family(self.pid(name))]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def recovery(self, began):
        """Until `status` answers, and until a task that had not been read from tape commits."""
        self.client.status()
        answers_s = time.monotonic() - began
        self.client.command(Limit(lift=True))
        self.client.command(ChangeCampaign(campaign=self.probe, verb="resume"))
        until(lambda: self.client.campaign(self.probe).committed)
        return {
            "answers": round(answers_s, 1),
            "new_read_commits": round(time.monotonic() - began, 1),
        }

    def faults(self):
        rows = self.client.status().campaigns
        waiting = [c.name for c in rows if c.name.startswith("small") and not c.committed]
        if len(waiting) < 2:
            raise RuntimeError("timing a failover needs two accepted campaigns")
        for name in waiting:
            self.client.command(ChangeCampaign(campaign=name, verb="pause"))
        if len(self.names) > 1:
            self.probe, leader = waiting.pop(), self.leader()
            began = time.monotonic()
            self.kill([leader])
            self.note(failover_s=self.recovery(began))
        self.probe = waiting.pop()
        self.kill([name for name in self.names if len(self.names) == 1 or name != leader])
        time.sleep(2)
        began = time.monotonic()
        with ThreadPoolExecutor(1) as pool:
            up = pool.submit(self.cli, "up")
            self.note(restart_s=self.recovery(began))
            if up.exception():
                self.note(up_failed=str(up.exception()))

    def run(self):
        self.start()
        self.archive()
        self.small_requests()
        self.many_campaigns()
        self.faults()
        on_disk = (self.folder / "cluster/data/c1").rglob("*")
        size = sum(path.stat().st_size for path in on_disk if path.is_file())
        self.note(coordinator_disk_gb=round(size / 1e9, 2))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("--files", type=int, default=2_000_000)
    parser.add_argument(
        "--campaigns", type=int, default=120, help="to leave unfinished; 2 to 9,000"
    )
    parser.add_argument("--coordinators", type=int, default=3, help="with 1, there is no failover")
    parser.add_argument("--samples", type=int, default=10, help="small campaigns that are timed")
    parser.add_argument("--seconds", type=float, default=90, help="after which no sample is begun")
    parser.add_argument(
        "--campaign-seconds", type=float, default=180, help="likewise, for --campaigns"
    )
    parser.add_argument("--part-files", type=int, default=5_000_000, help="in one `inventory add`")
    parser.add_argument("--memory-gb", type=float, default=40, help="past which the run stops")
    parser.add_argument("--keep", action="store_true", help="leave the cluster's data")
    args = parser.parse_args()
    args.folder.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    bench = Bench(args)
    try:
        bench.run()
    except BaseException as error:
        bench.note(error=repr(error))
        raise
    finally:
        with contextlib.suppress(RuntimeError):
            bench.cli("down")
        if hasattr(bench, "client"):
            bench.client.close()
        if not args.keep:
            shutil.rmtree(bench.folder / "cluster/data", ignore_errors=True)
        print(json.dumps(bench.figures | {"all_peak_gb": round(bench.all_peak_gb, 1)}), flush=True)


if __name__ == "__main__":
    main()
