"""What a storage node's folder remembers, so that a copy of it does not pass for a move."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from carousel.errors import Conflict
from carousel.net import ports
from carousel.protocol.storage import SetShare, Sharing
from carousel.site import init
from carousel.storage import in_use, node
from tests.support.sites import make_site, until
from tests.support.storage import rig_of


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        yield rig


async def test_a_copy_of_a_running_nodes_folder_does_not_start_at_another_address(rig, tmp_path):
    copy = shutil.copytree(rig.site.data("s1"), tmp_path / "copy")
    first, *rest = rig.site.cluster.storage
    moved = replace(rig.site.cluster, storage=[replace(first, port=ports.free_port()), *rest])
    original = rig.peer("s1")
    twin = asyncio.create_task(node.run(init.save(rig.site.folder, moved), "s1", copy))
    rig.tasks["twin"] = twin
    await until(lambda: twin.done() or rig.peer("s1") != original)
    assert rig.peer("s1") == original
    with pytest.raises(Conflict, match=f"remove {copy / 'in-use'}"):
        await rig.tasks.pop("twin")


async def test_a_folder_moves_after_a_stop_and_changes_its_port_after_a_crash(rig):
    data, config = rig.site.data("s1"), rig.site.storage("s1")
    left_by_a_crash = (data / "in-use").read_bytes()
    await rig.stop("s1")
    with in_use.marked(data, replace(config, host="elsewhere")):
        pass
    (data / "in-use").write_bytes(left_by_a_crash)
    with pytest.raises(Conflict), in_use.marked(data, replace(config, host="a-cloned-machine")):
        pass
    with in_use.marked(data, replace(config, port=1)):
        pass


async def test_a_node_tells_its_last_joining_after_a_restart(rig):
    rig.send(SetShare(1_000, sharing=Sharing(3_000), joining=7))
    await rig.barrier()
    await rig.stop("s1")
    await rig.start("s1", None)
    assert (rig.hello().last_share_bytes, rig.hello().last_joining) == (1_000, 7)
