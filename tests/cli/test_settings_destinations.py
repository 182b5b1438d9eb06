"""What an owner is told about a destination or a fetched folder, and can do about it."""

from pathlib import Path

import pytest

from tests.support import live_destinations
from tests.support.exports import standing
from tests.support.live_destinations import FILES, RAW, tree
from tests.support.sites import eventually

carousel = live_destinations.carousel

BAD = ["sh", "-c", "echo bad > {output}/out; echo junk > {output}/junk"]
GOOD = ["sh", "-c", "echo good > {output}/out"]
FIXED = {f"{task}/out": "good\n" for task in range(FILES)}
HELD, TIMED_OUT = 3, 6


def alarms(carousel, name: str) -> list[str]:
    return [alarm for alarm in carousel.client.status().alarms if name in alarm]


def submit(carousel, name: str, command: list[str], **destination) -> Path:
    keys = {"destination": {"url": name} | destination} if destination else {}
    carousel("submit", carousel.campaign(name, command, RAW, **keys))
    return carousel.folder / name


def redo(carousel, name: str, *options: str) -> str:
    return carousel("redo", name, "--name", f"{name}-fix", "--revision", 1, *options, "--", *GOOD)


def links(folder: Path) -> dict[str, str]:
    found = [path for path in folder.rglob("*") if path.is_symlink()]
    return {str(path.relative_to(folder)): path.read_text() for path in found}


def test_a_fix_goes_beside_the_bad_files_and_link_gives_it_their_names(carousel):
    folder = submit(carousel, "beside", BAD, path="{task}/{file}", drop=True)
    carousel("wait", "beside")
    carousel("outputs", "beside", "--link", plain := carousel.folder / "plain")
    assert links(plain) == (bad := tree(folder))
    assert "6 of the superseded outputs had been delivered" in redo(carousel, "beside", "--dry-run")
    redo(carousel, "beside", "--yes")
    carousel("wait", "beside")
    assert bad.items() < tree(folder).items() and not alarms(carousel, "beside")
    assert [*standing(folder).values()] == [b"good\n"] * FILES
    (plain / "0/notes").write_text("mine")
    assert "Removed 6 links" in carousel("outputs", "beside", "--link", plain)
    assert links(plain) == FIXED and (plain / "0/notes").exists()


def test_link_replaces_nothing_of_the_users_and_names_what_is_gone(carousel):
    folder = submit(carousel, "linked", GOOD, drop=False)
    carousel("wait", "linked")
    (plain := carousel.folder / "mine").mkdir()
    (plain / "0-out").write_text("mine")
    (folder / "linked/1/out").unlink()
    said = carousel("outputs", "linked", "--link", plain, "--path", "{task}-{file}", status=1)
    assert "0-out is in the way" in said and "1/out was delivered, and is no longer" in said
    assert (plain / "0-out").read_text() == "mine" and len(links(plain)) == FILES - 2


def test_collect_leaves_just_the_files_that_stand(carousel):
    folder = submit(carousel, "own", BAD, path="{task}/{output_id}/{file}")
    carousel("wait", "own")
    assert "until `carousel collect own`" in " ".join(redo(carousel, "own", "--dry-run").split())
    redo(carousel, "own", "--yes")
    carousel("wait", "own")
    assert "6 superseded outputs of own will leave" in carousel("collect", "own", "--yes")
    carousel("wait", "own")
    carousel("outputs", "own", "--fetch", "own-copy", "--path", "{task}/{output_id}/{file}")
    assert tree(folder) == tree(carousel.folder / "own-copy") and len(tree(folder)) == FILES
    assert len(list(folder.glob("0/*"))) == 1


def test_replace_superseded_is_refused_with_what_to_do_instead(carousel):
    keys = {"destination": {"url": "old", "replace_superseded": True}}
    said = carousel("submit", carousel.campaign("old", GOOD, RAW, **keys), status=2)
    assert "{output_id}" in said and "carousel collect" in said


