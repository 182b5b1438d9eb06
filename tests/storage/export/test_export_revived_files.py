"""A write that lands after a redo has removed its file, on a real cluster."""

import asyncio

import pytest

from carousel.client import Client
from tests.support.clusters import Shell, write_files
from tests.support.s3_bucket import Bucket
from tests.support.sites import eventually

PATIENCE_S = 60
SCRIPT = 'cd "$CAROUSEL_OUTPUT"; echo same > kept; echo {} > {}'


async def wait(condition) -> None:
    await asyncio.to_thread(eventually, condition, PATIENCE_S)


@pytest.mark.parametrize("drop", [False, True], ids=["kept", "dropped"])
async def test_a_file_that_a_paused_node_brings_back_is_removed_again(tmp_path, monkeypatch, drop):
    shell, bucket, arrived, go = Shell(tmp_path), Bucket(), asyncio.Event(), asyncio.Event()
    for name, value in bucket.environment.items():
        monkeypatch.setenv(name, value)

    async def before(method: str, key: str) -> None:
        if method == "PUT" and key.endswith("/old") and not arrived.is_set():
            arrived.set()
            await go.wait()

    async def carousel(*words: object) -> None:
        await asyncio.to_thread(shell, *words)

    def there() -> dict[str, bytes]:
        return {key.rpartition("/")[2]: data for key, data in bucket.objects.copy().items()}

    bucket.before = before
    write_files(tmp_path / "raw", 1, 100)
    shell.init("--time-scale", 5_000, "--coordinators", 1)
    destination = {"url": "s3://results", "path": "{task}/{file}", "drop": drop}
    command = ["sh", "-c", SCRIPT.format("bad", "old")]
    reco = shell.campaign("reco", command, {"datasets": ["raw"]}, destination=destination)
    with shell.cluster() as local, Client(shell.site) as client:
        client.add_inventory(tmp_path / shell.json("library", "ingest", "raw")["inventory"])
        async with bucket.up():
            await carousel("submit", reco)
            await wait(arrived.is_set)
            (note,) = tmp_path.glob("cluster/data/*/deliveries/*")
            local.pause(writer := note.parents[1].name)
            await carousel("wait", "reco", "--timeout", "90s")
            redo = "redo", "reco", "--name", "fix", "--revision", 1, "--replace-superseded", "--yes"
            await carousel(*redo, "--", "sh", "-c", SCRIPT.format("good", "new"))
            await carousel("wait", "reco", "--timeout", "90s")
            wanted = {"kept": b"same\n", "new": b"good\n"}
            assert there() == wanted
            go.set()
            await wait(lambda: "old" in there())
            local.resume(writer)
            await wait(lambda: there() == wanted)
