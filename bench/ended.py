"""What ended campaigns cost a coordinator, in one process and with no network.

    python -m bench.ended 100000 [TASKS]

Each has committed 100 outputs, on two of twelve storage nodes, and then one of TASKS tasks is
cancelled. It prints CPU seconds, and memory.
"""

import gc
import hashlib
import json
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from carousel.coordinator import scratch
from carousel.coordinator.survey import Survey
from carousel.core.catalog import records as r
from carousel.core.catalog import snapshot
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.catalog.state import Catalog
from carousel.core.durations import Durations
from carousel.core.engine import Engine
from carousel.core.interface import Settings
from carousel.core.outputs.replicas import needs
from carousel.core.scheduler import Scheduler
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.status import CampaignQuery
from carousel.protocol.worker import Receipt, Result
from tests.support.core import inventory

FILES, TASKS = 100_000, 100
NODES = [f"s{number}" for number in range(12)]
figures: dict[str, float] = {}


def memory_mb() -> float:
    gc.collect()
    return int(Path("/proc/self/status").read_text().partition("RssAnon:")[2].split()[0]) / 1e3


@contextmanager
def timed(what: str) -> Iterator[None]:
    began = time.process_time()
    yield
    figures[f"{what}_s"] = round(time.process_time() - began, 3)


def run_campaign(catalog: Catalog, number: int) -> None:
    table = pa.table({"files": (np.arange(TASKS, dtype=np.int32) + number * TASKS) % FILES})
    with pa.ipc.new_file(sink := pa.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table)
    file = sink.getvalue().to_pybytes()
    spec = CampaignSpec(name=f"r{number}", command=["cp", "{input}", "{output}"])
    catalog.apply(r.Declared(0, spec, hashlib.sha256(file).hexdigest(), enclosed=file))
    catalog.apply(r.PhaseChanged(0, number, r.Phase.ACTIVE, 0))
    catalog.apply(r.Settled(0, number))
    receipts = [Receipt(name, 1) for name in NODES * 2]
    results = [
        Result(number * TASKS + n, number, n, 1, 1, 1, b"", [], receipts[n % 12 : n % 12 + 2])
        for n in range(TASKS)
    ]
    catalog.apply(r.Committed(1, results, []))
    catalog.sealing.advance()


def end_a_large_one(catalog: Catalog, tasks: int) -> None:
    before_mb, number = memory_mb(), len(catalog.campaigns)
    catalog.attach("large", TaskBatch(pa.table({"files": np.arange(tasks, dtype="i4") % FILES})))
    catalog.apply(r.Declared(0, CampaignSpec(name="large", command=["true"]), "large"))
    for name in "attempt", "holders", "flags", "state", "failures":
        getattr(catalog.campaigns[number], name)[:] = 0  # so that they take memory, as after a run
    catalog.apply(r.PhaseChanged(0, number, r.Phase.CANCELLED, 0))
    figures["large_mb"], turns_s, more = round(memory_mb() - before_mb), [], True
    with timed("shelving_it"):
        while more:
            began, more = time.process_time(), catalog.sealing.advance()
            turns_s.append(time.process_time() - began)
    figures["longest_turn_s"] = round(max(turns_s), 3)
    figures["large_sealed_mb"] = round(memory_mb() - before_mb)


def main() -> None:
    gc.disable()  # a coordinator collects seldom
    store = partial(scratch.Mapping, Path(tempfile.gettempdir()))
    catalog, files = Catalog(store), FileBatch(inventory(FILES))
    catalog.attach("files", files)
    catalog.apply(r.FilesAdded(0, "files"))
    for name in NODES:
        catalog.apply(r.NodeJoined(0, name, 1, f"http://{name}", 10**9))
    before_mb = memory_mb()
    for number in range(int(sys.argv[1])):
        run_campaign(catalog, number)
    figures["catalog_mb"] = round(memory_mb() - before_mb)
    settings = Settings(10**9, ("grid",), dict.fromkeys(NODES, 10**9), Durations())
    with timed("new_leader"):
        engine = Engine(catalog, settings, 2, 2, Scheduler)
        engine.step(2)
    with timed("first_status"):
        (survey := Survey(engine)).status(survey.select(CampaignQuery())[0])
    with timed("status"):
        survey.status(survey.select(CampaignQuery())[0])
    figures["leader_mb"] = round(memory_mb() - before_mb)
    with timed("outputs_of_a_node"):
        sum(1 for _ in needs.held_by(catalog.with_outputs(), 0, 4_096))
    with timed("readers_of_1000_files"):
        catalog.sealing.may_read(np.arange(0, FILES, FILES // 1_000, dtype=np.int32))
    with timed("node_destroyed"):
        engine.context.record(r.WrittenOff(2, 0, engine.context.next_id, True))
        engine.outputs.alarms()
    with timed("status_meanwhile"):
        survey.status(survey.select(CampaignQuery())[0])
    with timed("whole_snapshot"):
        facts, pages = snapshot.take(catalog, whole=True)
    with timed("restore"):
        stored = msgspec.msgpack.decode(facts, type=snapshot.AllFacts)
        each = ((its, [(0, pages[n, 0])]) for n, its in enumerate(stored.campaigns))
        snapshot.restore_in_turn(stored.site, each, lambda _: files, medium=store)
    if sys.argv[2:]:
        end_a_large_one(catalog, int(sys.argv[2]))
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
