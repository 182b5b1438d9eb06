"""A disk may lose what a command wrote to a file that is gone by the end."""

import ctypes
import errno
import os
import resource
import tempfile

import pytest

from carousel.worker import writeback

BYTES = 2**20


@pytest.fixture(autouse=True)
def failing_disk(monkeypatch, tmp_path):
    before = resource.getrusage(resource.RUSAGE_SELF).ru_oublock
    (tmp_path / "probe").write_bytes(bytes(BYTES))
    if resource.getrusage(resource.RUSAGE_SELF).ru_oublock == before:
        pytest.skip("the temporary folder is on no disk")

    def syncfs(folder):
        assert os.fstat(folder).st_dev == tmp_path.stat().st_dev
        ctypes.set_errno(errno.EIO)
        return -1

    monkeypatch.setattr(writeback._libc, "syncfs", syncfs)


async def test_a_command_that_had_temporary_files_on_a_failing_disk_commits_nothing(bench):
    script = f"head -c {BYTES} /dev/zero > t; cksum t; rm t"
    with pytest.raises(OSError, match="Input/output error"):
        await bench.run("sh", "-c", script, ">", "x")
    assert not bench.storage.outputs


async def test_one_that_wrote_only_its_output_does_not_wait_for_the_whole_disk(bench):
    assert await bench.run("head", "-c", str(BYTES), "/dev/zero", ">", "x") == {"x": bytes(BYTES)}


@pytest.mark.parametrize(
    "script",
    [
        "echo a > t; cksum t; rm t",
        f"yes | head -c {BYTES} > t; split -n 100 t $CAROUSEL_OUTPUT/; rm t; echo",
        f"cd $CAROUSEL_OUTPUT; yes | head -c {BYTES} > t; split -n 100 t; rm t; echo",
        f"yes | head -c {BYTES} > t; truncate -s {2 * BYTES} $CAROUSEL_OUTPUT/sparse; echo",
    ],
)
async def test_neither_a_small_temporary_file_nor_a_large_output_hides_the_loss(bench, script):
    with pytest.raises(OSError, match="Input/output error"):
        await bench.run("sh", "-c", script, ">", "x")


@pytest.mark.parametrize(
    "writes", ["echo a > t", f"yes | head -c {BYTES} > t; truncate -s {2 * BYTES} sparse"]
)
async def test_nor_does_one_outside_the_working_folder(bench, writes):
    script = f"cd $CAROUSEL_OUTPUT; {writes}; cksum t; rm t"
    with pytest.raises(OSError, match="Input/output error"):
        await bench.run("sh", "-c", script, ">", "x")


async def test_nor_does_one_on_another_file_system(bench, monkeypatch, tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        if (failing := os.stat(other).st_dev) == tmp_path.stat().st_dev:
            pytest.skip("there is no other file system")

        def syncfs(folder):
            ctypes.set_errno(errno.EIO)
            return -(os.fstat(folder).st_dev == failing)

        monkeypatch.setattr(writeback._libc, "syncfs", syncfs)
        script = f"cd {other}; head -c {BYTES} /dev/zero > t; cksum t; rm t"
        with pytest.raises(OSError, match="Input/output error"):
            await bench.run("sh", "-c", script, ">", "x")
        script = f"d={other}/$(printf '\\377'); mkdir -p $d/e; echo a > $d/e/t; rm -r $d; echo"
        with pytest.raises(OSError, match="Input/output error"):
            await bench.run("sh", "-c", script, ">", "x")
        assert await bench.run("sh", "-c", "echo a > t; rm t; echo", ">", "x")


async def test_an_output_that_the_disk_has_refused_is_not_stored(bench, monkeypatch):
    def refuse(_):
        raise OSError(errno.EIO, "the disk has refused a write")

    monkeypatch.setattr(os, "fdatasync", refuse)
    with pytest.raises(OSError, match="refused a write"):
        await bench.run("cat", "{input}", ">", "x")
    assert not bench.storage.outputs
