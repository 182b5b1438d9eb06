"""A fetch that is spread over processes gives what one process would."""

import asyncio
import os
import signal
from functools import partial

import pytest

from carousel.client import fetch_processes
from carousel.client.answers import Fetched
from carousel.errors import Conflict, Unavailable
from tests.support import live_fetches
from tests.support.live_destinations import FILES, tree

carousel, made = live_fetches.carousel, live_fetches.made


def test_the_files_and_the_counts_are_the_same(carousel, made, tmp_path, monkeypatch):
    alone, seen = carousel.client.fetch(made, tmp_path / "one"), []
    monkeypatch.setattr(fetch_processes, "count_for", lambda _: 2)
    assert carousel.client.fetch(made, tmp_path / "two", watch=seen.append) == alone == seen[-1]
    assert tree(tmp_path / "two") == tree(tmp_path / "one") and alone.files == FILES


@pytest.mark.parametrize("overwrite", [False, True])
def test_two_processes_do_not_both_verify_one_file(
    carousel, made, tmp_path, monkeypatch, overwrite
):
    monkeypatch.setattr(fetch_processes, "count_for", lambda _: 2)
    (tmp_path / "0").mkdir()
    (tmp_path / "1").symlink_to("0")
    fetched = carousel.client.fetch(made, tmp_path, overwrite=overwrite)
    assert (fetched.failed, fetched.files, len(fetched.problems)) == (1, FILES - 1, 1)


async def waits(mark, watch, all_copied):
    try:
        await all_copied()
    except asyncio.CancelledError:
        mark.touch()
        raise
    return Fetched()


async def fails(mark, watch, all_copied):
    raise Conflict("it has failed")


async def is_killed(mark, watch, all_copied):
    os.kill(os.getpid(), signal.SIGKILL)


@pytest.mark.parametrize(("part", "error"), [(fails, Conflict), (is_killed, Unavailable)])
async def test_a_process_that_fails_stops_the_others_in_good_order(tmp_path, part, error):
    parts = [partial(it, tmp_path / "stopped") for it in (waits, part)]
    with pytest.raises(error):
        await fetch_processes.run(parts, id)
    assert (tmp_path / "stopped").exists()
