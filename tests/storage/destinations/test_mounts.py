"""No destination is made in the bare mount point of a share that is away."""

import pytest

from carousel.protocol import delivery as m
from carousel.storage.destinations import mounts
from carousel.storage.destinations.folder import MARKS
from tests.support import exports

rig = exports.rig


@pytest.fixture
def point(tmp_path, monkeypatch):
    (point := tmp_path.resolve() / "the share").mkdir()
    for name in ("MOUNTED", "CONFIGURED"):
        monkeypatch.setattr(mounts, name, tmp_path / name)
    mount(None)
    return point


def escaped(point) -> str:
    return str(point).replace(" ", "\\040")


def mount(point) -> None:
    share = f"2 1 0:9 / {escaped(point)} rw - nfs host:/share rw\n" * bool(point)
    mounts.MOUNTED.write_text("1 0 8:1 / / rw - ext4 /dev/sda1 rw\n" + share)


async def opened(rig, folder, *known: str, may_be_empty: bool = True) -> m.OrderDone:
    rest = str(folder), "", True, list(known), may_be_empty
    return await rig.ask(lambda token: m.OpenDestination(token, *rest))


@pytest.mark.parametrize("way", ["the share", "the share/new/deeper", "link/new"])
@pytest.mark.parametrize("witness", ["an earlier campaign", "fstab"])
async def test_a_first_delivery_waits_for_the_share(rig, point, way, witness):
    (point.parent / "link").symlink_to(point)
    known = []
    if witness == "fstab":
        mounts.CONFIGURED.write_text(f"# shares\n\nhost:/share {escaped(point)} nfs rw 0 0\n")
    else:
        mount(point)
        known = [(await opened(rig, point / "earlier")).mount]
        point.rename(point.with_name("away"))
        point.mkdir()
        mount(None)
    assert "nothing is mounted" in (await opened(rig, point.parent / way, *known)).outage
    assert not list(point.iterdir())
    mount(point)
    assert (await opened(rig, point.parent / way, *known)).mark


async def test_a_folder_that_was_marked_by_hand_needs_no_share(rig, point):
    (point / MARKS / "mine").mkdir(parents=True)
    assert (await opened(rig, point, str(point))).mark == "mine"


async def test_where_the_mount_was_never_recorded_an_empty_folder_is_not_taken(rig, point):
    assert "mounted" in (await opened(rig, point, may_be_empty=False)).outage
    assert (await opened(rig, point / "absent", may_be_empty=False)).mark


@pytest.mark.parametrize("way", ["the share", "link"])
async def test_no_path_leads_into_a_bare_mount_point_below_the_destination(rig, point, way):
    async def deliver(attempt: int, known: list[str]) -> m.OutputsDelivered:
        its = [await exports.delivery_item(rig, attempt, {"a": b"1"}, way + "/{output_id}")]
        return await rig.ask(lambda it: m.DeliverOutputs(it, url, mark, its, mounts=known))

    (point.parent / "link").symlink_to(point)
    url, mark = str(point.parent), (await opened(rig, point.parent)).mark
    mount(point)
    known = (await deliver(1, [])).mounts
    mount(None)
    assert "nothing mounted" in (await deliver(2, known)).outage and not (point / "2-id").exists()
    (point / MARKS / "mine").mkdir(parents=True)
    assert exports.arrived(await deliver(3, known)) == [3]
