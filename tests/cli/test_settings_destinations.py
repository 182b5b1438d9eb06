"""What an owner is told about a destination or a fetched folder, and can do about it."""

from pathlib import Path

import pytest

from tests.support import live_destinations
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


def test_fixes_that_bad_files_keep_out_are_not_done_until_those_are_replaced(carousel):
    folder = submit(carousel, "blocked", BAD, path="{task}/{file}", drop=True)
    carousel("wait", "blocked")
    warning = redo(carousel, "blocked", "--dry-run")
    assert "6 of the superseded outputs had been delivered" in warning
    assert "--replace-superseded" in warning
    redo(carousel, "blocked", "--yes")
    for name in ("blocked", "blocked-fix"):
        assert "amend blocked-fix --replace-superseded" in carousel("wait", name, status=HELD)
        assert carousel.client.campaign(name).undelivered == FILES
    assert set(tree(folder).values()) == {"bad\n", "junk\n"}

    carousel("amend", "blocked-fix", "--replace-superseded")
    carousel.local.kill("c1")
    carousel.local.start()
    carousel.local.wait_ready()
    carousel("wait", "blocked")
    assert tree(folder) == FIXED and not alarms(carousel, "blocked")
    assert carousel.client.campaign("blocked").delivered == FILES


def test_a_redo_takes_away_the_superseded_files_under_other_paths_too(carousel):
    folder = submit(carousel, "beside", BAD, drop=False)
    carousel("wait", "beside")
    redo(carousel, "beside", "--yes", "--replace-superseded")
    carousel("wait", "beside")
    assert tree(folder) == {f"beside-fix/{path}": text for path, text in FIXED.items()}


def test_a_file_that_a_standing_output_shares_is_not_replaced(carousel):
    command = ["sh", "-c", "echo ok > {output}/README; echo bad > {output}/{input_name}"]
    folder = submit(carousel, "shared", command, path="{file}", drop=True, replace_superseded=True)
    carousel("wait", "shared")
    before, fix = tree(folder), ["sh", "-c", "echo good > {output}/{input_name}"]
    carousel("redo", "shared", "--name", "shared-fix", "--task", 2, "--yes", "--", *fix)
    carousel("wait", "shared")
    assert tree(folder) == before | {"f002.dat": "good\n"}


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
