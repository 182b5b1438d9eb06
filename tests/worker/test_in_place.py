"""Commands read staged copies where they lie, and can harm none."""

import asyncio
import hashlib
import os
import sys
from pathlib import Path

import pytest

from carousel.protocol.shell import FUNCTION
from carousel.protocol.storage import Delete, MayUnlink, Removed, Unlink
from carousel.protocol.worker import Assign, Input
from carousel.worker import in_place
from tests.support.bench import AS_ROOT, AS_USER, REFUSED, needs_namespaces
from tests.support.payloads import attempt, payload
from tests.support.pilot import CONTENT
from tests.support.sites import until
from tests.support.storage import flip

pytestmark = needs_namespaces

HARM = 'for x in "$f" "$c"; do echo x >> "$x"; true > "$x"; chmod 0 "$x"; touch "$x"'
HARM += '; ln -L "$x" own && true > own; mount -o remount,rw "$x"; umount -l "$x"; done'
HARM += '; mount -o remount,rw "$d"; umount -l "$d"; mv "$c" moved; rm -f "$c"; touch "$d/stray"'
IS_THE_COPY = '[ "$f" -ef "$c" ] && [ ! -L "$f" ] || exit 9'


def copy_in(site):
    (path,) = (site.data("s1") / "buffer").iterdir()
    return path


def assign(pilot, script, count=1, copy=""):
    script = f'f="$1"; c="{copy}"; d=$(dirname "$c"); {script}'
    words = "sh", "-c", script, str(pilot.folder), "{input}", ">", "x"
    pilot.assign(*words, count=count, in_place=True, may_fail=REFUSED)


async def outcomes(pilot, count=1):
    await until(lambda: len(pilot.told("results") + pilot.told("ended")) == count)
    return [one.sha256 for one in pilot.told("results")] + [e.outcome for e in pilot.told("ended")]


@pytest.mark.parametrize("wrapper", [[], AS_USER, AS_ROOT], ids=["as it is", "user", "root"])
async def test_no_command_can_change_the_copy_that_it_reads(pilot, site):
    before = (copy := copy_in(site)).stat()
    assign(pilot, f'{IS_THE_COPY}; {HARM}; cat "$f"', 2, copy)
    assert await outcomes(pilot, 2) == [hashlib.sha256(CONTENT).digest()] * 2
    assert copy_in(site).stat().st_ctime_ns == before.st_ctime_ns and copy.read_bytes() == CONTENT


@pytest.mark.parametrize("wrapper", [[], AS_USER], ids=["as it is", "user"])
async def test_an_input_is_a_regular_file_and_leaves_no_mount_behind(pilot, site):
    script = f'{IS_THE_COPY}; cd $(dirname "$f"); tar -cf - a | tar -xOf -; find . -type f'
    assign(pilot, f"{script}; touch a.index; grep -c /in/0/a /proc/self/mounts", 3, copy_in(site))
    assert await outcomes(pilot, 3) == [hashlib.sha256(CONTENT + b"./a\n1\n").digest()] * 3


async def test_a_process_outside_the_task_sees_the_inputs_bytes_too(pilot):
    wait = 'echo "$f" > "$0/new"; mv "$0/new" "$0/path"; until [ -e "$0/go" ]; do sleep 0.01; done'
    assign(pilot, f"{wait}; echo")
    await until((told := pilot.folder / "path").exists)
    assert await asyncio.to_thread(Path(told.read_text().strip()).read_bytes) == CONTENT
    (pilot.folder / "go").touch()
    await outcomes(pilot)


@pytest.mark.parametrize("flags", [["--slots", "4"]])
async def test_a_busy_worker_reads_in_place_too(pilot, site):
    words = "find", "{input}", "-samefile", str(copy_in(site)), "-printf", "1", ">", "x"
    pilot.assign(*words, count=200, in_place=True)
    assert await outcomes(pilot, 200) == [hashlib.sha256(b"1").digest()] * 200


async def test_a_runner_that_takes_an_attempt_over_guards_its_copy(pilot, site):
    assign(pilot, f'renice -n 3 $PPID >&2; {IS_THE_COPY}; {HARM}; cat "$f"', 4, copy_in(site))
    assert await outcomes(pilot, 4) == [hashlib.sha256(CONTENT).digest()] * 4
    assert copy_in(site).read_bytes() == CONTENT


@pytest.mark.parametrize("flags", [["--no-hide-secrets"]])
async def test_a_worker_that_cannot_guard_a_copy_fetches_its_own(pilot, site):
    assign(pilot, 'cat "$f"; : > "$f"', count=2)
    assert await outcomes(pilot, 2) == [hashlib.sha256(CONTENT).digest()] * 2
    assert copy_in(site).read_bytes() == CONTENT


async def test_a_rotten_copy_is_given_to_no_command_and_is_removed(pilot, site):
    flip(copy_in(site))
    assign(pilot, 'cat "$f"')
    assert await outcomes(pilot) == ["input"]
    await until(lambda: pilot.leader.of(Removed))


@pytest.mark.parametrize("end", ["echo", "exit 1"])
async def test_a_deleted_copy_keeps_no_room_and_voids_the_attempt_that_reads_it(pilot, site, end):
    wait = 'exec 3< "$f"; touch "$0/open"; until [ -e "$0/go" ]; do sleep 0.01; done'
    assign(pilot, f"{wait}; cat <&3; {end}")
    await until((pilot.folder / "open").exists)
    with await asyncio.to_thread(copy_in(site).open) as held:
        pilot.leader.broadcast(Delete([1]))
        (asked,) = await until(lambda: pilot.leader.of(MayUnlink))
        pilot.leader.broadcast(Unlink(asked.turn))
        await until(lambda: len(pilot.leader.of(Removed)) == len(pilot.directory.nodes))
        assert not os.fstat(held.fileno()).st_blocks
    (pilot.folder / "go").touch()
    assert await outcomes(pilot) == ["input"]


async def test_a_mount_goes_once_the_runner_has_other_work(pilot, site):
    assign(pilot, "echo")
    await outcomes(pilot)
    await asyncio.sleep(in_place.UNUSED_S)
    words = "sh", "-c", f"! grep {copy_in(site).parent} /proc/self/mounts && echo", ">", "x"
    source = Input(0, 1, "s1", len(CONTENT), False, "/raw/a")
    pilot.send(payload(*words, campaign=1), Assign([attempt(2, source, campaign=1)]))
    assert await outcomes(pilot, 2) == [hashlib.sha256(b"\n").digest()] * 2


async def test_a_function_cannot_keep_a_copy_open_for_later_tasks(pilot, site, tmp_path):
    (tmp_path / "reco.py").write_text(
        f"kept = []\ndef run(task):\n    assert task.input.samefile('{copy_in(site)}')\n"
        "    kept.append(open(task.input)); (task.output / 'x').write_text(str(len(kept)))"
    )
    env = {"PYTHONPATH": str(tmp_path), "PATH": os.path.dirname(sys.executable)}
    pilot.assign(FUNCTION, "reco:run", count=6, in_place=True, env=env)
    assert await outcomes(pilot, 6) == [hashlib.sha256(b"1").digest()] * 6
