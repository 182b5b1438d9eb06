"""A storage node that delivers to a folder or a bucket."""

import hashlib
import json
import random
from pathlib import Path

import pytest

from carousel.protocol import delivery as m
from carousel.protocol.storage import CheckOutputs, OutputKey
from carousel.protocol.worker import OutputFile
from carousel.storage.destinations.bucket import PART_BYTES
from tests.support.s3_bucket import Bucket
from tests.support.sites import make_site
from tests.support.storage import rig_of

SMALL = random.Random(1).randbytes(1_000)
LARGE = random.Random(2).randbytes(2 * PART_BYTES + 17)


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        yield rig


@pytest.fixture
def bucket(monkeypatch):
    bucket = Bucket()
    for name, value in bucket.environment.items():
        monkeypatch.setenv(name, value)
    return bucket


def packed(attempt: int, files: dict[str, bytes], template: str = "{file}") -> m.DeliveryItem:
    """It has no holders, so it is only looked for."""
    listed = [OutputFile(n, len(data), hashlib.sha256(data).digest()) for n, data in files.items()]
    key = OutputKey(0, attempt, attempt)
    return m.DeliveryItem(key, f"{attempt}-id", "reco", "task", 1, listed, [template])


async def delivery_item(
    rig, attempt: int, files: dict[str, bytes], template: str = "{file}"
) -> m.DeliveryItem:
    its = packed(attempt, files, template)
    await rig.worker.store(its.key, "out", b"".join(files.values()))
    its.holders = ["s1", "s2"]
    return its


async def deliver(
    rig, url, *delivery_items: m.DeliveryItem, first: bool = True
) -> m.OutputsDelivered:
    """Open the destination, as a leader first would, and deliver."""
    opened = await rig.ask(lambda token: m.OpenDestination(token, str(url), "", first))
    if opened.outage:
        return m.OutputsDelivered(opened.token, [], outage=opened.outage)
    return await rig.ask(
        lambda token: m.DeliverOutputs(token, str(url), opened.mark, [*delivery_items])
    )


async def find(rig, url, *delivery_items: m.DeliveryItem, mark: str = "", **more) -> m.OrderDone:
    return await rig.ask(
        lambda token: m.FindOutputs(token, str(url), mark, [*delivery_items], **more)
    )


async def read_back(rig, url, outputs: dict[int, dict[str, bytes]], **more) -> m.OrderDone:
    """`outputs` has the files of each attempt, whose paths begin with its id."""
    sought = [packed(attempt, files, "{output_id}/{file}") for attempt, files in outputs.items()]
    sums = [hashlib.sha256(b"".join(files.values())).digest() for files in outputs.values()]
    return await rig.ask(lambda token: m.ReadBackOutputs(token, str(url), "", sought, sums, **more))


async def stored(rig, attempts) -> list[int]:
    """Return those of these attempts of which the node has a good copy."""
    keys = [OutputKey(0, attempt, attempt) for attempt in attempts]
    answer = await rig.ask(lambda token: CheckOutputs(token, keys, deep=True))
    return sorted(set(attempts) - set(answer.missing))


def arrived(answer: m.OutputsDelivered) -> list[int]:
    return sorted(arrival.attempt for arrival in answer.arrived)


def tree(root: Path) -> dict[str, bytes]:
    """Its files, but for the manifests."""
    found = (p for p in root.rglob("*") if p.is_file() and m.MANIFESTS not in p.parts)
    return {str(p.relative_to(root)): p.read_bytes() for p in found}


def standing(root: Path) -> dict[str, bytes]:
    """The files that stand, read by the rule in docs/reference/manifests.md."""
    files, last = {}, {}
    for manifest in sorted(root.glob(f"{m.MANIFESTS}/*/*/*.jsonl")):
        for entry in map(json.loads, manifest.read_text().splitlines()):
            if last.get(key := entry["output_id"]) != "collected":
                last[key] = entry["event"]
            if entry["event"] == "delivered":
                files[key] = entry["files"]
    good = (key for key, event in last.items() if event in ("delivered", "reinstated"))
    paths = [file["path"] for key in good for file in files[key]]
    return {path: (root / path).read_bytes() for path in paths}
