"""A worker touches nothing but its scratch, and outlives whatever a command leaves there."""

import os
import subprocess
import sys

import pytest

from carousel.errors import BadInput
from carousel.protocol import template
from tests.support.bench import AS_ROOT, AS_USER, Bench, needs_namespaces

REMOVE = "import sys; from carousel.worker.removal import remove_tree; remove_tree(sys.argv[1])"
NESTS = """
import os, sys
os.chdir(sys.argv[1])
for _ in range(int(sys.argv[2])):
    os.mkdir("d")
    os.chdir("d")
open("file", "w").write("deep")
"""


async def test_a_path_that_a_script_would_split_is_not_put_into_one(tmp_path):
    (precious := tmp_path / "data").touch()
    bench = Bench(tmp_path / "data disk")
    try:
        why = await bench.fail("sh", "-c", "rm -rf {output}/tmp; cp {input} {output}/x")
        assert precious.exists() and why.outcome == "worker" and "--scratch" in why.log_tail
        script = 'cp "$0" "$CAROUSEL_OUTPUT"/{task}'
        assert await bench.run("sh", "-c", script, "{input}") == {"t": b"data"}
    finally:
        await bench.runner.close()


async def test_letters_of_any_alphabet_are_fit_for_a_script(tmp_path):
    bench = Bench(tmp_path / "données-1.0_a")
    try:
        assert await bench.run("sh", "-c", "cp {input} {output}/x") == {"x": b"data"}
    finally:
        await bench.runner.close()


@needs_namespaces
@pytest.mark.parametrize("place", ["work/a/mounted", "work"])
def test_what_is_mounted_in_the_scratch_is_left_alone(tmp_path, place):
    shared, scratch = tmp_path / "shared", tmp_path / "scratch"
    for folder in (shared / "kept", scratch / place, scratch / "out/a"):
        folder.mkdir(parents=True)
    (shared / "kept/file").touch()
    (scratch / "link").symlink_to(shared)
    shared.chmod(0o555)
    script = 'mount --bind "$0" "$1" && "$2" -c "$3" "$4"'
    arguments = (shared, scratch / place, sys.executable, REMOVE, scratch)
    subprocess.run([*AS_ROOT, "--mount", "sh", "-c", script, *arguments], check=True)
    assert (shared / "kept/file").exists() and shared.stat().st_mode & 0o777 == 0o555
    assert os.listdir(scratch) == ["work"]


@needs_namespaces
def test_folders_that_a_command_has_locked_are_removed(tmp_path):
    (inner := tmp_path / "scratch/a/b").mkdir(parents=True)
    (inner / "file").touch()
    for folder in (inner, inner.parent, tmp_path / "scratch"):
        folder.chmod(0)
    subprocess.run([*AS_USER, sys.executable, "-c", REMOVE, tmp_path / "scratch"], check=True)
    assert not (tmp_path / "scratch").exists()


async def test_folders_of_any_depth_are_removed(bench):
    command = (sys.executable, "-c", NESTS, ".", "3000")
    assert await bench.run(*command, ">", "x", allow_empty_output=True) == {"x": b""}
    assert (await bench.fail(*command)).cause == "empty output"


@pytest.mark.parametrize(
    ("depth", "cause"), [("501", "output too deep"), ("3000", "output path too long")]
)
async def test_an_output_that_is_too_deep_is_the_tasks_failure(bench, depth, cause):
    why = await bench.fail(sys.executable, "-c", NESTS, "{output}", depth)
    assert (why.outcome, why.cause) == ("failed", cause)


async def test_standard_output_goes_only_so_deep(bench):
    assert await bench.run("echo", ">", name := "a/" * 500 + "x") == {name: b"\n"}
    with pytest.raises(BadInput, match="folders deep"):
        template.check(["echo", ">", "a/" * 501 + "x"], [])
    for name in ("a/" * 1_500 + "x", "a" * 300 + "/x"):
        why = await bench.fail("echo", ">", name)
        assert (why.outcome, why.cause) == ("failed", "bad command")
