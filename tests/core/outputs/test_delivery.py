"""Delivery and the audit on a real cluster, whose outputs are many times its output area."""

import asyncio
import shutil
import subprocess

import pytest

from carousel.client import Client
from carousel.storage.output_index import Layout
from tests.support.clusters import Shell, write_files
from tests.support.exports import tree
from tests.support.s3_bucket import Bucket
from tests.support.sites import eventually
from tests.support.storage import spoil_output

FILES = 330
MOST_BYTES = 100_000  # so that some outputs are rows and some are files
AREA_BYTES = 500_000  # of each of three nodes
PATIENCE_S = 120
COPY = ["cat", "{input}", ">", "{input_name}"]
EVERYTHING = {"datasets": ["raw"]}
TEN = {"files": ["/raw/f00*"]}


@pytest.fixture
def carousel(tmp_path, monkeypatch):
    shell = Shell(tmp_path)
    shell.bucket = Bucket()
    for name, value in shell.bucket.environment.items():
        monkeypatch.setenv(name, value)
    shell.contents = write_files(tmp_path / "raw", FILES, MOST_BYTES)
    options = ("--coordinators", 1, "--cap", "3MB", "--output-size", AREA_BYTES)
    shell.init("--time-scale", 5_000, *options)
    with shell.cluster() as shell.local, Client(shell.site) as shell.client:
        shell.client.add_inventory(tmp_path / shell.json("library", "ingest", "raw")["inventory"])
        yield shell


def alarms(carousel) -> str:
    return "\n".join(carousel.client.status().alarms)


def full(carousel) -> bool:
    return carousel.client.campaign("copy").why.limit == "outputs"


def stored_bytes(carousel) -> int:
    return sum(node.output_bytes for node in carousel.client.status().storage)


def wait(condition):
    return eventually(condition, PATIENCE_S)


async def test_ten_areas_of_outputs_reach_a_bucket_across_outages_and_crashes(carousel):
    assert sum(map(len, carousel.contents.values())) > 10 * 3 * AREA_BYTES
    bucket, client = carousel.bucket, carousel.client
    destination = {"url": "s3://results", "path": "{file}", "drop": True}
    carousel("submit", carousel.campaign("copy", COPY, EVERYTHING, destination=destination))
    await asyncio.to_thread(wait, lambda: full(carousel) and "deliveries" in alarms(carousel))
    assert client.campaign("copy").delivered == 0
    assert all(node.output_bytes <= AREA_BYTES for node in client.status().storage)

    async with bucket.up():
        await asyncio.to_thread(wait, lambda: len(bucket.files) > FILES // 4)
    for name in ("c1", "s1"):
        carousel.local.kill(name)
    carousel.local.start()
    async with bucket.up():
        await asyncio.to_thread(carousel.local.wait_ready)
        await asyncio.to_thread(wait, lambda: client.campaign("copy").delivered == FILES)

    assert bucket.files == carousel.contents
    assert client.campaign("copy").failures == 0
    wait(lambda: stored_bytes(carousel) == 0 and not alarms(carousel))
    assert client.audit().problems == []


def test_a_file_in_the_way_is_kept_and_named_until_it_is_moved(carousel):
    folder, client = carousel.folder / "results", carousel.client
    folder.mkdir()
    (folder / "f003.dat").write_text("my notes")
    destination = {"url": "results", "path": "{file}", "drop": True}
    carousel("submit", carousel.campaign("copy", COPY, TEN, destination=destination))
    wait(lambda: client.campaign("copy").delivered == 9 and "f003.dat" in alarms(carousel))
    assert (folder / "f003.dat").read_text() == "my notes" and client.audit().outputs == 1

    shutil.move(folder / "f003.dat", carousel.folder / "notes")
    wait(lambda: client.campaign("copy").delivered == 10 and not alarms(carousel))
    delivered = tree(folder)
    assert delivered == dict(list(carousel.contents.items())[:10])


def test_the_audit_finds_damage_and_the_cluster_mends_it(carousel):
    client, site = carousel.client, carousel.site
    carousel("submit", carousel.campaign("copy", COPY, TEN), "--wait")
    found = client.audit()
    assert (found.problems, found.outputs, found.staged_files) == ([], 10, 0)

    rows = sorted(client.manifest("copy").to_pylist(), key=lambda row: row["size"])
    spoil_output(site, rows[0]["nodes"][0], rows[0]["attempt"])
    Layout(site.data(rows[-1]["nodes"][0]) / "outputs").file(rows[-1]["attempt"]).unlink()
    stray = site.data("s2") / "buffer" / "core.dump"
    stray.write_bytes(bytes(10))
    problems = client.audit().problems
    assert any("had no good copy" in problem for problem in problems)
    assert any("s2" in problem and "core.dump" in problem for problem in problems)

    stray.unlink()
    wait(lambda: not client.audit().problems)
    assert client.fetch("copy", carousel.folder / "back", "{file}").files == 10


def test_an_output_too_large_for_the_room_left_is_named_until_its_task_is_given_up(carousel):
    big = ["head", "-c", "300000", "/dev/zero", ">", "big"]
    carousel("submit", carousel.campaign("first", big, {"files": ["/raw/f000.dat"]}), "--wait")
    carousel("submit", carousel.campaign("copy", big, {"files": ["/raw/f001.dat"]}))
    wait(lambda: "task 0, 300 kB" in alarms(carousel))
    assert "task 0, 300 kB" in carousel("why", "copy") and full(carousel)
    carousel.local.kill("c1")
    carousel.local.start()
    wait(lambda: "task 0, 300 kB" in alarms(carousel))
    carousel("cancel", "copy", "--yes")
    wait(lambda: not alarms(carousel))


def test_a_new_leader_takes_a_submission_while_a_storage_node_is_absent(carousel):
    for name in ("c1", "s1"):
        carousel.local.kill(name)
    carousel.local.start("c1")
    wait(lambda: "storage node s1" in alarms(carousel))
    command = [*carousel.command, "submit", carousel.campaign("copy", COPY, TEN)]
    submit = subprocess.run(command, cwd=carousel.folder, capture_output=True, text=True)
    assert "queued" not in submit.stdout
    carousel.local.start()
    assert submit.returncode == 0
