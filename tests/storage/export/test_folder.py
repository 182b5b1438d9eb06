"""What the leader must know of a destination: which folder it is, and who else has a file there."""

import asyncio
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from carousel.client import Client
from carousel.storage.export import mounts
from tests.support.clusters import Shell, write_files
from tests.support.exports import tree
from tests.support.folders import RAW, outage, sh
from tests.support.s3_bucket import Bucket
from tests.support.sites import eventually

FILES = 3
HELD = 3


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(folder := tmp_path_factory.mktemp("folders"))
    shell.bucket = Bucket()
    write_files(folder / "raw", FILES, 1_000)
    shell.init("--time-scale", 5_000, "--coordinators", 1, "--slots", 4)
    with pytest.MonkeyPatch.context() as patch:
        for name, value in shell.bucket.environment.items():
            patch.setenv(name, value)
        with shell.cluster() as shell.local, Client(shell.site) as shell.client:
            shell.client.add_inventory(folder / shell.json("library", "ingest", "raw")["inventory"])
            yield shell


def run(carousel, name: str, script: str, url: object, **destination) -> None:
    keys = {"destination": {"url": str(url)} | destination}
    carousel("submit", carousel.campaign(name, sh(script), RAW, **keys), "--wait")


def redo(carousel, name: str, script: str, *options: object) -> None:
    words = options or ("--revision", 1)
    fix = f"{name}-fix"
    carousel(
        "redo", name, "--name", fix, *words, "--replace-superseded", "--yes", "--", *sh(script)
    )


@pytest.mark.parametrize("bare", [True, False], ids=["mount-point", "below-it"])
def test_a_share_that_is_unmounted_gets_its_outputs_when_it_is_back(carousel, bare):
    name, share = f"mounted{bare:d}", carousel.folder / f"share{bare:d}"
    run(carousel, name, "echo bad > out", share, path="{task}/{file}", drop=True)
    away = share.rename(carousel.folder / f"away{bare:d}")
    if bare:
        share.mkdir()
    redo(carousel, name, "echo good > out")
    assert str(share) in outage(carousel, f"{name}-fix")
    assert list(share.iterdir()) == [] if bare else not share.exists()
    away.rename(share)
    carousel("wait", name)
    assert tree(share) == {f"{task}/out": b"good\n" for task in range(FILES)}


def test_a_folder_that_was_replaced_on_purpose_is_taken_once_it_is_marked(carousel):
    folder = carousel.folder / "replaced on purpose"
    run(carousel, "anew", "echo bad > out", folder)
    shutil.rmtree(folder)
    run(carousel, "newcomer", "echo new > out", folder)  # which makes it again
    carousel.local.kill("c1")
    carousel.local.start()
    carousel.local.wait_ready()
    redo(carousel, "anew", "echo good > out")
    cure = re.search("`(mkdir [^`]*)`", outage(carousel, "anew-fix"))
    subprocess.run(cure[1], shell=True, check=True)
    carousel("wait", "anew")
    assert tree(folder / "anew-fix") == {f"{task}/out": b"good\n" for task in range(FILES)}


def test_a_folder_that_a_campaign_comes_back_to_must_be_the_same(carousel):
    share, other = carousel.folder / "share again", carousel.folder / "meanwhile"
    run(carousel, "back", "echo 1 > out", share)
    carousel("amend", "back", "--destination", other)
    carousel("wait", "back")
    away = share.rename(carousel.folder / "away again")
    share.mkdir()
    carousel("amend", "back", "--destination", share, "--drop")
    assert "is its share mounted" in outage(carousel, "back") and not list(share.iterdir())
    away.rename(share)
    carousel("wait", "back")


def test_a_redo_knows_the_mark_of_a_folder_that_its_root_has_left(carousel):
    share, other = carousel.folder / "left share", carousel.folder / "trial"
    run(carousel, "left", "echo 1 > out", share)
    carousel("amend", "left", "--destination", other)
    redo(carousel, "left", "echo 2 > out")
    carousel("wait", "left")
    away = share.rename(carousel.folder / "left share, away")
    share.mkdir()
    carousel("amend", "left-fix", "--destination", share, "--drop")
    assert "is its share mounted" in outage(carousel, "left-fix") and not list(share.iterdir())
    away.rename(share)
    carousel("wait", "left")
    assert tree(share / "left-fix") == {f"{task}/out": b"2\n" for task in range(FILES)}


