"""The link between a node and the leader, over real sockets."""

import pytest

from carousel.net.link import LeaderLink
from carousel.protocol.storage import Barrier, BarrierPassed, Copy, StorageHello
from tests.support.sites import fake_leader, make_site, running, until


def storage_hello(copies=0):
    staged = [Copy(2**41 + n, n, 2 * 10**9) for n in range(copies)]
    return StorageHello("s1", "", 1, 0, 0, staged, [], 0, 0)


@pytest.mark.parametrize("tls", [False, True])
async def test_messages_keep_their_order_both_ways(tmp_path, tls):
    site = make_site(tmp_path, tls=tls)

    def hello():
        link.send(BarrierPassed(0, 0))
        return storage_hello(100_000)

    link = LeaderLink(
        site, "node", hello, lambda barrier: link.send(BarrierPassed(barrier.token, 0))
    )
    async with fake_leader(site) as leader, running(link.run()):
        await until(lambda: leader.peers)
        for token in range(1, 5_000):
            leader.broadcast(Barrier(token))
        await until(lambda: len(leader.heard) == 5_001)
    assert leader.heard[0][1] == storage_hello(100_000)
    assert [passed.token for passed in leader.of(BarrierPassed)] == list(range(5_000))
