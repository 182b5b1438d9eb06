"""What the leader must know of a destination: which folder it is."""

import asyncio
import re
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from carousel.client import Client
from carousel.storage.destinations.folder import Folder
from tests.support.clusters import Shell, write_files
from tests.support.exports import standing, tree
from tests.support.folders import RAW, outage, sh
from tests.support.s3_bucket import Bucket
from tests.support.sites import eventually

FILES = 3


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
    carousel("redo", name, "--name", fix, *words, "--yes", "--", *sh(script))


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
    assert list(standing(share).values()) == [b"good\n"] * FILES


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


def run_step(carousel, name: str, url: object, **destination) -> None:
    carousel("submit", carousel.campaign(f"{name}-head", sh("echo 1 > out"), RAW))
    keys, command = {"destination": {"url": str(url)} | destination}, ["cp", "{input}", "{output}"]
    carousel("submit", carousel.campaign(name, command, {"outputs_of": f"{name}-head"}, **keys))


async def test_a_step_delivers_to_a_store_that_ignores_conditions(carousel, monkeypatch):
    bucket = carousel.bucket
    monkeypatch.setattr(bucket, "_allows", lambda *_: True)
    async with bucket.up():
        await asyncio.to_thread(run_step, carousel, "plain", "s3://results/lax")
        assert not await asyncio.to_thread(outage, carousel, "plain")
    assert [bucket.objects[f"lax/plain/{task}/out"] for task in range(FILES)] == [b"1\n"] * FILES


def test_a_redo_and_collect_spare_the_files_of_another_campaign_behind_a_link(carousel):
    folder, target = carousel.folder / "within", carousel.folder / "without"
    run(carousel, "without", "echo one > $1", target, path="{file}", drop=True)
    theirs = tree(target)
    folder.mkdir()
    (folder / "deep").symlink_to(target)
    run(carousel, "within", "echo one > $1", folder, path="deep/{file}", drop=True)
    redo(carousel, "within", "echo two > $1")
    carousel("wait", "within")
    assert "3 stay, since their paths have no {output_id}" in carousel("collect", "within", "--yes")
    assert tree(target) == standing(target) == theirs
    assert list(standing(folder).values()) == [b"two\n"] * FILES


def test_another_spelling_of_a_destination_is_the_same_place(carousel):
    folder = carousel.folder / "re spelt"
    run(carousel, "respelt", "echo bad > out", folder.as_uri() + "/", path="{output_id}", drop=True)
    carousel("amend", "respelt", "--destination", folder)
    redo(carousel, "respelt", "echo 1 > out")
    carousel("wait", "respelt")
    carousel("collect", "respelt", "--yes")
    carousel("wait", "respelt")
    assert list(tree(folder).values()) == [b"1\n"] * FILES


@pytest.mark.parametrize("routed", [False, True], ids=["destination", "route"])
def test_a_new_disk_gets_all_that_the_nodes_still_have(carousel, routed):
    name, folder = f"disk{routed:d}", carousel.folder / f"disk{routed:d}"
    routes = [{"files": ["*"], "url": str(folder)}] * routed
    run(
        carousel,
        name,
        "echo 1 > out",
        f"{folder}{'-main' * routed}",
        path="{output_id}",
        routes=routes,
    )
    shutil.rmtree(folder)
    folder.mkdir()
    redo(carousel, name, "echo 2 > out", "--task", 0)
    cure = re.search("`(mkdir [^`]*)`", outage(carousel, f"{name}-fix"))
    subprocess.run(cure[1], shell=True, check=True)
    carousel("wait", name)
    assert sorted(tree(folder).values()) == [b"1\n", b"1\n", b"2\n"]
    assert routed or standing(folder) == tree(folder)


def test_linking_a_redo_leaves_the_links_of_its_roots_other_outputs(carousel):
    folder, links = carousel.folder / "linked", carousel.folder / "links"
    run(carousel, "linked", "echo 1 > out", folder)
    carousel.client.link("linked", links)
    redo(carousel, "linked", "echo 2 > out", "--task", 0)
    carousel("wait", "linked")
    carousel.client.link("linked-fix", links)
    assert tree(links) == {"0/out": b"2\n", "1/out": b"1\n", "2/out": b"1\n"}


def test_the_last_manifest_may_be_declared_lost(carousel):
    run(carousel, "gap", "echo 1 > out", folder := carousel.folder / "gap")
    redo(carousel, "gap", "echo 2 > out", "--task", 0)
    carousel("wait", "gap")
    *sound, last = sorted(folder.rglob("*.jsonl"))
    last.rename(last.with_name(f"{last.name.partition('-')[0]}.lost")).write_text("")
    carousel.client.save_deliveries("gap", seen := carousel.folder / "seen.jsonl", "0")
    assert seen.read_text().count("\n") == sum(it.read_text().count("\n") for it in sound)


def mark_anew(carousel, name: str) -> None:
    """A redo meets the folder, and the operator does as its alarm says."""
    redo(carousel, name, "echo 2 > out")
    cure = re.search("`(mkdir [^`]*)`", outage(carousel, f"{name}-fix"))
    subprocess.run(cure[1], shell=True, check=True)
    carousel("wait", name)


def test_a_new_disk_also_gets_the_outputs_of_campaigns_that_had_no_work_there(carousel):
    for name in "idle", "busy":
        run(carousel, name, "echo 1 > out", folder := carousel.folder / "idle and busy")
    shutil.rmtree(folder)
    folder.mkdir()
    mark_anew(carousel, "busy")
    carousel("wait", "idle")
    assert len(tree(folder / "idle")) == FILES