@pytest.mark.parametrize("below", ["", "deep/"], ids=["same-url", "nested"])
def test_a_redo_spares_a_file_that_another_campaign_has_too(carousel, below):
    first, second = f"first{len(below)}", f"second{len(below)}"
    folder = carousel.folder / first
    run(carousel, first, "echo one > $1", folder, path=below + "{file}", drop=True)
    run(carousel, second, "echo one > $1", folder / below, path="{file}", drop=True)
    redo(carousel, first, "echo two > $1")
    carousel("wait", first, status=HELD)
    assert set(tree(folder).values()) == {b"one\n"}
    carousel("amend", first, "--no-destination")


def left_by_a_redo(carousel, name: str, folder: Path) -> set[bytes]:
    redo(carousel, name, "echo two > $1")
    eventually(lambda: carousel.client.campaign(f"{name}-fix").state in ("held", "done"))
    left = set(tree(folder).values())
    carousel("amend", name, "--no-destination")
    return left


@pytest.mark.parametrize("below", ["", "deep/"], ids=["same-folder", "nested"])
@pytest.mark.parametrize("redone", ["direct", "linked"])
def test_so_it_does_if_one_of_them_names_the_folder_by_a_link(carousel, below, redone):
    first, second = (f"{how}{len(below)}{redone[0]}" for how in ("direct", "linked"))
    folder, link = carousel.folder / first, carousel.folder / second
    run(carousel, first, "echo one > $1", folder, path=below + "{file}", drop=True)
    link.symlink_to(folder / below)
    run(carousel, second, "echo one > $1", link.as_uri(), path="{file}", drop=True)
    assert left_by_a_redo(carousel, first if redone == "direct" else second, folder) == {b"one\n"}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/redo-removes-file-behind-a-link.md"
)
def test_so_it_does_if_the_link_is_within_a_destinations_folder(carousel):
    folder, target = carousel.folder / "within", carousel.folder / "without"
    run(carousel, "without", "echo one > $1", target, path="{file}", drop=True)
    folder.mkdir()
    (folder / "deep").symlink_to(target)
    run(carousel, "within", "echo one > $1", folder, path="deep/{file}", drop=True)
    assert left_by_a_redo(carousel, "within", target) == {b"one\n"}


def test_two_mounts_of_one_share_give_a_folder_one_name(tmp_path, monkeypatch):
    tmp_path = tmp_path.resolve()
    monkeypatch.setattr(mounts, "MOUNTS", tmp_path / "mounts")
    mounts.MOUNTS.write_text(
        "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
        f"2 1 0:9 / {tmp_path}/one rw shared:1 - nfs host:/share rw\n"
        f"3 1 0:9 / {tmp_path}/a\\040b rw - nfs host:/share/deep rw\n"
        f"4 1 0:9 /deep/er {tmp_path}/bound rw - nfs host:/share rw\n"
    )
    for way in ("one/deep/er/x", "a b/er/x", "bound/x"):
        assert mounts.names_of(tmp_path / way) == [f"{tmp_path}/{way}", "/host:/share/deep/er/x"]
    assert mounts.names_of(tmp_path / "one2")[1] == f"/dev/sda1{tmp_path}/one2"


@pytest.mark.parametrize("source", ["tmpfs", "s3fs", "/dev/fuse"])
def test_two_file_systems_of_one_kind_share_no_name(tmp_path, monkeypatch, source):
    tmp_path = tmp_path.resolve()
    monkeypatch.setattr(mounts, "MOUNTS", tmp_path / "mounts")
    mounts.MOUNTS.write_text(
        f"2 1 0:8 / {tmp_path}/a rw - kind {source} rw\n"
        f"3 1 0:9 / {tmp_path}/b rw - kind {source} rw\n"
        f"4 1 0:8 /out {tmp_path}/bound rw - kind {source} rw\n"
    )
    a, b, bound = (set(mounts.names_of(tmp_path / way)) for way in ("a/out", "b/out", "bound"))
    assert a & bound and not a & b


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/two-mounts-pass-for-one.md"
)
def test_nor_do_they_if_two_machines_have_mounted_them_in_another_order(tmp_path, monkeypatch):
    tmp_path, names = tmp_path.resolve(), {"a": set(), "b": set()}
    monkeypatch.setattr(mounts, "MOUNTS", tmp_path / "mounts")
    for first, second in ("ab", "ba"):
        mounts.MOUNTS.write_text(
            f"2 1 0:8 / {tmp_path}/{first} rw - fuse.s3fs s3fs rw\n"
            f"3 1 0:9 / {tmp_path}/{second} rw - fuse.s3fs s3fs rw\n"
        )
        for way, found in names.items():
            found.update(mounts.names_of(tmp_path / way))
    assert not names["a"] & names["b"]


