"""With `in_place`, tasks read shared inputs where the worker has cached them, and can harm none."""

import asyncio
import os
import sys
import zlib
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from carousel.protocol.shell import FUNCTION
from carousel.protocol.worker import Input
from carousel.transfer.wire import Reply
from carousel.worker import in_place, staging
from carousel.worker.inherited_state import InheritedState
from carousel.worker.orders import Source
from carousel.worker.outcomes import NoResult
from tests.support.batch_systems import installed
from tests.support.bench import REFUSED, WAITS, needs_namespaces
from tests.support.images import make_image
from tests.support.sites import until

pytestmark = needs_namespaces

DARK = b"dark"
HARM = 'f="$0"; echo x >> "$f"; true > "$f"; chmod 0 "$f"; touch "$f"; ln "$f" own && true > own'
HARM += '; mount -o remount,rw "$f"; umount -l "$f"; rm -f "$f"; cat "$f"'
WORK = """
import os
def run(task):
    mode = "ro" if os.statvfs(task.input).f_flag & os.ST_RDONLY else "rw"
    (task.output / "x").write_text(f"{task.input.read_text()} {mode} {os.getpid()}")
"""


@pytest.fixture
async def hot(bench, tmp_path, monkeypatch):
    """Give a shared input that one task has read, on a worker that makes mounts."""
    monkeypatch.setattr(staging, "COPIED_BYTES", 1)
    (secrets := tmp_path / "secrets").mkdir()
    await bench.runner.hide(secrets)
    hot = bench.storage.stage(DARK, shared=True)
    await bench.run("echo", ">", "x", inputs=[hot])
    return hot


def cached(bench) -> Path:
    (path,) = bench.scratch.glob("*/cached-*")
    return path


async def shell(bench, hot, script: str, in_place: bool = True) -> bytes:
    words = "sh", "-c", script, "{input}", ">", "x"
    return (await bench.run(*words, inputs=[hot], in_place=in_place, may_fail=REFUSED))["x"]


async def test_tasks_share_the_cached_file_itself_and_none_can_change_it(bench, hot):
    before = cached(bench).stat()
    script = f'[ "$0" -ef {cached(bench)} ] && [ ! -L "$0" ] || exit 9; {HARM}'
    assert await asyncio.gather(*(shell(bench, hot, script) for _ in range(6))) == [DARK] * 6
    after = cached(bench).stat()
    assert (after.st_mtime_ns, after.st_mode) == (before.st_mtime_ns, before.st_mode)
    assert bench.storage.fetches[hot.copy] == 1


async def test_without_in_place_every_task_may_change_a_shared_input(bench, hot):
    for _ in range(3):
        script = 'echo >> "$0"; mv "$0" own; cat own'
        assert await shell(bench, hot, script, in_place=False) == DARK + b"\n"
    assert bench.storage.fetches[hot.copy] == 1


async def test_other_tasks_leave_no_trace_on_a_shared_input(bench, hot):
    """`gunzip -k` refuses a file with further links, and `tar` fails if the ctime changes."""
    script = 'stat -c "%h %z" "$0"'
    reading = asyncio.create_task(shell(bench, hot, f"{script}; ({WAITS}) >&2; {script}"))
    await until(bench.pids.exists)
    seen = await shell(bench, hot, script)
    bench.pids.with_suffix(".go").touch()
    assert seen.startswith(b"1 ") and await reading == seen * 2


@pytest.mark.parametrize("folder", ["/raw", "/darks"], ids=["apart", "together"])
async def test_a_copied_input_of_a_task_with_a_mounted_one_has_no_further_link(bench, hot, folder):
    own, dark = bench.storage.stage(b"own"), replace(hot, path="/darks/dark")
    words = "sh", "-ec", 'stat -c %h "$@"; cat "$@"', "sh", "{inputs}", ">", "x"
    inputs = [replace(own, path=f"{folder}/own"), dark]
    await bench.run(*words, inputs=inputs)
    assert (await bench.run(*words, inputs=inputs, in_place=True))["x"] == b"1\n1\nown" + DARK


async def test_a_worker_that_makes_no_mounts_gives_each_task_a_copy(bench, monkeypatch):
    monkeypatch.setattr(staging, "COPIED_BYTES", 1)
    hot = bench.storage.stage(DARK, shared=True)
    for _ in range(3):
        assert await shell(bench, hot, 'cat "$0" && echo spoilt > "$0"') == DARK
    assert bench.storage.fetches[hot.copy] == 1


@pytest.mark.parametrize("harm", ["written", "cut", "replaced", "removed"])
async def test_a_cached_file_that_has_changed_is_fetched_again(bench, hot, harm):
    assert await shell(bench, hot, 'cat "$0"') == DARK
    path = cached(bench)
    if harm in ("replaced", "removed"):
        path.unlink()
    if harm != "removed":
        path.write_bytes(b"dar" if harm == "cut" else b"dirk")
    for _ in range(3):
        assert await shell(bench, hot, 'cat "$0"') == DARK
    assert cached(bench).read_bytes() == DARK and bench.storage.fetches[hot.copy] == 3


