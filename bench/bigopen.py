"""Small requests beside one open campaign over a very large inventory. Prints one JSON line.

    python bench/bigopen.py FOLDER --files 200000000    # builds the site, and stops it
    python bench/bigopen.py FOLDER --ended 100000       # submits and cancels so many requests
    python bench/bigopen.py FOLDER --crowd              # leaves a crowd, for `--parts failover`
    python bench/bigopen.py FOLDER                      # starts it and times it; repeat at will

The site is that of bigsite.py, but `big` is open. A coordinator needs 0.1 GB of memory and 0.06 GB
of disk for each million files.
"""

import argparse
import asyncio
import contextlib
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean

import bigsite
import msgspec
import polars as pl
from bigsite import DAILY_FILES, SMALL_FILES, Bench, spread, timed, until, write_listing

from carousel.client import AsyncClient
from carousel.errors import Conflict, Unavailable
from carousel.inputs.campaign import read
from carousel.net.process import TRIM_S
from carousel.protocol.commands import ChangeCampaign, HoldCartridge, Limit

PART_FILES = 5_000_000
JOINED_DATASETS = "run00*"  # up to 20 million files
SAMPLES, ADDS, RUSH = 100, 10, 2_000
LAG_ENTRIES, REST_S = 30, 5
SLEEP = "sh", "-c", "sleep 1; echo ok", ">", "said"
PARTS = ["rest", "submits", "adds", "faults", "rush", "crowd", "joined"]


