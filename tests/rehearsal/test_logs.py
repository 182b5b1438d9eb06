"""Event logs, and what is made of the ones that a kill cut short."""

import pytest

from carousel.common import eventlog
from carousel.common.eventlog import EventLog
from carousel.errors import VersionMismatch
from carousel.rehearsal import disks, logs


def write(folder, name, *rows):
    log = EventLog(folder, name)
    for row in rows:
        log.add(*row)
    log.close()


def test_a_torn_last_line_is_no_row(tmp_path, monkeypatch):
    monkeypatch.setattr(eventlog, "READ_BATCH_BYTES", 7)
    write(tmp_path, "a.b", *(("row", number, "line\nbreak") for number in range(5)))
    [path] = eventlog.files(tmp_path)
    path.write_bytes(path.read_bytes()[:-3])
    assert [row[1] for row in eventlog.read(tmp_path, "a")] == [0, 1, 2, 3]
    assert eventlog.name_of(path) == "a.b"


def test_another_format_is_refused(tmp_path):
    (tmp_path / "a.1.1.events").write_bytes(b'["carousel events",2]\n')
    with pytest.raises(VersionMismatch):
        list(eventlog.read(tmp_path))


def test_what_a_kill_or_a_wipe_cut_short_is_lost(tmp_path):
    started = [("start", 1.0, number, 0, number) for number in (5, 6)]
    write(tmp_path, "worker-grid", *started, ("end", 2.0, 5, "result"))
    begun = [("begin", 1.0, copy, copy, 9) for copy in (1, 2, 3, 4)]
    write(tmp_path, "storage-s1", ("start", 0.0), *begun, ("removed", 2.0, 1, 1, 9, "released", 4))
    kept = [("found", 5.0, 2, 2, 9), ("removed", 6.0, 2, 2, 9, "released", 8)]
    sent_again = [("begin", 6.0, 4, 4, 9), ("removed", 7.0, 4, 4, 9, "released", 9)]
    write(tmp_path, "storage-s1", ("start", 5.0), *kept, *sent_again)

    read = logs.read(tmp_path)
    attempts = read.attempts.sort("attempt").select("pool", "end", "outcome")
    assert attempts.rows() == [("grid", 2.0, "result"), ("grid", 2.0, "lost")]
    stays = read.stays.sort("copy").select("removed", "reason")
    assert stays.rows() == [(2.0, "released"), (6.0, "released"), (5.0, "lost"), (7.0, "released")]


def test_a_file_that_took_anothers_place_is_not_counted_with_it(tmp_path, monkeypatch):
    walks = iter([{"gone": 5, "stays": 2, "came": 5}, {"stays": 3, "came": 5, "later": 1}])
    monkeypatch.setattr(disks, "_walk", lambda _: next(walks))
    assert disks.bytes_at_once([tmp_path]) == 7


@pytest.mark.parametrize(("found", "removed"), [([], 5.0), ([("found", 5.0, 1, 1, 9)], None)])
def test_a_copy_that_came_twice_is_gone_only_if_the_next_start_lacks_it(tmp_path, found, removed):
    write(tmp_path, "worker-grid")
    torn = [("found", 1.0, 1, 1, 9), ("removed", 1.5, 1, 1, 9, "torn", 0)]
    write(tmp_path, "storage-s1", ("start", 0.0), *torn, ("begin", 2.0, 1, 1, 9))
    write(tmp_path, "storage-s1", ("start", 5.0), *found)
    assert logs.read(tmp_path).stays["removed"].to_list() == [removed]


def test_a_copy_that_an_old_disk_brings_back_for_good_was_never_removed(tmp_path):
    write(tmp_path, "worker-grid")
    write(tmp_path, "storage-s1", ("start", 0.0), ("begin", 2.0, 1, 1, 9))
    write(tmp_path, "storage-s1", ("start", 5.0))
    write(tmp_path, "storage-s1", ("start", 8.0), ("found", 8.0, 1, 1, 9))
    assert logs.read(tmp_path).stays["removed"].to_list() == [None]
