"""Time and memory of reading and resolving a scenario's files, each step in a fresh process.

python bench/workloads.py joined DIR --files 20000000
python bench/inputs.py DIR
"""

import multiprocessing
import re
import sys
import tempfile
import time
from pathlib import Path

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

from carousel.inputs import inventory, resolve, sample, selection
from carousel.inputs.archive import Archive


def prepare(folder: Path, scratch: Path) -> None:
    files = inventory.read(folder / "inventory.parquet")
    with pa.ipc.new_file(scratch / "inventory.arrow", files.schema) as writer:
        writer.write_table(files)
    pl.read_parquet(folder / "inventory.parquet").write_csv(scratch / "inventory.csv")
    tasks = selection.from_task_table(folder / "reco.parquet")
    pq.write_table(tasks, scratch / "table.parquet")
    rows = pl.DataFrame(tasks).sample(fraction=1, shuffle=True, seed=1)
    star = pl.DataFrame({"name": ["*"], "line": [1]})
    for name, kind, frame, count in (
        ("list", "paths", pl.DataFrame(files).select(name="file", line=1).reverse(), None),
        ("shuffled", "tasks", rows.cast({"task": pl.String}), None),
        ("datasets", "datasets", star, None),
        ("grouped", "datasets", star, 5),
    ):
        rules = selection.Rules(kind=kind, source=name, files_per_task=count)
        pq.write_table(selection.pack(rules, frame), scratch / f"{name}.parquet")


def memory_gb(field: str) -> float:
    return int(re.search(rf"{field}:\s*(\d+)", Path("/proc/self/status").read_text())[1]) / 1e6


def measure(step: str, folder: Path, scratch: Path) -> None:
    verb, _, name = step.partition(" ")
    if verb != "read":
        files = pa.ipc.open_file(pa.OSFile(str(scratch / "inventory.arrow"))).read_all()
    if verb in ("resolve", "sample"):
        chosen = pq.read_table(scratch / f"{name}.parquet")
    if verb == "sample":
        tasks = resolve.resolve(chosen, files, skip_unknown=False).tasks
    pa.default_memory_pool().release_unused()
    Path("/proc/self/clear_refs").write_text("5")  # resets the peak
    before_gb, began, cpu_began = memory_gb("VmRSS"), time.perf_counter(), time.process_time()
    if verb == "read":
        result = inventory.read((scratch if name == "csv" else folder) / f"inventory.{name}")
    elif verb == "compare":
        result = inventory.compare(files if name == "same" else files.slice(0, 0), files)[0]
    elif verb == "sample":
        result = sample.sample(tasks, Archive.of(files), 100)
    else:
        result = resolve.resolve(chosen, files, skip_unknown=False).tasks
    print(
        f"{step:18} {result.num_rows:>11,} rows {time.perf_counter() - began:5.1f} s"
        f" ({time.process_time() - cpu_began:5.1f} s of CPU)"
        f" {memory_gb('VmHWM') - before_gb:4.1f} GB above {before_gb:3.1f} GB",
        flush=True,
    )


STEPS = [
    *("read parquet", "read csv", "compare new", "compare same", "resolve list", "resolve table"),
    *("resolve shuffled", "resolve datasets", "resolve grouped", "sample table"),
]

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        folders = (Path(sys.argv[1]), Path(temporary))
        steps = [(measure, (step, *folders)) for step in sys.argv[2:] or STEPS]
        for target, arguments in [(prepare, folders), *steps]:
            process = multiprocessing.get_context("spawn").Process(target=target, args=arguments)
            process.start()
            process.join()
            if process.exitcode:
                sys.exit(process.exitcode)
