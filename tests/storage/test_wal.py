"""A log that is folded into its database gives what SQLite would, even after a crash."""

import hashlib
import itertools
import math
import os
import shutil
from contextlib import closing

import pytest

from carousel.storage import output_index, wal
from carousel.storage.output_index import MAX_ATTEMPT, Layout, Output, OutputIndex


def output(attempt: int) -> Output:
    data = bytes([attempt]) * 300 * attempt
    return Output(attempt, 0, attempt, len(data), hashlib.sha256(data).digest(), data)


def rows(layout: Layout) -> list[Output]:
    with closing(OutputIndex(layout)) as index:
        assert output_index.is_sound(index._db)
        return index.page(MAX_ATTEMPT, 99)


@pytest.mark.parametrize("torn", [False, True])
@pytest.mark.parametrize("crash_at", [0, 1, 2, 3, 4, 20, 36, None])
def test_it_keeps_each_whole_transaction_and_no_other(tmp_path, monkeypatch, torn, crash_at):
    first, ours = Layout(tmp_path / "first"), Layout(tmp_path / "ours")
    with closing(OutputIndex(first)) as index:
        index.recover()
        index.add_small([*map(output, range(60))])
        index.recover()  # so that the log ends in old frames
        index.remove([*range(10, 60)])
        index.add_small([*map(output, range(60, 65))])
        index.add_small([output(70)])
        shutil.copytree(first.folder, ours.folder)
    if torn:
        ours.wal.write_bytes(ours.wal.read_bytes().replace(bytes([70]) * 99, bytes(99), 1))
    syncs = itertools.count()

    def crash(_):
        if next(syncs) == crash_at:
            raise InterruptedError

    monkeypatch.setattr(wal, "INDEX_BYTES", math.inf)
    monkeypatch.setattr(os, "fsync", crash)
    if crash_at is not None:
        with pytest.raises(InterruptedError):
            wal.fold_if_short_of_room(ours)
    wal.fold_if_short_of_room(ours)
    assert [path.name for path in ours.folder.glob("outputs*")] == ["outputs.sqlite"]
    assert rows(ours)[::-1] == [*map(output, [*range(10), *range(60, 65), *[70] * (not torn)])]
