"""A storage node that delivers to a folder or a bucket."""

import hashlib
import random
from pathlib import Path

import pytest

from carousel.protocol import storage as m
from carousel.protocol.worker import OutputFile
from carousel.storage.export.bucket import PART_BYTES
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


def version(attempt: int, files: dict[str, bytes], template: str = "{file}") -> m.Version:
    listed = [OutputFile(n, len(data), hashlib.sha256(data).digest()) for n, data in files.items()]
    return m.Version(template, "reco", attempt, 1, listed)


async def parcel(rig, attempt: int, files: dict[str, bytes]) -> m.Parcel:
    key = m.OutputKey(0, attempt, attempt)
    await rig.worker.store(key, "out", b"".join(files.values()))
    return m.Parcel(key, "task", version(attempt, files), holders=["s1", "s2"])


async def deliver(rig, url, *parcels: m.Parcel, first: bool = True) -> m.OutputsDelivered:
    return await rig.ask(lambda token: m.DeliverOutputs(token, str(url), list(parcels), first))


def tree(root: Path) -> dict[str, bytes]:
    return {str(p.relative_to(root)): p.read_bytes() for p in root.rglob("*") if p.is_file()}
