#!/usr/bin/env python3
"""The job of realjob.py on small files, with TLS, for several payloads in turn on one cluster.

    short_tasks.py FOLDER [--files 20000] [--file-mb 0.5] [--payloads command] [--waits 1 64]

With `--files 240 --file-mb 200` it is the job on large files. `--tapes` keeps the cartridges for
the next run, and the payload `calibrated` adds three shared files of half that size to every task.

Every output's SHA-256 in the catalog is compared with the expected one. The bytes are not
fetched, as realjob.py's are. Prints a line for each payload: the files a second, and the
CPU-ms that each kind of process spent on a file. `--waits` adds the time that a campaign of so many
tasks takes on the idle cluster, in five tries.
"""

import argparse
import contextlib
import csv
import json
import math
import os
import random
import resource
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import realjob
from realjob import carousel

from carousel.client import Client
from carousel.config import LibraryConfig
from carousel.protocol.commands import Limit

COLD_STORE = Path("cluster", LibraryConfig().path)
FUNCTION = 'function = "job:{}"\nsend = ["job.py"]'
PAYLOADS = {
    "command": f"command = {json.dumps(realjob.PAYLOAD)}",
    "calibrated": f"command = {json.dumps(realjob.PAYLOAD).replace('{input}', '{input0}')}\n"
    'inputs.shared = ["/calibrations/a", "/calibrations/b", "/calibrations/c"]',
    "script": "script = 'cat {input} | tail -c $(($(wc -c < {input}) / 10)) > {output}/tail'",
    "function": FUNCTION.format("tail"),
    "numpy": FUNCTION.format("with_numpy"),
    "uneven": FUNCTION.format("uneven"),
}
FUNCTIONS = """
def with_numpy(task):
    import numpy
    data = numpy.fromfile(task.input, "u1")
    task.count(ones=int((data == 1).sum()))
    data[len(data) - len(data) // 10 :].tofile(task.output / "tail")

def uneven(task):  # one task in 500 is slow, and one first attempt in 500 crashes
    import os, time
    if (lot := task.input.stat().st_size % 500) == 0:
        time.sleep(1)
    elif lot == 1 and not os.path.exists(mark := f"{os.environ['MARKS']}/{task.input.name}"):
        open(mark, "w").close()
        os.abort()
    tail(task)
"""
PARTS = {
    "worker": "worker",
    "worker's child's child": "runners",
    "worker's child's child's reaped": "payloads",
    "worker's child's child's child": "payloads",
    "storage": "node loops",
    "storage's other threads": "node threads",
}


def submit(folder: Path, name: str, payload: str, inputs: list[str]) -> None:
    (folder / f"{name}.txt").write_text("".join(f"/raw/{file}\n" for file in inputs))
    spec = f'name = "{name}"\n{PAYLOADS[payload]}\ninputs.list = "{name}.txt"\n'
    (folder / f"{name}.toml").write_text(spec + f'env.MARKS = "{folder}/marks"\n')
    carousel(folder, "submit", f"{name}.toml")


def time_campaigns(client: Client, names: list[str], every_s: float) -> list[tuple]:
    """Let the drives move until these campaigns have ended. Return a row for each look: the
    seconds, the tasks that are committed, ready and running, and the percent of the cap staged.
    """
    began, rows, ours = time.monotonic(), [], []
    client.command(Limit(drives=24))
    while not (ours and all(campaign.ended for campaign in ours)):
        if time.monotonic() > began + 120:
            sys.exit("the campaigns have not ended")
        time.sleep(every_s)
        status = client.status()
        ours = [campaign for campaign in status.campaigns if campaign.name in names]
        tasks = [sum(getattr(x, key) for x in ours) for key in ("committed", "ready", "running")]
        staged = 100 * status.buffer.staged_bytes / status.buffer.cap_bytes
        rows.append((time.monotonic() - began, *tasks, staged))
    client.command(Limit(drives=0))  # until all of the next are in, so that a file is read once
    return rows