def redone_beside_a_copy(carousel, name: str, *beside: str) -> Path:
    """Another campaign has the same files in a copy of its folder."""
    folder, copy = carousel.folder / name, carousel.folder / f"{name}-copy"
    run(carousel, name, "echo one > old", folder, path="{task}/{file}")
    shutil.copytree(folder, copy)
    for other in beside:
        run(carousel, other, "echo one > old", folder, path="{task}/{file}")
    run(carousel, copy.name, "echo one > old", copy, path="{task}/{file}")
    redo(carousel, name, "echo two > new")
    carousel("wait", name)
    return folder


def test_an_alarm_tells_of_files_that_stay_because_of_a_folders_mark(carousel):
    def alarms() -> list[str]:
        return [text for text in carousel.client.status().alarms if "told-fix" in text]

    folder = redone_beside_a_copy(carousel, "told", "third")
    (alarm,) = alarms()
    assert f"{folder}," in alarm and "told-copy" in alarm
    assert "keep any that another campaign delivered there too, as third may have" in alarm
    outcome = carousel.json("retry", "told-fix")
    assert outcome["changed"] and "nothing to change" not in outcome["message"]
    assert not alarms()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/copied-folder-keeps-superseded.md"
)
def test_a_redo_removes_files_that_another_campaign_has_only_in_a_copy(carousel):
    left = set(tree(redone_beside_a_copy(carousel, "copied")).values())
    carousel("retry", "copied-fix")
    assert left == {b"two\n"}


def test_a_redo_replaces_a_file_that_other_tasks_have_at_other_paths(carousel):
    folder = carousel.folder / "alike"
    run(carousel, "alike", "echo bad > status; touch marker", folder, path="{task}/{file}")
    redo(carousel, "alike", "echo good > status", "--task", 0)
    carousel("wait", "alike")
    assert tree(folder / "0") == {"status": b"good\n"}
    assert tree(folder / "1") == {"status": b"bad\n", "marker": b""}


def run_step(carousel, name: str, url: object, **destination) -> None:
    carousel("submit", carousel.campaign(f"{name}-head", sh("echo 1 > out"), RAW))
    keys, command = {"destination": {"url": str(url)} | destination}, ["cp", "{input}", "{output}"]
    carousel("submit", carousel.campaign(name, command, {"outputs_of": f"{name}-head"}, **keys))


def test_a_steps_old_file_stays_while_its_new_one_is_refused(carousel):
    folder = carousel.folder / "stepwise"
    run_step(carousel, "last", folder, path="{campaign}/{task}/{revision}-{file}")
    carousel("wait", "last")
    (folder / "last/0/2-out").write_bytes(b"stray")
    redo(carousel, "last", "echo 2 > out")
    carousel("wait", "last", status=HELD)
    assert tree(folder / "last/0") == {"1-out": b"1\n", "2-out": b"stray"}
    (folder / "last/0/2-out").unlink()
    carousel("retry", "last")
    carousel("wait", "last")
    assert tree(folder / "last") == {f"{task}/2-out": b"2\n" for task in range(FILES)}


async def test_a_step_delivers_to_a_store_that_ignores_conditions(carousel, monkeypatch):
    bucket = carousel.bucket
    monkeypatch.setattr(bucket, "_allows", lambda *_: True)
    async with bucket.up():
        await asyncio.to_thread(run_step, carousel, "plain", "s3://results/lax")
        assert not await asyncio.to_thread(outage, carousel, "plain")
    assert [bucket.objects[f"lax/plain/{task}/out"] for task in range(FILES)] == [b"1\n"] * FILES


