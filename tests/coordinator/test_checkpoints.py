"""What a long life, or one odd upload, does to a leader."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from carousel.coordinator import tables
from carousel.core.catalog import failure_groups
from carousel.core.catalog import records as r
from carousel.core.outputs.delivery import queue, senders
from carousel.errors import BadInput
from carousel.protocol import commands as c
from tests.support.productions import Works
from tests.support.requests import repeated
from tests.support.scheduler import Site, each, tidy


def test_a_huge_repeated_cell_is_refused_however_many_rows_it_has(tmp_path):
    (path := tmp_path / "upload").write_bytes(repeated("x" * 100_000, 1_000_000))
    with pytest.raises(BadInput, match="longer than 4,096 bytes"):
        tables.upload_weight(path, 1_000)


@pytest.mark.parametrize("read", [tables.read_upload, lambda it: next(tables.upload_parts(it))])
def test_a_huge_cell_is_refused_in_any_encoding(tmp_path, monkeypatch, read):
    def upload(cell):
        table, encoding = pa.table({"name": [cell] * 1_000}), {"name": "DELTA_BYTE_ARRAY"}
        pq.write_table(
            table, path := tmp_path / "up", use_dictionary=False, column_encoding=encoding
        )
        return path

    assert read(upload("x" * 4_096)).num_rows == 1_000
    unpacked, require_short = [], tables._require_short
    monkeypatch.setattr(tables, "UNPACKED_BYTES", 10**6)
    monkeypatch.setattr(
        tables,
        "_require_short",
        lambda name, lengths: (
            unpacked.append(lengths.sum().as_py()),
            require_short(name, lengths),
        ),
    )
    with pytest.raises(BadInput, match="longer than 4,096 bytes"):
        read(upload("x" * 100_000))
    assert sum(unpacked) <= 10**6


def test_a_huge_repeated_cell_is_refused_though_the_leader_has_not_measured_it(tmp_path):
    (path := tmp_path / "upload").write_bytes(repeated("x" * 100_000, 3_000))
    with pytest.raises(BadInput, match="longer than 4,096 bytes"):
        tables.read_upload(path)


def named(count: int) -> dict:
    site = Site(tidy(count))
    site.command(c.Limit(drives=0))
    site.submit("reco", each(range(count)))
    for task in range(count):
        reason = f"/raw/{task:03} is missing"
        site.engine.context.set_tasks(0, np.array([task]), r.TaskState.UNREADABLE, reason)
    return site.catalog.campaigns[0].facts.failure_groups["input"]


def test_every_bad_file_of_a_campaign_is_named():
    assert named(150).keys() == {f"/raw/{file:03} is missing" for file in range(150)}


def test_past_their_limit_the_earliest_bad_files_are_counted_together(monkeypatch):
    monkeypatch.setattr(failure_groups, "MAX_BAD_INPUTS", 300)
    groups = named(500)
    assert sum(group.count for group in groups.values()) == 500
    assert 297 < len(groups) <= 301 and "/raw/499 is missing" in groups


def test_a_slow_destination_keeps_a_bounded_number_of_files_in_memory(monkeypatch):
    for module in (queue, senders):
        monkeypatch.setattr(module, "LOOKUP_FILES", 100)
    held, committed = [], queue.DeliveryQueue.committed

    def weighed(self, result, at):
        committed(self, result, at)
        queues = [sender.queue.values() for sender in self.senders._senders.values()]
        held.append(sum({one.task: len(one.files) for queue in queues for one in queue}.values()))

    monkeypatch.setattr(queue.DeliveryQueue, "committed", weighed)
    site = Works(200)
    site.makes["split"] = lambda _: [f"ccd{n}" for n in range(50)]
    site.head("split", destination=c.Destination(url="/slow"))
    site.wait(5_000)
    assert len(held) == 200
    assert max(held) <= 10 * senders.LOOKUP_FILES