def middle(rows: list[tuple], files: int) -> str:
    """Describe the time from 20 to 80% of the commits."""
    inner = [row for row in rows if 0.2 < row[1] / rows[-1][1] < 0.8] or rows
    done = (inner[-1][1] - inner[0][1]) / rows[-1][1]
    rate = files * done / (inner[-1][0] - inner[0][0] or math.nan)
    ready, running, staged = map(statistics.mean, [*zip(*inner, strict=True)][2:])
    return f"{rate:.0f} files/s, {ready:.0f} ready, {running:.0f} running, {staged:.0f}% staged"


def check(folder: Path, name: str, inputs: list[str], files: dict[str, tuple]) -> None:
    carousel(folder, "outputs", name, "--manifest", f"{name}.csv")
    with open(folder / f"{name}.csv") as manifest:
        rows = csv.DictReader(manifest)
        sums = [(Path(json.loads(row["inputs"])[0]).name, row["sha256"]) for row in rows]
    if sorted(sums) != sorted((file, files[file][1]) for file in inputs):
        sys.exit(f"wrong outputs in {name}")


@contextlib.contextmanager
def profiling(folder: Path, path: str | None) -> Iterator[None]:
    """Record for account.py."""
    if not path:
        yield
        return
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    pids = {pid for _, pid in realjob.cpu_seconds(folder)[1]}
    words = ["perf", "record", "-q", "-g", "-F", "499", "-e", "cpu-clock", "-o", path, "-p"]
    perf = subprocess.Popen([*words, ",".join(pids)])
    yield
    threads = realjob.cpu_seconds(folder)[1]
    kinds = {pid: PARTS.get(kind, kind) for kind, pid in threads if not kind.endswith(("s", "d"))}
    Path(path + ".kinds").write_text(json.dumps(kinds))
    perf.send_signal(signal.SIGINT)
    perf.wait()


@contextlib.contextmanager
def requesting(folder: Path, files: list[str], is_wanted: bool) -> Iterator[None]:
    """Submit one-task campaigns in turn during the block, and print how long they take."""
    times_s, is_over = [], threading.Event()

    def ask() -> None:
        with Client(folder / "cluster") as client:
            while not is_over.wait(0.5):
                began, name = time.monotonic(), f"request-{time.time_ns()}"
                inputs = {"files": [f"/raw/{random.choice(files)}"]}
                client.submit({"name": name, "command": realjob.PAYLOAD, "inputs": inputs})
                while not is_over.wait(0.02):
                    if any(x.ended for x in client.status().campaigns if x.name == name):
                        times_s.append(time.monotonic() - began)
                        break

    if not is_wanted:
        yield
        return
    (thread := threading.Thread(target=ask)).start()
    yield
    is_over.set()
    thread.join()
    print("requests meanwhile, s:", *(f"{seconds:.2f}" for seconds in sorted(times_s)))


def job(
    folder: Path, client: Client, payload: str, files: dict, options: argparse.Namespace
) -> str:
    draw, shares = random.Random(options.seed), realjob.CAMPAIGNS.items()
    read = {f"{payload}-{x}": [f for f in files if draw.random() < share] for x, share in shares}
    for name, inputs in read.items():
        submit(folder, name, payload, inputs)
    with profiling(folder, options.perf), requesting(folder, list(files), options.requests):
        before = realjob.cpu_seconds(folder)
        seconds = (rows := time_campaigns(client, list(read), 0.1))[-1][0]
        kinds, threads = (x - y for x, y in zip(realjob.cpu_seconds(folder), before, strict=True))
    for name, inputs in read.items():
        check(folder, name, inputs, files)
    parts = Counter({kind: kinds[kind] for kind in ("tape", "coordinator")})
    for (kind, _), used_s in threads.items():
        if kind in PARTS:
            parts[PARTS[kind]] += used_s
    costs = ", ".join(f"{x} {1e3 * used_s / len(files):.2f}" for x, used_s in sorted(parts.items()))
    total = f"{1e3 * kinds.total() / len(files):.1f} ms ({costs})"
    gb = sum(size for size, *_ in files.values()) / 1e9
    rate = f"{len(files) / seconds:.0f} files/s, {gb / seconds:.2f} GB/s"
    loops = ", ".join(
        f"{x} {max(s for (kind, _), s in threads.items() if kind == x) / seconds:.2f}"
        for x in realjob.KINDS
    )
    return (
        f"{payload}: {rate} for {seconds:.1f} s on {kinds.total() / seconds:.1f} cores, {total}\n"
        f"  in the middle {middle(rows, len(files))}; busiest loops: {loops}"
    )


