#!/usr/bin/env python3
"""Run real_helix.py's productions on three real coordinators, with every other node played.

The outputs of `reco` are delivered, merged by the step `merge`, and then removed. The reduction
`total` sums the merged outputs. Requests come all the time, and somebody watches `status`. After a
third of `reco` the leader is killed, and `late` begins to sum the outputs of `calib`. At the end,
those are deleted. real_catalog_report.py then checks every answer, and prints where the time went.
"""

import argparse
import itertools
import json
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import polars as pl
import real_catalog_report
from crowd import GROUPS
from load.notes import STORAGE_NODES

from carousel.client import Client
from carousel.protocol.commands import DeleteOutputs, SetGroup
from carousel.protocol.status import CampaignQuery, CampaignStatus
from carousel.site import init
from carousel.site.local import LocalCluster

BENCH = Path(__file__).resolve().parent
SLOTS_PER_WORKER, PATIENCE_S = 20, 900
PRODUCTIONS = ["reco", "calib", "skim", "merge", "total", "late"]


def campaign(name: str, inputs: dict[str, object], **keys: object) -> dict[str, object]:
    head = {"name": name, "command": ["true", "{inputs}"], "group": "production"}
    return head | {"inputs": inputs} | keys


def own_gb(pid: int | None) -> float:
    status = Path(f"/proc/{pid}/status").read_text()
    return round(int(status.partition("RssAnon:")[2].split()[0]) * 1024e-9, 2)


