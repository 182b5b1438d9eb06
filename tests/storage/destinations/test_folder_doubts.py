"""A node writes no file where it would be hidden, or be taken for the cluster's own."""

import errno
from pathlib import Path
from types import SimpleNamespace

import pytest

from carousel.core.outputs.delivery import delivery_items
from carousel.errors import BadInput
from carousel.protocol import delivery as m
from carousel.protocol import destination
from carousel.protocol.worker import Tree
from carousel.storage.destinations import delivered, folder, job
from tests.support.expected_failures import known, need
from tests.support.exports import SMALL, arrived, deliver, delivery_item, find, packed, tree
from tests.support.exports import rig as rig


@pytest.mark.parametrize(
    "url",
    [
        "/out/.carousel-manifests/reco/1",
        "s3://results/%2ECarousel-manifests",
        "davs://se/out/.carousel-manifests/reco",
        "file:///out/.carousel-folder",
    ],
)
def test_no_destination_lies_among_manifests_or_marks(url):
    with pytest.raises(BadInput, match="manifests or marks"):
        destination.check_url(url)


async def test_nor_does_a_link_lead_a_delivery_there(rig, tmp_path):
    (theirs := tmp_path / "theirs" / m.MANIFESTS / "reco/1").mkdir(parents=True)
    (ours := tmp_path / "ours").mkdir()
    (ours / "link").symlink_to(theirs)
    for n, (url, path) in enumerate([(ours, "link/{file}"), (ours / "link", "{file}")], 1):
        assert not arrived(await deliver(rig, url, await delivery_item(rig, n, {"a": SMALL}, path)))
    assert not (theirs / "a").exists()


async def test_only_tombstones_take_the_reserve_of_a_full_folder(rig, tmp_path, monkeypatch):
    def write(*given, then=folder._write_and_read_back):
        if any(it.is_file() and it.stat().st_size > 100_000 for it in out.rglob("*")) or not kept:
            raise OSError(errno.ENOSPC, "No space left on device")
        return then(*given)

    async def outage(event: m.Event) -> str:
        entries = [m.Entry(event, "1-id", "reco", "task", 1, 1, 1)]
        answer = await rig.ask(lambda it: m.WriteManifest(it, str(out), "", "reco/1", 1, entries))
        return answer.outage

    ((out := tmp_path / "out") / m.MANIFESTS).mkdir(parents=True)
    await deliver(rig, out, await delivery_item(rig, 1, {"a": SMALL}))
    kept = list((out / m.MANIFESTS).iterdir())
    monkeypatch.setattr(folder, "_write_and_read_back", write)
    assert await outage("delivered") and not await outage("collected")
    assert len(kept) > 3 and not any(map(Path.exists, kept))  # an intent, a stub, a draft, a link


async def test_a_draft_whose_name_another_order_has_taken_is_not_linked(rig, tmp_path, monkeypatch):
    def write(file, write, then=folder._write_and_read_back):
        (draft,) = out.glob("*.part")
        draft.unlink()
        draft.write_bytes(b"of another file")
        return then(file, write)

    monkeypatch.setattr(folder, "_write_and_read_back", write)
    answer = await deliver(rig, out := tmp_path / "out", await delivery_item(rig, 1, {"a": SMALL}))
    assert not (arrived(answer) or answer.absent or (out / "a").exists())


@pytest.mark.parametrize("kind", ["symlink_to", "hardlink_to"])
async def test_the_reserve_is_written_through_no_link(rig, tmp_path, kind):
    ((out := tmp_path / "out") / m.MANIFESTS).mkdir(parents=True)
    (theirs := tmp_path / "theirs").write_bytes(SMALL)
    getattr(out / m.MANIFESTS / ".reserve", kind)(theirs)
    assert arrived(await deliver(rig, out, await delivery_item(rig, 1, {"a": SMALL})))
    assert theirs.read_bytes() == SMALL


async def test_a_look_notices_one_changed_byte(rig, tmp_path):
    its = [await delivery_item(rig, n, {"a": SMALL}, "{attempt}/{file}") for n in (1, 2)]
    await deliver(rig, out := tmp_path / "out", *its)
    (out / "1/a").unlink()
    (out / "1/a").write_bytes(SMALL[:-1] + bytes([SMALL[-1] ^ 1]))
    assert (await find(rig, out, *its)).found == [False, True]


async def test_a_look_counts_only_whole_files(rig, tmp_path):
    its = [
        await delivery_item(rig, n, {"a": SMALL, "b": SMALL}, "{attempt}/{file}")
        for n in range(1, 5)
    ]
    await deliver(rig, out := tmp_path / "out", *its)
    (out / "1/b").unlink()
    (out / "2/b").write_bytes(SMALL[1:])
    (out / "3/b").unlink()
    (out / "3/b").symlink_to(out / "3/a")
    assert (await find(rig, out, *its)).found == [False, False, False, True]


async def test_a_look_finds_a_share_with_no_mark_gone(rig, tmp_path):
    async def is_bare(mark, *mounts):
        its = packed(1, {"a": SMALL}, "share/{file}")
        return bool((await find(rig, out, its, mark=mark, mounts=list(map(str, mounts)))).outage)

    (out := tmp_path / "out").mkdir()
    assert await is_bare("")
    (share := out / "share").mkdir()
    assert not await is_bare("") and list(out.iterdir()) == [share]
    (out / m.MARKS / "old").mkdir(parents=True)
    assert await is_bare("old", share) and await is_bare("other") and not await is_bare("old")
    share.symlink_to(behind := share.rename(tmp_path / "behind-a-link"))
    assert await is_bare("old", behind) and not await is_bare("old", tmp_path / "route")


