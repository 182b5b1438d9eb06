"""Damage to a database costs only the small outputs whose own bytes it touches."""

import hashlib
import random
import shutil
from contextlib import closing

import pytest

from carousel.protocol.base import first_id
from carousel.storage import salvage
from carousel.storage.output_index import PAGE_BYTES, Layout, Output, OutputIndex
from carousel.storage.outputs import Outputs

SIZES = [0, 1, 200, 940, 960, 3_000, 65_536] * 3 + [*range(900, 1_100)] + [5] * 300
OUTPUTS = [
    Output(first_id(3) + 2 * n, n % 3, n, size, hashlib.sha256(data).digest(), data)
    for n, size in enumerate(SIZES)
    for data in [random.Random(n).randbytes(size)]
]
ROWS_IN_A_PAGE = 20


async def salvaged(tmp_path, damage, in_log: int = 0) -> set[Output]:
    layout, aside = Layout(tmp_path / "first"), Layout(tmp_path / salvage.ASIDE)
    with closing(OutputIndex(layout)) as index:
        index.recover()
        index.add_small(OUTPUTS[in_log:])
        index.recover()
        index.add_small(OUTPUTS[:in_log])
        shutil.copytree(layout.folder, aside.folder, ignore=shutil.ignore_patterns("*-shm"))
    if not in_log:
        aside.database.with_suffix(".sqlite-wal").unlink()
    aside.database.write_bytes(damage(aside.database.read_bytes()))
    outputs = Outputs(tmp_path / "outputs", 10**9, lambda _: None)
    try:
        await salvage.salvage(outputs)
        return set(await outputs.read(lambda it: it.get_many([o.attempt for o in OUTPUTS])))
    finally:
        await outputs.close()


@pytest.mark.parametrize("in_log", [0, 100])
@pytest.mark.parametrize("zeros", [1, 3 * PAGE_BYTES], ids=["header", "schema-and-root"])
async def test_a_database_with_no_head_loses_nothing(tmp_path, monkeypatch, zeros, in_log):
    if in_log:  # which has the head too
        monkeypatch.setattr(salvage, "_first", lambda *_: None)
    assert await salvaged(tmp_path, lambda it: bytes(zeros) + it[zeros:], in_log) == set(OUTPUTS)


async def test_one_that_lacks_its_last_page_loses_only_that(tmp_path):
    found = await salvaged(tmp_path, lambda body: body[:-PAGE_BYTES])
    assert found <= set(OUTPUTS) and len(found) >= len(OUTPUTS) - ROWS_IN_A_PAGE


async def test_an_attempt_that_damage_has_raised_hides_no_later_page(tmp_path):
    def flip(body: bytes) -> bytes:
        at = body.index(OUTPUTS[300].sha256) - 14  # within the row's id
        return body[:at] + bytes([body[at] | 0x40]) + body[at + 1 :]

    found = await salvaged(tmp_path, flip)
    assert OUTPUTS[300] not in found and len(found) >= len(OUTPUTS) - ROWS_IN_A_PAGE


@pytest.mark.parametrize("seed", range(5))
async def test_noise_in_every_page_yields_no_wrong_bytes(tmp_path, seed):
    def spoil(body: bytes) -> bytes:
        rng, spoilt = random.Random(seed), bytearray(body)
        for start in range(0, len(body), PAGE_BYTES):
            spoilt[start + rng.randrange(rng.choice([16, PAGE_BYTES]))] = rng.randrange(256)
        return b"\0" + spoilt[1:]

    found = {output.data for output in await salvaged(tmp_path, spoil)}
    assert found and found <= {output.data for output in OUTPUTS}
