"""Runs three overlapping campaigns with shared calibrations, and checks every output."""

import csv
import hashlib
import json
import random
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import polars as pl
import uvloop

from bench.fleet.folder import CLUSTER, RECORD, note
from bench.timing.site import plan
from carousel.client import Client
from carousel.config import Site
from carousel.protocol.commands import Limit
from carousel.rehearsal import books
from carousel.rehearsal.history import Account
from carousel.tape.simulator import recipe

# Shares of the files that each campaign reads, as in Helix: 1.45 reads of each staged byte.
CAMPAIGNS = {"reco": 1.0, "calib": 0.3, "skim": 0.15}
KEPT = 100  # an output is the last hundredth of its input
# A task reads all of its inputs, and notes when its command began and ended.
SCRIPT = f"""began=$(date +%s.%N)
cat "$@" > /dev/null
tail -c $(($(stat -Lc %s "$1") / {KEPT})) "$1"
echo "$CAROUSEL_ATTEMPT $began $(date +%s.%N)" >> "$RECORD/commands.txt"
"""
PATIENCE_S = 120


def _sizes(pattern: str) -> dict[str, int]:
    listings = (path.read_text().splitlines() for path in sorted(CLUSTER.glob(pattern)))
    return {row["file"]: int(row["size"]) for lines in listings for row in csv.DictReader(lines)}


def _submit(client: Client, task_bytes_per_s: int | None) -> None:
    draw, sizes, shared = random.Random(plan()["seed"]), _sizes("raw*.csv"), _sizes("calib*.csv")
    names = [f"{{input{n}}}" for n in range(1 + len(shared))]
    script = SCRIPT.replace("$RECORD", str(RECORD.resolve()))
    if task_bytes_per_s:
        script = f'sleep $(($(stat -Lc %s "$1") / {task_bytes_per_s}))\n{script}'
    command = ["sh", "-c", script, "sh", *names]
    read_bytes = 0
    for name, share in CAMPAIGNS.items():
        files = [file for file in sizes if draw.random() < share]
        read_bytes += sum(sizes[file] for file in files)
        Path(f"{name}.txt").write_text("\n".join(files))
        spec = f'name = "{name}"\ncommand = {json.dumps([*command, ">", "end"])}\n'
        spec += f'inputs.list = "{name}.txt"\n'
        spec += f"inputs.shared = {json.dumps(list(shared))}\n" if shared else ""
        (path := Path(f"{name}.toml")).write_text(spec)
        client.submit(path)
    by_cartridge = pl.DataFrame({"file": list(sizes), "size": list(sizes.values())})
    fullest = by_cartridge.group_by(pl.col("file").str.extract("/(.*)/")).sum()["size"].max()
    note("job", tape_bytes=sum(sizes.values()), read_bytes=read_bytes, fullest_bytes=fullest)


def run(task_bytes_per_s: int | None) -> None:
    hosts = plan()
    note("plan", **hosts)
    with Client(CLUSTER, patience_s=PATIENCE_S) as client:
        client.command(Limit(drives=0))
        for listing in CLUSTER.glob("*.csv"):
            client.add_inventory(listing)
        _submit(client, task_bytes_per_s)
        while sum(pool.workers for pool in client.status().pools) < len(hosts["workers"]):
            time.sleep(1)
        client.command(Limit(drives=hosts["drives"]))
        note("began", at=(moved_at := time.time()))
        before = None
        while True:
            status = client.status()
            keys = ("committed", "ready", "running", "tasks", "failures")
            row = {key: sum(getattr(it, key) for it in status.campaigns) for key in keys}
            row |= {"staged": status.buffer.staged_bytes, "cap": status.buffer.cap_bytes}
            note("status", at=time.time(), limit=status.campaigns[0].why.limit, **row)
            if row != before:
                before, moved_at = row, time.time()
            if row["committed"] == row["tasks"] or time.time() > moved_at + PATIENCE_S:
                break
            time.sleep(1)
    print(row)
    sys.exit(row["committed"] != row["tasks"])


@dataclass(frozen=True)
class Book(Account):
    def expected(self, rows: pl.DataFrame):
        sizes = _sizes("raw*.csv")
        for row in rows.iter_rows(named=True):
            [file] = sizes.keys() & set(row["inputs"])
            kept_bytes = sizes[file] // KEPT
            yield row, recipe.content(file, kept_bytes, sizes[file] - kept_bytes)


def check(host: str) -> None:
    workers, faults, count = plan()["workers"], [], 0
    with Client(CLUSTER, patience_s=PATIENCE_S) as client:
        for name in CAMPAIGNS:
            manifest = pl.DataFrame(client.manifest(name))
            rows = manifest.sort("task_id").gather_every(len(workers), workers.index(host))
            book, count = Book(client.detail(name), rows, None), count + len(rows)
            faults += [
                f"{name} task {row['task']} has a wrong checksum"
                for row, content in book.expected(rows)
                if hashlib.sha256(content).hexdigest() != row["sha256"]
            ]
            faults += uvloop.run(books.unreadable(Site(CLUSTER), [(book, rows)]))
    note("check", outputs=count, faults=faults)
    print(f"{count} outputs, {len(faults)} faults", *faults[:2])
    sys.exit(bool(faults))