def test_tasks_with_one_path_are_held_until_the_path_is_changed(carousel):
    folder = submit(carousel, "clash", ["cp", "{input}", "{output}/out"], path="{file}")
    told = carousel("wait", "clash", "--timeout", "2m", status=HELD)
    assert "5 outputs of clash cannot be delivered" in told and "--destination-path" in told
    assert "1 output delivered before" in carousel(
        "amend", "clash", "--destination-path", "{task}/{file}"
    )
    carousel("wait", "clash")
    assert len(list(folder.glob("*/out"))) == FILES and not alarms(carousel, "clash")
    again = carousel.json("amend", "clash", "--destination-path", "{task}/{file}")
    assert not again["changed"]


def test_retry_tries_a_refused_output_at_once(carousel):
    (carousel.folder / "moved/3").mkdir(parents=True)
    (carousel.folder / "moved/3/out").write_text("mine")
    folder = submit(carousel, "moved", GOOD, path="{task}/{file}")
    assert "carousel retry moved" in carousel("wait", "moved", "--timeout", "2m", status=HELD)
    (folder / "3/out").unlink()
    carousel("retry", "moved")
    carousel("wait", "moved")
    assert tree(folder) == FIXED


@pytest.mark.parametrize("cure", ["changed", "dropped", "cancelled"])
def test_a_wrong_destination_is_named_and_can_be_left(carousel, cure):
    name = f"wrong-{cure}"
    (carousel.folder / name).write_text("a file, where a folder should be")
    command = ["sh", "-c", "echo good > {output}/out; case {input_name} in f000*) sleep 600;; esac"]
    submit(carousel, name, command if cure == "cancelled" else GOOD, path="{task}/{file}")
    eventually(lambda: alarms(carousel, name), 60)
    if cure == "cancelled":
        carousel("cancel", name, "--yes")
    else:
        eventually(lambda: carousel.client.campaign(name).committed == FILES, 60)
        assert carousel.client.campaign(name).state == "delivering"
        told = carousel("wait", name, "--timeout", "1s", status=TIMED_OUT)
        assert "File exists" in told and f"carousel amend {name} --no-destination" in told
    if cure == "changed":
        carousel("amend", name, "--destination", "right")
        carousel("wait", name)
        assert tree(carousel.folder / "right") == FIXED
    else:
        assert "stays on the nodes" in carousel("amend", name, "--no-destination")
    assert not alarms(carousel, name)
    assert carousel.client.campaign(name).state == ("cancelled" if cure == "cancelled" else "done")


def test_a_bad_change_of_destination_is_refused(carousel):
    submit(carousel, "none", GOOD)
    for options, cause in [
        (["--drop"], "give its URL"),
        (["--destination", "ftp://host/x"], "s3://"),
        (["--destination", ""], "empty"),
        (["--destination", "x", "--destination-path", "{tsak}"], "tsak"),
        (["--destination", "x", "--no-destination"], "either"),
    ]:
        assert cause in carousel("amend", "none", *options, status=2)
    assert carousel.client.detail("none").destination is None


@pytest.mark.parametrize("path", ["{task}/{file}", "{attempt}/{file}"])
def test_a_second_fetch_does_not_call_superseded_files_verified(carousel, path):
    name = f"fetch-{path[1:5]}"
    folder, fetch = submit(carousel, name, BAD), ("outputs", name, "--fetch", name, "--path", path)
    carousel("wait", name)
    assert "all verified" in carousel(*fetch)
    (folder / "notes").write_text("mine")
    redo(carousel, name, "--yes")
    carousel("wait", f"{name}-fix")
    told = carousel(*fetch, status=1)
    assert "all verified" not in told and "12 files of superseded outputs" in told
    assert "all verified" in carousel(*fetch, "--overwrite")
    assert sorted(tree(folder).values()) == ["good\n"] * FILES + ["mine"]
    assert "all verified" in carousel(*fetch)