def test_a_folder_that_was_copied_without_its_mark_can_be_collected(carousel):
    folder = carousel.folder / "copied"
    run(carousel, "copied", "echo 1 > out", folder, path="{output_id}", drop=True)
    shutil.rmtree(folder / ".carousel-folder")
    mark_anew(carousel, "copied")
    carousel("collect", "copied", "--yes")
    assert list(tree(folder).values()) == [b"2\n"] * FILES


def test_unreplaced_collects_outputs_whose_successors_were_moved_on(carousel):
    folder = carousel.folder / "moved-on"
    run(carousel, "moved-on", "echo 1 > out", folder, path="{output_id}", drop=True)
    redo(carousel, "moved-on", "echo 2 > out")
    carousel("wait", "moved-on")
    for path in [path for path, data in tree(folder).items() if data == b"2\n"]:
        (folder / path).unlink()
    carousel("collect", "moved-on", "--yes", status=1)
    assert list(tree(folder).values()) == [b"1\n"] * FILES
    carousel("collect", "moved-on", "--unreplaced", "--yes")
    assert not tree(folder)


def test_a_collect_that_a_replacement_stops_says_so_and_can_be_given_again(carousel):
    folder = carousel.folder / "stopped"
    run(carousel, "stopped", "echo 1 > out", folder, path="{output_id}", drop=True)
    redo(carousel, "stopped", "echo 2 > out")
    carousel("wait", "stopped")
    shutil.rmtree(folder / ".carousel-folder")
    for path in (new := [path for path, data in tree(folder).items() if data == b"2\n"]):
        (folder / path).unlink()
    with ThreadPoolExecutor() as threads:
        said = threads.submit(carousel, "collect", "stopped", "--yes", status=1)
        eventually(lambda: carousel.client.campaign("stopped").uncollected)
        cure = re.search("`(mkdir [^`]*)`", outage(carousel, "stopped"))
        subprocess.run(cure[1], shell=True, check=True)
    assert "3 do NOT leave" in " ".join(said.result().split()) and len(tree(folder)) == FILES
    carousel("wait", "stopped")
    assert "3 do NOT leave" in carousel("collect", "stopped", "--yes", status=1)
    assert len(tree(folder)) == FILES
    for path in new:
        (folder / path).write_bytes(b"2\n")
    carousel("collect", "stopped", "--yes")
    assert list(tree(folder).values()) == [b"2\n"] * FILES


def test_two_nodes_that_mark_a_folder_at_once_give_it_one_mark(tmp_path, monkeypatch):
    late, marks = Folder(tmp_path), []
    monkeypatch.setattr(late, "_is_empty", lambda: marks.append(Folder(tmp_path).mark(True, True)))
    assert [late.mark(True, True)] == marks == [it.name for it in tmp_path.glob("*/*")]


def test_links_into_a_replaced_folder_are_brought_up_to_date(carousel):
    folder, links = carousel.folder / "died", carousel.folder / "died-links"
    run(carousel, "died", "echo 1 > out", folder, drop=True)
    carousel.client.link("died", links)
    shutil.rmtree(folder)
    folder.mkdir()
    mark_anew(carousel, "died")
    carousel.client.link("died", links)
    assert list(tree(links).values()) == [b"2\n"] * FILES


def test_only_the_trees_own_dead_links_go_after_a_replacement(carousel):
    folder, links = carousel.folder / "gone", carousel.folder / "gone-links"
    run(carousel, "gone", "echo 1 > old", folder, drop=True)
    carousel.client.link("gone", links)
    shutil.rmtree(folder)
    folder.mkdir()
    mark_anew(carousel, "gone")
    (mine := links / "calibration").symlink_to(folder / "calibration/v3.db")
    assert carousel.client.link("gone", links).removed == FILES and mine.is_symlink()


async def test_a_redo_is_delivered_though_the_store_refuses_to_read_the_old_files(carousel):
    """As it does once its lifecycle has moved them to tape."""

    def play():
        run(carousel, "cold", "echo bad > out", "s3://results/cold", path="{task}/{file}")
        bucket.unreadable = {f"cold/{task}/out" for task in range(FILES)}
        redo(carousel, "cold", "echo fix > out")
        carousel("wait", "cold", "--timeout", 60)

    async with (bucket := carousel.bucket).up():
        await asyncio.to_thread(play)
    assert [bucket.objects[key] for key in bucket.unreadable] == [b"bad\n"] * FILES
    assert list(bucket.objects.values()).count(b"fix\n") == FILES


def test_a_file_that_two_outputs_share_outlasts_their_redo_in_an_outage(carousel):
    folder = carousel.folder / "common"
    run(carousel, "common", "echo same > calib", folder, path="{file}", drop=True)
    away = folder.rename(carousel.folder / "common-away")
    redo(
        carousel,
        "common",
        "if [ $CAROUSEL_TASK = 0 ]; then echo 0 > own; else echo same > calib; fi",
    )
    assert outage(carousel, "common-fix")
    away.rename(folder)
    carousel("wait", "common")
    carousel("collect", "common", "--yes")
    assert set(standing(folder).values()) == {b"0\n", b"same\n"}
    assert (folder / "calib").read_bytes() == b"same\n"