class OpenBench(Bench):
    crowded = False  # `big` then has a slot only once in a turn of all campaigns

    def build(self):
        self.start()
        files, began = self.args.files, time.monotonic()

        def add(first):
            path, count = self.folder / f"{first}.parquet", min(PART_FILES, files - first)
            self.cli("inventory", "add", write_listing(path, first, count, self.cartridge_files))
            path.unlink()

        with ThreadPoolExecutor(2) as clients:  # one reads its listing while the other's is added
            list(clients.map(add, range(0, files, PART_FILES)))
        self.note(inventory_add_s=round(time.monotonic() - began), rss_inventory_gb=self.memory())
        for number in range(-(-files // self.cartridge_files)):
            self.client.command(HoldCartridge(cartridge=f"BIG{number}", held=True))
        inputs = 'inputs.datasets = ["run*", "steady"]\ninputs.open = true'
        big = self.campaign_file("big", inputs, SLEEP)
        self.note(big_submit_s=timed(self.client.submit, big))
        self.commits()
        self.note(rss_big_campaign_gb=self.memory())

    def restart(self, run):
        self.real = pl.read_csv(self.folder / "cluster/real.csv")["file"].to_list()
        self.run_number, self.client = run, self.connect()
        threading.Thread(target=self.watch_memory, daemon=True).start()
        self.note(start_s=self.up(), rss_start_gb=self.memory())

    def rush(self, count, cancel):
        """Submit requests whose files have been read, 64 at a time, and return the rate."""
        pools, numbers = self.client.site.cluster.pools, iter(range(count))
        campaigns, began = [read(self.small(), pools) for _ in range(SAMPLES)], time.monotonic()

        async def keep_submitting():
            async with AsyncClient(self.client.site, bigsite.PATIENCE_S) as client:
                for number in numbers:
                    spec, files = campaigns[number % SAMPLES]
                    name = f"rush{self.run_number}-{number}"
                    await client.submit((msgspec.structs.replace(spec, name=name), files))
                    if cancel:
                        await client.command(ChangeCampaign(campaign=name, verb="cancel"))

        async def side_by_side():
            await asyncio.gather(*(keep_submitting() for _ in range(64)))

        asyncio.run(side_by_side())
        return round(count / (time.monotonic() - began))

    def add_history(self, count):
        self.client.command(Limit(drives=0))
        self.note(ended_per_s=self.rush(count, cancel=True), rss_ended_gb=self.memory())
        self.client.command(Limit(lift=True))

    def time_rush(self):
        self.client.command(Limit(drives=0))
        self.note(rush_per_s=self.rush(RUSH, cancel=False))
        self.cancel([Path(f"rush{self.run_number}-{number}") for number in range(RUSH)])
        self.client.command(Limit(lift=True))

    def time_rest(self):
        """Wait until the memory that the start has freed has been given back."""
        time.sleep(TRIM_S)
        self.note(rss_at_rest_gb=self.memory())

    def measure(self):
        for part in self.args.parts:
            getattr(self, f"time_{part}")()

    def small(self, **keys):
        first = self.smalls * SMALL_FILES % (len(self.real) - SMALL_FILES)
        self.smalls += 1
        name = f"small{self.run_number}-{self.smalls}"
        return self.listed(name, self.real[first : first + SMALL_FILES], **{"priority": 9} | keys)

    def recover(self, began):
        """Until `status` answers, a new request commits, and `big` commits 16 more."""
        until(self.answers)
        found = {"answers": time.monotonic() - began}
        self.client.submit(path := self.small())
        until(lambda: self.client.campaign(path.stem).committed)
        found["request_commits"] = time.monotonic() - began
        if not self.crowded:
            self.commits()
            found["big_commits"] = time.monotonic() - began
        return {name: round(seconds, 1) for name, seconds in found.items()}

    def answers(self):
        with contextlib.suppress(Unavailable):
            return self.client.status()
        return None

    def scattered(self):
        """A request for files from all over the inventory, on cartridges that are held."""
        rows = [random.randrange(self.args.files) for _ in range(SMALL_FILES)]
        runs = [(f"run{row // 2_000:06}", row % 2_000) for row in rows]
        names = [f"/archive/data/{run}/{run}.physics.RAW._{n:04}.data" for run, n in runs]
        self.smalls += 1
        return self.listed(f"small{self.run_number}-{self.smalls}", names)

    def time_submits(self):
        for kind in self.small, self.scattered:
            paths = [kind() for _ in range(SAMPLES)]
            times = [timed(self.client.submit, path) for path in paths]
            self.note(**{f"submit_{kind.__name__}_s": spread(times)})
            self.cancel(paths)
        self.note(plan_cli_s=[timed(self.cli, "plan", self.small()) for _ in range(3)])

    def cancel(self, paths):
        def cancel_one(path):
            with contextlib.suppress(Conflict):  # it has ended
                self.client.command(ChangeCampaign(campaign=path.stem, verb="cancel"))

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(cancel_one, paths))

    def time_adds(self):
        times, tasks = {"add_s": [], "add_taken_in_s": []}, self.client.campaign("big").tasks
        for day in range(2 * ADDS * self.run_number, 2 * ADDS * (self.run_number + 1)):
            first, path = self.args.files + day * DAILY_FILES, self.folder / "day.parquet"
            files = pl.read_parquet(write_listing(path, first, DAILY_FILES, 2**31))  # after BIG0's
            dataset = pl.lit("other") if day // ADDS % 2 == 0 else pl.col("dataset")
            files.with_columns(dataset=dataset).write_parquet(path)
            kind = "add_s" if day // ADDS % 2 == 0 else "add_taken_in_s"
            times[kind].append(timed(self.client.add_inventory, path))
        if self.client.campaign("big").tasks != tasks + ADDS * DAILY_FILES:
            raise RuntimeError("the open campaign has not taken in just its own files")
        self.note(**{name: spread(seconds) for name, seconds in times.items()})

    def time_joined(self):
        """Time requests with four inputs a task, alone and then beside a large such campaign."""
        large = f"joined{self.run_number}"
        inputs = f'inputs.datasets = ["{JOINED_DATASETS}"]\ninputs.files_per_task = 4'
        for key in "alone", "beside":
            if key == "beside":
                self.note(
                    joined_submit_s=timed(self.client.submit, self.campaign_file(large, inputs))
                )
                until(lambda: self.client.campaign(large).state == "running")
            for width in 1, 4:
                submits, firsts = zip(*(self.run_small(width) for _ in range(ADDS)), strict=True)
                self.note(**{f"width{width}_{key}_s": [spread(submits), spread(firsts)]})
        self.client.command(ChangeCampaign(campaign=large, verb="cancel"))

    def run_small(self, width):
        """Return the seconds to a request's answer, and to its first result."""
        path = self.small()
        path.write_text(f"{path.read_text()}inputs.files_per_task = {width}\n")
        began, submit_s = time.monotonic(), timed(self.client.submit, path)
        until(lambda: self.client.campaign(path.stem).committed)
        first_s = time.monotonic() - began
        self.cancel([path])
        return submit_s, first_s

    def add_crowd(self):
        """Eight threads submit while the drives are lent out, and then the requests all run."""

        def submit(path):
            with self.connect() as client:
                return timed(client.submit, path)

        self.client.command(Limit(drives=0))
        paths = [self.small(command=SLEEP, priority=0) for _ in range(self.args.unfinished)]
        began = time.monotonic()
        with ThreadPoolExecutor(8) as pool:
            times = list(pool.map(submit, paths))
        rate = round(len(paths) / (time.monotonic() - began))
        self.note(submits_per_s=rate, crowded_submit_s=spread(times), waiting=self.look())
        self.client.command(Limit(lift=True))
        time.sleep(5)
        self.note(staging=self.look())
        until(self.all_staged)
        self.note(staged=self.look(), rss_crowded_gb=self.memory())
        self.crowded = True
        return paths

    def time_crowd(self):
        paths = self.add_crowd()
        self.time_faults("crowded_")
        self.note(cancels_s=timed(self.cancel, paths))
        self.crowded = False

    def time_failover(self):
        """Kill the leader twice: before a request for staged files, and one for files on tape."""
        name = f"fresh{self.run_number}"
        self.cli("library", "generate", 2 * SMALL_FILES, "1kB", "--dataset", name)
        self.client.add_inventory(listing := self.folder / f"cluster/{name}.csv")
        for kind, files in ("staged", self.real), ("tape", pl.read_csv(listing)["file"].to_list()):
            self.cli("up")
            until(self.all_follow)
            time.sleep(REST_S)
            self.real, leader = files, self.leader()
            began = time.monotonic()
            self.kill([leader])
            self.note(**{f"failover_{kind}_s": self.recover(began)})

    def all_follow(self):
        sequences = [it.sequence for it in self.client.status().coordinators]
        return max(sequences) - min(sequences) < LAG_ENTRIES

    def all_staged(self):
        before = self.client.status().buffer.files
        time.sleep(3)
        return self.client.status().buffer.files <= before

    def look(self):
        """Time `status`, and see how many campaigns are unfinished and how busy the slots are."""
        times, busy = [], []
        for _ in range(SAMPLES):
            time.sleep(0.1)
            began, status = time.monotonic(), self.client.status()
            times.append(time.monotonic() - began)
            busy.append(sum(it.busy for it in status.pools) / sum(it.slots for it in status.pools))
        running = status.campaign_counts.get("running")
        return {"status_s": spread(times), "busy": round(mean(busy), 3), "campaigns": running}

    def time_faults(self, prefix=""):
        """Kill the leader, and then the other coordinators too."""
        leader, began = self.leader(), time.monotonic()
        self.kill([leader])
        self.note(**{f"{prefix}failover_s": self.recover(began)})
        self.kill(set(self.names) - {leader})
        time.sleep(2)
        self.note(**{f"{prefix}restart_s": self.up(), f"{prefix}rss_gb": self.memory()})

    def up(self):
        began = time.monotonic()
        with ThreadPoolExecutor(1) as pool:
            pool.submit(self.cli, "up")
            return self.recover(began)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--files", type=int, help="to build the site with")
    parser.add_argument("--ended", type=int, help="requests to add to its history")
    parser.add_argument("--unfinished", type=int, default=10_000, help="requests in the crowd")
    parser.add_argument("--parts", nargs="*", choices=[*PARTS, "failover"], default=PARTS)
    parser.add_argument("--crowd", action="store_true", help="add it, and leave it unfinished")
    parser.add_argument("--memory-gb", type=float, default=100, help="past which the run stops")
    args = parser.parse_args()
    building, saved = args.files is not None, args.folder / "site.json"
    args.folder.mkdir(parents=True, exist_ok=not building)
    site = {"files": args.files, "runs": 0} if building else json.loads(saved.read_text())
    saved.write_text(json.dumps(site | {"runs": site["runs"] + (not building)}))
    vars(args).update(files=site["files"], coordinators=3, campaigns=9_500, samples=SAMPLES)
    bigsite.FILE_BYTES = 10**6  # so that any 100 files are a request, in the buffer of 10 GB
    bench = OpenBench(args)
    bench.crowded = "failover" in args.parts
    try:
        if building:
            bench.build()
        elif args.crowd:
            bench.restart(site["runs"])
            bench.add_crowd()
        else:
            bench.restart(site["runs"])
            bench.add_history(args.ended) if args.ended else bench.measure()
    finally:
        bench.cli("down")
        print(json.dumps(bench.figures), flush=True)


if __name__ == "__main__":
    main()
