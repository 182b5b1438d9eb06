"""A staged copy may be the only one of a claimed file, and a read error may pass."""

import errno
from io import FileIO

import pytest

from carousel.common import streams
from carousel.errors import Corrupt, Unavailable
from carousel.storage import buffer
from tests.support.sites import until
from tests.support.sizes import both_sizes
from tests.support.storage import fail_to_send_files, input_of, read_of, rig_of


def fail(*_):
    raise OSError(errno.EIO, "Input/output error")


class Unreadable(FileIO):
    readall = fail


def failing_reads(spell) -> None:
    spell.setattr(buffer, "FileIO", Unreadable)
    fail_to_send_files(spell)
    spell.setattr(streams, "adler32_of", fail)


@both_sizes
async def test_a_staged_copy_outlasts_a_short_spell_of_read_errors_and_not_a_long_one(
    site, monkeypatch, data
):
    async with rig_of(site) as rig:
        await rig.tape.deliver(read_of(1, data), data)
        with monkeypatch.context() as spell:
            failing_reads(spell)
            spell.setattr(buffer, "UNREADABLE_S", 10**6, raising=False)
            with pytest.raises(Unavailable):
                await rig.worker.fetch(input_of(1, data))
            await rig.stop("s1")
            await rig.start("s1")
        assert await rig.worker.fetch(input_of(1, data), patience_s=30) == data

        failing_reads(monkeypatch)
        monkeypatch.setattr(buffer, "UNREADABLE_S", 0)
        with pytest.raises((Corrupt, Unavailable)):
            await rig.worker.fetch(input_of(1, data))
        await until(lambda: rig.removed() == [1])
