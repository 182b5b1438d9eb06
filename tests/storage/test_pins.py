"""With the site's disk as the buffer, a node counts and serves files that stay there."""

import os
import zlib

import pytest
from msgspec.structs import replace

from carousel.errors import BadInput, Corrupt, NoRoom, Unavailable
from carousel.protocol import storage as m
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.room import Mirrors, MirrorsHeld, TakeCopy
from carousel.protocol.worker import Input
from carousel.site import init
from carousel.storage import node
from carousel.transfer.wire import SourceBroke
from tests.support.hsm import Hsm
from tests.support.sites import make_site, until
from tests.support.sources import source
from tests.support.storage import read_of, rig_of

CONTENTS = {"a": os.urandom(100_000), "b": os.urandom(200_000), "small": b"small", "empty": b""}


@pytest.fixture
def hsm(tmp_path):
    return Hsm(tmp_path / "site", CONTENTS)


@pytest.fixture
async def rig(tmp_path, hsm):
    async with rig_of(make_site(tmp_path / "cluster", storage=2, tape=hsm.config)) as rig:
        yield rig


async def pin(rig, hsm, name="a", copy=1):
    await rig.tape.pull(read_of(copy, CONTENTS[name]), source(f"file://{hsm.bring_online(name)}"))
    return Input(copy + 100, copy, "s1", len(CONTENTS[name]))


def pins_of(rig, name="s1"):
    return list((rig.site.data(name) / "pins").iterdir())


@pytest.mark.parametrize("name", CONTENTS)
async def test_a_file_is_counted_and_served_where_it_lies_until_it_is_deleted(rig, hsm, name):
    wanted = await pin(rig, hsm, name)
    before = (hsm.root / name).stat()
    await rig.stop("s1")
    await rig.start("s1")
    assert rig.listed() == [1] and (await rig.barrier()).buffer_bytes == wanted.size
    assert await rig.worker.fetch(wanted) == CONTENTS[name]
    assert (await rig.worker.find(wanted)).path == bytes(hsm.root / name)
    audit = await rig.ask(m.ListCopies)
    assert (audit.damaged, audit.strays, audit.buffer_bytes) == ([], [], wanted.size)
    assert pins_of(rig)[0].stat().st_size < 1_000
    assert (hsm.root / name).stat().st_ctime_ns == before.st_ctime_ns
    rig.send(m.Delete([1]))
    await until(rig.removed)
    assert hsm.online() == [name] and not pins_of(rig)


async def test_the_share_counts_the_sites_files(rig, hsm):
    rig.send(m.SetShare(250_000))
    await pin(rig, hsm)
    with pytest.raises(NoRoom):
        await pin(rig, hsm, "b", 2)


async def test_a_wrong_file_and_one_outside_the_root_are_refused(rig, hsm):
    with pytest.raises(Corrupt, match="adler32"):
        await rig.tape.pull(read_of(1, CONTENTS["a"]), source(f"file://{hsm.root}/a"))
    with pytest.raises(SourceBroke, match="leads out"):
        await rig.tape.pull(read_of(2, CONTENTS["a"]), source(f"file://{hsm.folder}/tape/a"))
    assert (await rig.barrier()).buffer_bytes == 0
    assert not pins_of(rig) and not hsm.calls("release")


async def test_a_stub_is_not_pinned_though_the_inventory_has_no_checksum(rig, hsm):
    read = replace(read_of(1, CONTENTS["a"]), adler32=NO_CHECKSUM)
    with pytest.raises(SourceBroke, match="evicted"):
        await rig.tape.pull(read, source(f"file://{hsm.root}/a"))


async def test_a_delete_that_the_leader_never_confirms_keeps_the_pin(rig, hsm):
    wanted, rig.confirms_deletes = await pin(rig, hsm), False
    rig.send(m.Delete([1]))
    await until(lambda: rig.leader.of(m.MayUnlink))
    await rig.stop("s1")
    await rig.start("s1")
    assert await rig.worker.fetch(wanted) == CONTENTS["a"] and not hsm.calls("release")


@pytest.mark.parametrize("is_mirror", [False, True], ids=["moved", "mirror"])
async def test_a_second_pin_copies_nothing(rig, hsm, is_mirror):
    wanted = await pin(rig, hsm)
    nodes = [m.Address(c.name, rig.site.url(c), 0, True) for c in rig.site.cluster.storage]
    rig.send(m.Directory(nodes), "s2")
    order = TakeCopy(2, 101, wanted.size, zlib.adler32(CONTENTS["a"]), "s1", 1)
    rig.send(Mirrors([order]) if is_mirror else order, "s2")
    await until(lambda: 2 in rig.staged() or rig.leader.of(MirrorsHeld)[-1].held)
    assert await rig.worker.fetch(Input(101, 2, "s2", wanted.size)) == CONTENTS["a"]
    rig.send(Mirrors([]) if is_mirror else m.Delete([2], "lost"), "s2")
    await until(lambda: not pins_of(rig, "s2"))


@pytest.mark.parametrize("how", ["stub", "unlinked"])
async def test_a_file_that_the_site_has_evicted_is_reported_gone(rig, hsm, how):
    wanted = await pin(rig, hsm)
    hsm.evict("a")
    if how == "unlinked":
        (hsm.root / "a").unlink()
    with pytest.raises(Corrupt):
        await rig.worker.find(wanted)
    assert await until(rig.removed) == [1]


async def test_a_node_with_pins_does_not_start_with_a_buffer_of_its_own(rig, hsm):
    await pin(rig, hsm)
    await rig.stop("s1")
    tape = replace(hsm.config, root_is_buffer=None)
    site = init.save(rig.site.folder, replace(rig.site.cluster, tape=tape))
    with pytest.raises(BadInput, match="once the buffer is empty"):
        await node.run(site, "s1", site.data("s1"))


async def test_a_node_that_lacks_the_mount_blames_itself_and_not_the_file(rig, hsm):
    hsm.root.rename(hsm.folder / "elsewhere")
    hsm.root.mkdir()
    with pytest.raises(Unavailable, match="not mounted"):
        await rig.tape.pull(read_of(1, CONTENTS["a"]), source(f"file://{hsm.root}/a"))


async def test_each_leader_is_told_the_sum_that_a_rotted_file_had(rig, hsm):
    wanted = await pin(rig, hsm)
    (hsm.root / "a").write_bytes(CONTENTS["a"][::-1])
    with pytest.raises(Corrupt):
        await rig.worker.fetch(wanted)
    await until(rig.removed)
    rig.leader.hub.drop(rig.peer("s1"))
    await until(lambda: sum(len(it.rotted) for it in rig.leader.of(m.Removed)) == 2)
    assert rig.leader.of(m.Removed)[0] == m.Removed([], [(101, 0, zlib.adler32(CONTENTS["a"]))])