def test_another_spelling_of_a_destination_is_the_same_place(carousel):
    folder = carousel.folder / "re spelt"
    run(carousel, "respelt", "echo bad > out", Path(folder).as_uri() + "/")
    carousel(
        "redo", "respelt", "--name", "fix", "--revision", 1, "--yes", "--", *sh("echo 1 > out")
    )
    carousel("wait", "respelt")
    carousel("amend", "fix", "--destination", folder, "--replace-superseded")
    carousel("wait", "respelt")
    assert set(tree(folder).values()) == {b"1\n"}


async def test_no_output_is_delivered_by_a_file_that_is_being_removed(carousel):
    bucket, gate = carousel.bucket, carousel.folder / "gate"
    removing, looked = asyncio.Event(), asyncio.Event()

    async def before(method: str, key: str) -> None:
        if key == "common" and method == "DELETE":
            removing.set()
            await go.wait()
        elif key == "common" and removing.is_set():
            looked.set()

    go, bucket.before = asyncio.Event(), before
    wait = f"until [ -e {gate} ]; do sleep 0.05; done"
    script = f"echo new > $1; [ $1 = f000.dat ] || ({wait}; echo same > common)"
    async with bucket.up():
        old = "echo old > $1; echo same > common"
        await asyncio.to_thread(
            run, carousel, "race", old, "s3://results", path="{file}", drop=True
        )
        await asyncio.to_thread(redo, carousel, "race", script)
        await removing.wait()
        gate.touch()
        ended = lambda: carousel.client.campaign("race").committed == FILES  # noqa: E731
        await asyncio.to_thread(eventually, ended, 60)
        await asyncio.sleep(1)  # in which the others could look at the file that is about to go
        too_soon = looked.is_set()
        go.set()
        await asyncio.to_thread(carousel, "wait", "race")
    assert not too_soon and bucket.objects["common"] == b"same\n"


async def test_one_file_that_cannot_be_replaced_holds_up_no_other(carousel):
    bucket, url = carousel.bucket, "s3://results/stuck"

    def play() -> None:
        run(carousel, "stuck", "echo old > $1", url, path="{file}")
        bucket.locked = {"stuck/f000.dat"}
        redo(carousel, "stuck", "echo new > $1")
        assert "403" in outage(carousel, "stuck-fix")
        keys = {"destination": {"url": url}}
        carousel("submit", carousel.campaign("beside", sh("echo 1 > out"), RAW, **keys))
        carousel("wait", "beside", "--timeout", "100s")
        eventually(lambda: carousel.client.campaign("stuck-fix").delivered == FILES - 1, 100)
        assert "403" in outage(carousel, "stuck-fix")
        bucket.locked = set()
        carousel("wait", "stuck")

    async with bucket.up():
        await asyncio.to_thread(play)
    assert bucket.objects["stuck/f000.dat"] == b"new\n"


async def test_a_campaign_that_comes_during_a_removal_is_not_delivered_by_that_file(carousel):
    bucket, url, key = carousel.bucket, "s3://results/late", "late/0/old"
    removing, go = asyncio.Event(), asyncio.Event()

    async def before(*request: str) -> None:
        if request == ("DELETE", key):
            removing.set()
            await go.wait()

    def come_late() -> None:
        keys = {"destination": {"url": url, "path": "{task}/{file}", "drop": True}}
        carousel("submit", carousel.campaign("late", sh("echo 1 > old"), RAW, **keys))
        eventually(lambda: carousel.client.campaign("late").committed == FILES, 60)

    bucket.before = before
    async with bucket.up():
        await asyncio.to_thread(run, carousel, "early", "echo 1 > old", url, path="{task}/{file}")
        await asyncio.to_thread(redo, carousel, "early", "echo 2 > new", "--task", 0)
        await removing.wait()
        await asyncio.to_thread(come_late)
        await asyncio.sleep(1)  # in which it could be delivered
        go.set()
        await asyncio.to_thread(carousel, "wait", "early", "late")
    assert bucket.objects[key] == b"1\n"