@pytest.mark.parametrize("end", ["true", "false"])
async def test_a_change_during_the_task_voids_the_attempt(bench, hot, end):
    words = "sh", "-c", f"{WAITS}; cat {{input}}; {end}", ">", "x"
    failing = asyncio.create_task(bench.fail(*words, inputs=[hot], in_place=True))
    await until(bench.pids.exists)
    cached(bench).write_bytes(b"dirk")
    bench.pids.with_suffix(".go").touch()
    assert (await failing).outcome == "worker"


async def test_a_cached_file_is_evicted_only_after_the_task_that_has_it_mounted(bench, hot):
    reading = asyncio.create_task(shell(bench, hot, f'({WAITS}) >&2; cat "$0"'))
    await until(bench.pids.exists)
    await bench.run("echo", ">", "x", inputs=[large := bench.storage.stage(bytes(99), shared=True)])
    bench.pids.with_suffix(".go").touch()
    assert await reading == DARK
    await bench.run("echo", ">", "x", inputs=[large])
    assert cached(bench).stat().st_size == 99


async def test_a_runner_that_takes_an_attempt_over_guards_the_cached_file(bench, hot):
    for _ in range(3):
        assert await shell(bench, hot, f"renice -n 3 $PPID >&2; {HARM}") == DARK
    assert bench.storage.fetches[hot.copy] == 1


async def test_no_mount_stays_behind_even_if_the_command_moves_its_inputs(bench, hot):
    script = "wc -l < /proc/self/mounts; mv ../in ../moved"
    assert len({await shell(bench, hot, script) for _ in range(3)}) == 1


@pytest.mark.parametrize("is_inside", [False, True], ids=["bare", "in a container"])
async def test_a_function_that_stays_up_gets_each_tasks_mount(bench, hot, tmp_path, is_inside):
    (tmp_path / "work.py").write_text(WORK)
    keys = {"env": {"PYTHONPATH": str(tmp_path), "PATH": f"{sys.base_prefix}/bin"}}
    keys["in_place"] = True
    if is_inside:
        keys["env"]["APPTAINER_BIND"] = f"{sys.base_prefix},/lib,{tmp_path}/work.py"
        keys["env"]["APPTAINER_NO_MOUNT"] = "tmp,cwd"
        keys["container"] = installed("apptainer") and make_image(tmp_path / "image", "")
    said = {(await bench.run(FUNCTION, "work:run", inputs=[hot], **keys))["x"] for _ in range(3)}
    assert len(said) == 1 and said.pop().startswith(DARK + b" ro ")


def test_a_file_is_summed_for_each_task(tmp_path, monkeypatch):
    def links() -> bool:
        (tmp_path / "input").unlink(missing_ok=True)
        source = Source("", str(path), zlib.adler32(DARK), True)
        wanted = Input(1, 1, "s1", len(DARK), True)
        is_linked = reader.link_cached(wanted, source, str(tmp_path / "input"))
        reader.check()
        return is_linked

    (path := tmp_path / "cached").write_bytes(DARK)
    monkeypatch.setattr(in_place, "_stamp", lambda _: (len(DARK),))
    reader = in_place.InPlace(InheritedState([], False), True, "", False)
    assert links() and links()
    path.write_bytes(b"dirk")  # as rot does, with no trace in the inode
    assert not links() and not (tmp_path / "input").exists()


@pytest.mark.parametrize("is_cached", [False, True], ids=["staged", "cached"])
def test_a_change_between_two_runners_voids_the_attempt(tmp_path, monkeypatch, is_cached):
    monkeypatch.setattr(in_place, "ReadOnlyMounts", Mock())
    monkeypatch.setattr(in_place.hiding, "is_read_only", lambda _: True)
    first, second = (in_place.InPlace(InheritedState([], False), True, "", False) for _ in "12")
    (file := tmp_path / "copy.ok").write_bytes(DARK)
    (folder := tmp_path / "1").mkdir()
    wanted, path, adler32 = Input(1, 1, "s1", len(DARK), True), f"{folder}/a", zlib.adler32(DARK)
    if is_cached:
        assert first.link_cached(wanted, Source("", str(file), adler32, True), path)
    else:
        assert first.link(wanted, Reply(adler32=adler32, path=bytes(file)), path)
    first.hand_over(str(folder))
    file.write_bytes(bytes(len(DARK)))
    os.utime(file, (0, 0))
    second.show(str(folder), [path])
    with pytest.raises(NoResult, match="input"):
        second.check()