def waits(folder: Path, client: Client, payload: str, files: dict, count: int) -> str:
    times_s = []
    for turn in range(5):
        inputs = list(files)[turn * count : (turn + 1) * count]
        submit(folder, name := f"{payload}-{count}-{turn}", payload, inputs)
        times_s.append(time_campaigns(client, [name], 0.01)[-1][0])
        check(folder, name, inputs, files)
    return (
        f"{payload} x {count}: median {statistics.median(times_s):.2f} s, most {max(times_s):.2f}"
    )


def write_tapes(tapes: Path, options: argparse.Namespace) -> dict[str, list]:
    """Lay the files out on cartridges, unless an earlier run has. Return their sizes and sums."""
    if not (sums := tapes / "sums.json").exists():
        (tapes / "calibrations").mkdir(parents=True)
        mean_bytes, draw = options.file_mb * 1e6, random.Random(options.seed)
        files = realjob.write_files(tapes / "raw", options.files * mean_bytes, mean_bytes, draw)
        realjob.add_names(tapes / "raw", files, options.times)
        for name in "abc":
            (tapes / "calibrations" / name).write_bytes(draw.randbytes(int(mean_bytes / 2)))
        carousel(tapes, "init", "--drives", 24)
        for dataset in ("raw", "calibrations"):
            carousel(tapes, "library", "ingest", dataset)
            realjob.remove_files(tapes / dataset)
        sums.write_text(json.dumps(files))
    return json.loads(sums.read_text())


def run(folder: Path, options: argparse.Namespace) -> None:
    files = write_tapes(tapes := (options.tapes or folder / "tapes").resolve(), options)
    cap = int(options.cap * sum(size for size, *_ in files.values()))
    site = ["--cap", f"{cap}B", "--storage", options.storage, "--slots", options.slots, "--tls"]
    site += ["--coordinators", options.coordinators]
    carousel(folder, "init", *site, "--drives", 24, "--time-scale", 1000, "--port", 0)
    if options.open_data:
        realjob.open_data_channel(folder)
    shutil.copytree(
        tapes / COLD_STORE, folder / COLD_STORE, copy_function=os.link, dirs_exist_ok=True
    )
    carousel(folder, "up")
    for dataset in ("raw", "calibrations"):
        carousel(folder, "inventory", "add", tapes / f"cluster/{dataset}.csv")
    (folder / "job.py").write_text(realjob.FUNCTION + FUNCTIONS)
    (folder / "marks").mkdir()
    with Client(folder / "cluster") as client:
        client.command(Limit(drives=0))
        for payload in options.payloads:
            print(job(folder, client, payload, files, options), flush=True)
            for count in options.waits:
                print(waits(folder, client, payload, files, count), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path, help="made, and removed at the end")
    parser.add_argument("--files", type=int, default=20_000, help="about so many")
    parser.add_argument("--times", type=int, default=1, help="each file has so many names")
    parser.add_argument("--file-mb", type=float, default=0.5)
    parser.add_argument("--payloads", nargs="+", choices=PAYLOADS, default=["command", "function"])
    parser.add_argument("--storage", type=int, default=6)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--slots", type=int, default=32)
    parser.add_argument("--tapes", type=Path, help="a folder on the same file system")
    parser.add_argument("--cap", type=float, default=0.25, help="as a part of all the files")
    parser.add_argument("--open-data", action="store_true")
    parser.add_argument("--waits", type=int, nargs="+", default=[], metavar="TASKS")
    parser.add_argument("--requests", action="store_true", help="time lone tasks during the job")
    parser.add_argument("--perf", help="a file for `perf record` of the last payload")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    options = parser.parse_args()
    folder = options.folder.resolve()
    (folder / "scratch").mkdir(parents=True)
    os.environ["TMPDIR"] = str(folder / "scratch")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        run(folder, options)
    finally:
        subprocess.run(["carousel", "down"], cwd=folder, capture_output=True, check=False)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
