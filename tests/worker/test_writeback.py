"""A disk may lose what a command wrote to a file that is gone by the end."""

import asyncio
import os
import resource
import signal
import tempfile

import pytest

from tests.support import faulty_disk
from tests.support.sites import until

BYTES = 2**20


@pytest.fixture(autouse=True)
async def failing_disk(bench, monkeypatch, tmp_path):
    before = resource.getrusage(resource.RUSAGE_SELF).ru_oublock
    (tmp_path / "probe").write_bytes(bytes(BYTES))
    if resource.getrusage(resource.RUSAGE_SELF).ru_oublock == before:
        pytest.skip("the temporary folder is on no disk")
    faulty_disk.restart_supervisor(bench, monkeypatch, tmp_path / "disk")
    (fault := tmp_path / "disk/fault").write_text(f"syncfs fails on {tmp_path.stat().st_dev}")
    return fault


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


async def test_nor_does_one_on_another_file_system(bench, failing_disk, tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other:
        if (failing := os.stat(other).st_dev) == tmp_path.stat().st_dev:
            pytest.skip("there is no other file system")
        failing_disk.write_text(f"syncfs fails on {failing}")
        script = f"cd {other}; head -c {BYTES} /dev/zero > t; cksum t; rm t"
        with pytest.raises(OSError, match="Input/output error"):
            await bench.run("sh", "-c", script, ">", "x")
        script = f"d={other}/$(printf '\\377'); mkdir -p $d/e; echo a > $d/e/t; rm -r $d; echo"
        with pytest.raises(OSError, match="Input/output error"):
            await bench.run("sh", "-c", script, ">", "x")
        assert await bench.run("sh", "-c", "echo a > t; rm t; echo", ">", "x")


SMALL_FILE = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/lost-write-to-kept-file-commits.md",
)


@pytest.mark.parametrize("size", [BYTES, pytest.param(1, marks=SMALL_FILE)])
async def test_nor_does_one_that_stays_on_another_disk(bench, failing_disk, tmp_path, size):
    with tempfile.TemporaryDirectory(" disk", dir="/dev/shm") as other:
        if (failing := os.stat(other).st_dev) == tmp_path.stat().st_dev:
            pytest.skip("there is no other file system")
        point = other.replace(" ", r"\040")
        failing_disk.with_name("mounts").write_text(f"/dev/sdz {point} ext4 rw,relatime 0 0\n")
        failing_disk.write_text(f"syncfs fails on {failing}")
        # Linux counts no page of /dev/shm, so the bytes go to a real disk.
        script = f"head -c {size} /dev/zero > {tmp_path}/kept; echo"
        with pytest.raises(OSError, match="Input/output error"):
            await bench.run("sh", "-c", script, ">", "x")
        assert await bench.run("head", "-c", str(BYTES), "/dev/zero", ">", "x")


async def test_an_output_that_the_disk_has_refused_is_not_stored(bench, failing_disk):
    failing_disk.write_text(f"fdatasync fails on {failing_disk.stat().st_dev}")
    with pytest.raises(OSError, match="refused a write"):
        await bench.run("cat", "{input}", ">", "x")
    assert not bench.storage.outputs


@pytest.mark.parametrize("call", ["syncfs", "fdatasync"])
async def test_an_attempt_is_stopped_without_waiting_for_its_flush(bench, failing_disk, call):
    failing_disk.write_text(f"{call} hangs")
    attempt = asyncio.create_task(bench.run("sh", "-c", "touch t; echo", ">", "x"))
    await until((stuck := failing_disk.with_name("stuck")).is_symlink)
    try:
        attempt.cancel()
        await asyncio.wait([attempt], timeout=10)
        assert attempt.cancelled()
    finally:
        os.kill(int(stuck.readlink().name), signal.SIGKILL)
        stuck.unlink()
