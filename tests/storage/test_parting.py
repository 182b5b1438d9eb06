"""A delete takes effect only if its leader still stands by it once the copy has left the buffer."""

import pytest

from carousel.core.interface import Ready
from carousel.protocol import storage as m
from tests.support.sites import make_site, until
from tests.support.sizes import both_sizes
from tests.support.storage import input_of, read_of, rig_of
from tests.support.stored_outputs import cluster
from tests.support.watched import outbox

__all__ = ["cluster"]


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        rig.confirms_deletes = False
        yield rig


async def delete(rig, data: bytes) -> None:
    """The leader is heard all along, as over a link that is late and has no gap."""
    await rig.tape.deliver(read_of(1, data), data)
    await until(rig.staged)
    rig.send(m.Delete([1]))
    await until(lambda: rig.removed() or rig.leader.of(m.MayUnlink))
    assert [path.suffix for path in rig.buffer_files()] == [".leaving"]


@both_sizes
@pytest.mark.parametrize("ends", ["connection", "process"])
async def test_a_copy_comes_back_if_its_delete_is_not_confirmed(rig, data, ends):
    await delete(rig, data)
    if ends == "connection":
        rig.leader.hub.drop(rig.peer("s1"))
        await until(lambda: rig.staged() == [1, 1] or (rig.peer("s1") and rig.hello().staged))
    else:
        await rig.stop("s1")
        (path,) = rig.buffer_files()
        path.rename(path.with_suffix(".leaving"))  # as after a kill
        await rig.start("s1")
    assert await rig.worker.fetch(input_of(1, data), patience_s=30) == data
    assert rig.buffer_files()[0].suffix in (".new", ".ok") and not rig.removed()


@both_sizes
async def test_a_copy_keeps_its_room_and_holds_barriers_until_it_is_confirmed(rig, data):
    await delete(rig, data)
    rig.send(m.Barrier(-1))
    listing = await rig.ask(m.ListCopies)
    assert (listing.copies, listing.strays, listing.buffer_bytes) == (b"", [], len(data))
    assert all(passed.token != -1 for passed in rig.leader.of(m.BarrierPassed))
    rig.send(m.Unlink(rig.leader.of(m.MayUnlink)[0].turn))
    assert (await rig.barrier()).buffer_bytes == 0 and not rig.buffer_files()


async def test_the_core_confirms_a_delete(cluster):
    node = cluster.live("s1")
    await until(lambda: node.granted_bytes)
    await cluster.tape.deliver(read_of(node.read_floor + 1, b"x"), b"x")
    cluster.hub.send(node.peer, m.Delete([node.read_floor + 1]))
    await until(lambda: not cluster.buffer_files())


def test_a_leader_confirms_a_delete_only_after_an_append_has_proved_that_it_leads():
    box, out = outbox()
    box.carry_out(Ready(sends=[(1, m.Unlink(7))]))
    box.appending()
    assert not out
    box.appended()
    assert out == [m.Unlink(7)]