class Run:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.folder = args, args.folder
        self.site = init.create(
            self.folder / "cluster",
            cap_bytes=400 * 10**12,
            storage=STORAGE_NODES,
            pools=["grid"],
            free_ports=True,
            tls=True,
        )
        self.cluster, self.client = LocalCluster(self.site), Client(self.site, PATIENCE_S)
        self.coordinators = [node.name for node in self.site.cluster.coordinator]
        self.workers: list[str] = []
        self.began, self.is_over = time.time(), threading.Event()
        (self.site.folder / "notes").mkdir()

    def note(self, kind: str, **facts: object) -> None:
        with (self.folder / "events.jsonl").open("a") as file:
            file.write(json.dumps({"kind": kind, "at": time.time(), **facts}) + "\n")

    @contextmanager
    def span(self, name: str) -> Iterator[None]:
        began = time.time()
        yield
        self.note("span", name=name, began=began)
        print(f"{time.time() - self.began:6.0f} s  {name}: {time.time() - began:.1f} s", flush=True)

    def launch(self, name: str, script: str, *words: object) -> None:
        self.cluster.add(name, [sys.executable, BENCH / "load" / script, *words])
        self.cluster.start(name)

    def start(self) -> None:
        args, folder = self.args, self.site.folder
        places = pl.read_parquet(args.scenario / "inventory.parquet", columns=["position"])
        np.save(folder / "positions.npy", places.to_series().to_numpy())
        self.launch("witnesses", "players.py", "witnesses", folder)
        self.launch("library", "noting_players.py", "tape", folder)
        for name in self.coordinators:
            samples = self.folder / f"samples-{name}.csv"
            self.launch(name, "sampled.py", samples, "coordinator", name, "--cluster", folder)
        self.cluster.wait_ready()
        self.client.command(SetGroup(name="production", share=0.9))
        for team in range(GROUPS):
            self.client.command(SetGroup(name=f"team{team}"))
        with self.span("inventory"):
            self.client.add_inventory(args.scenario / "inventory.parquet")
        for part in np.array_split(np.arange(args.slots // SLOTS_PER_WORKER), args.processes):
            self.workers.append(name := f"workers-{part[0]}")
            options = "--first", part[0], "--task-s", args.slots / args.rate, "--slots"
            slots = [SLOTS_PER_WORKER] * len(part)
            self.launch(name, "noting_players.py", "workers", folder, *options, *slots)
        while sum(pool.slots for pool in self.client.status().pools) < args.slots:
            self.cluster.check()
            time.sleep(0.5)

    def submit(self) -> None:
        def tasks(name: str) -> dict[str, object]:
            return {"tasks": str(self.args.scenario / f"{name}.parquet")}

        destination = {"url": str(self.folder / "results")}
        with self.span("submit"):
            self.client.submit_together(
                [
                    campaign("reco", tasks("reco"), intermediate=True, destination=destination),
                    campaign("merge", {"outputs_of": "reco", "files_per_task": self.args.merged}),
                    campaign("total", {"outputs_of": "merge", "reduce": True}),
                    campaign("calib", tasks("calib")),
                    campaign("skim", tasks("skim")),
                ]
            )

    def crowd(self, number: int) -> None:
        """Ask for some neighbouring files at a time, as one of several people."""
        rng = np.random.default_rng(number)
        names = pl.scan_parquet(self.args.scenario / "inventory.parquet").select("file")
        count = names.select(pl.len()).collect().item()
        with Client(self.site, PATIENCE_S) as client:
            for serial in itertools.count():
                part = names.slice(rng.integers(count), min(400, int(rng.lognormal(2.3, 1)) + 1))
                files = part.collect()["file"].to_list()
                name, began = f"ask{number}-{serial}", time.time()
                client.submit(campaign(name, {"files": files}, group=f"team{rng.integers(GROUPS)}"))
                self.note("request", name=name, began=began, files=len(files))
                gap_s = rng.exponential(self.args.people / self.args.requests)
                if self.is_over.wait(max(0, began + gap_s - time.time())):
                    return

    def look(self) -> dict[str, CampaignStatus]:
        """Ask for `status`, as the page does, and note what it says."""
        time.sleep(2)
        self.cluster.check()
        began = time.time()
        status = self.client.status(CampaignQuery(group="production", sort="name"))
        rows = {it.name: it for it in status.campaigns if it.name in PRODUCTIONS}
        self.leader = next(it.name for it in status.coordinators if it.role == "leader")
        figures = {
            "leader": self.leader,
            "gb": own_gb(self.cluster.pid(self.leader)),
            "busy": status.pools[0].busy,
            "ready": sum(it.ready for it in rows.values()),
            "staged": sum(it.buffer_bytes for it in status.storage),
            "delivered": rows["reco"].delivered,
            "committed": {name: it.committed for name, it in rows.items()},
            "alarms": [it[:100] for it in status.alarms],
        }
        self.note("status", began=began, **figures)
        print(f"{time.time() - self.began:6.0f} s ", *figures.values(), flush=True)
        return rows

    def until(self, end_at: float, is_met: Callable[[dict[str, CampaignStatus]], bool]) -> bool:
        while not (met := is_met(self.look())) and time.time() < end_at:
            pass
        return met

    def produce(self) -> bool:
        """Say whether the productions ended within `--seconds`."""
        began, seconds = time.time(), self.args.seconds
        self.until(began + seconds / 2, lambda it: 3 * it["reco"].committed > it["reco"].tasks)
        self.cluster.kill(victim := self.leader)
        self.note("kill")
        self.until(time.time() + 10, lambda _: False)
        self.cluster.start(victim)
        with self.span("submit late"):
            self.client.submit(campaign("late", {"outputs_of": "calib", "reduce": True}))
        return self.until(began + seconds, lambda rows: all(it.ended for it in rows.values()))

    def finish(self, has_ended: bool) -> None:
        end_at = time.time() + 60
        while time.time() < end_at and any(
            it.name.startswith("ask") and not it.ended
            for it in self.client.campaigns(CampaignQuery(state="unfinished"))
        ):
            time.sleep(1)
        with self.span("delete"):
            through = self.client.command(DeleteOutputs(campaign="calib", dry_run=True)).through
            self.client.command(DeleteOutputs(campaign="calib", through=through))
        self.until(time.time() + 10, lambda _: False)
        self.cluster.stop(*self.workers)
        rows = sorted(self.client.campaigns(), key=lambda it: it.submitted_at)
        self.note("end", has_ended=has_ended, rows={it.name: it.state for it in rows})
        with self.span("audit"):
            self.note("audit", problems=self.client.audit().problems)
        (self.folder / "manifests").mkdir()
        columns = ["task_id", "attempt", "made_by_id", "delivered"]
        with self.span("manifests"):
            for row in rows:
                books = self.client.manifest(row.name, inputs=False).select(columns)
                books = pl.DataFrame(books).drop_nulls("attempt")
                books.write_parquet(self.folder / "manifests" / f"{row.name}.parquet")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="as real_helix.py writes it")
    parser.add_argument("folder", type=Path, help="a new one, for the cluster and the notes")
    parser.add_argument("--slots", type=int, default=20_000)
    parser.add_argument("--rate", type=float, default=20_500, help="results offered a second")
    parser.add_argument("--merged", type=int, default=10, help="outputs for a task of the step")
    parser.add_argument("--requests", type=float, default=3, help="a second")
    parser.add_argument("--people", type=int, default=3, help="who make those, each one at a time")
    parser.add_argument("--seconds", type=float, default=3_600, help="at most, after `submit`")
    parser.add_argument("--processes", type=int, default=2, help="that play workers")
    run = Run(args := parser.parse_args())
    with run.cluster, run.client:
        run.start()
        crowd = [
            threading.Thread(target=run.crowd, args=[it], daemon=True) for it in range(args.people)
        ]
        for person in crowd:
            person.start()
        run.submit()
        has_ended = run.produce()
        run.is_over.set()
        for person in crowd:
            person.join()
        run.finish(has_ended)
    return real_catalog_report.report(args.scenario, args.folder, args.slots)


if __name__ == "__main__":
    sys.exit(main())