async def test_a_delivery_says_so_too(rig, tmp_path):
    (share := tmp_path / "out/reco").mkdir(parents=True)
    order = str(share.parent), "", [await delivery_item(rig, 1, {"a": SMALL}, "{campaign}/{file}")]
    assert (await rig.ask(lambda n: m.DeliverOutputs(n, *order, mounts=[str(share)]))).bare


async def test_an_empty_folder_that_may_not_be_made_holds_up_no_file(rig, tmp_path, monkeypatch):
    def mkdir(path, *more, make=Path.mkdir, **named):
        if path.name == "left-over":
            raise OSError(errno.EACCES, "Permission denied")
        make(path, *more, **named)

    monkeypatch.setattr(Path, "mkdir", mkdir)
    (its := await delivery_item(rig, 1, {"a": SMALL}, "{task}/{file}")).tree = Tree(
        ["left-over", "a/b", m.MARKS, "other"]
    )
    assert arrived(await deliver(rig, tmp_path / "out", its)) == [1]
    assert (tmp_path / "out/task/other").is_dir()


async def test_an_empty_folder_is_not_in_the_way_of_another_tasks_file(rig, tmp_path):
    (first := await delivery_item(rig, 1, {"a": SMALL}, "{file}")).tree = Tree(["log"])
    need(arrived(await deliver(rig, tmp_path / "out", first)) == [1])
    second = await delivery_item(rig, 2, {"log": SMALL}, "{file}")
    assert arrived(await deliver(rig, tmp_path / "out", second)) == [2]


async def test_no_file_goes_where_a_share_was_a_moment_ago(rig, tmp_path, monkeypatch):
    def add(self, write, then=folder.Folder.add):
        out.rename(tmp_path / "unmounted")
        out.mkdir()
        return then(self, write)

    monkeypatch.setattr(folder.Folder, "add", add)
    answer = await deliver(rig, out := tmp_path / "out", await delivery_item(rig, 1, {"a": SMALL}))
    assert answer.outage and not list(out.iterdir())


@known("journal/bugs/full-destination-cannot-be-collected.md")
async def test_tombstones_find_room_in_a_full_folder_of_an_earlier_release(
    rig, tmp_path, monkeypatch
):
    def write(*given, then=folder._write_and_read_back):
        if old.exists():
            raise OSError(errno.ENOSPC, "No space left on device")
        return then(*given)

    ((out := tmp_path / "out") / m.MANIFESTS).mkdir(parents=True)
    (old := out / "1-id").write_bytes(SMALL)
    monkeypatch.setattr(folder, "_write_and_read_back", write)
    entry = m.Entry(
        "collected", "1-id", "reco", "task", 1, 1, 1, [m.ListedFile("a", "1-id", 1, "")]
    )
    answer = await rig.ask(lambda it: m.WriteManifest(it, str(out), "", "reco/1", 1, [entry]))
    assert not answer.outage


async def test_a_file_in_a_bare_mount_point_is_not_seen(rig, tmp_path):
    its = await delivery_item(rig, 1, {"a": SMALL}, "share/{file}")
    await deliver(rig, out := tmp_path / "out", its)
    assert (await find(rig, out, its, mounts=[str(tmp_path / "route")])).found == [True]
    answer = await find(rig, out, its, mounts=[str(out / "share")])
    assert "nothing mounted" in answer.outage and not answer.found


@pytest.mark.parametrize(("each_s", "left"), [(1, 0), (2, 1), (1_000, 2)])
async def test_a_slow_removal_says_how_far_it_got(rig, tmp_path, monkeypatch, each_s, left):
    def remove(*given, then=folder.Folder.remove):
        then(*given)
        clock[0] += each_s

    its = await delivery_item(rig, 1, dict.fromkeys("abc", SMALL), "{output_id}/{file}")
    await deliver(rig, out := tmp_path / "out", its)
    doomed, clock = m.doomed_paths([delivery_items.entry("collected", its, its.templates)]), [0.0]
    for module in (delivered, job):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock[0]))
    monkeypatch.setattr(folder.Folder, "remove", remove)
    answer = await rig.ask(lambda token: m.RemoveFiles(token, str(out), "", doomed))
    assert (len(tree(out)), answer.removed, answer.outage) == (left, 3 - left, "")


@pytest.mark.parametrize("code", [errno.EACCES, errno.EIO])
async def test_one_folder_that_fails_keeps_no_other_from_being_seen(
    rig, tmp_path, monkeypatch, code
):
    def lstat(path, then=Path.lstat):
        if "1-id" in path.parts:
            raise OSError(code, "it fails")
        return then(path)

    its = [await delivery_item(rig, n, {"a": SMALL}, "{output_id}/{file}") for n in (1, 2)]
    await deliver(rig, out := tmp_path / "out", *its)
    monkeypatch.setattr(Path, "lstat", lstat)
    assert "it fails" in (await find(rig, out, *its)).outage  # another node may see it
    assert (await find(rig, out, *its, past_errors=True)).found == [False, True]
