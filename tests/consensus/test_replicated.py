"""The replicated log: fencing, retries, witnesses, blobs, trimming, and who etcd lets in."""

import asyncio
import os
import socket
import ssl
from contextlib import nullcontext
from pathlib import Path

import aiohttp
import pytest

from carousel.consensus import blobs, frames, member
from carousel.consensus.gateway import Gateway, connect, get
from carousel.consensus.interface import MAX_ENTRY_BYTES, Checkpoint, Entry, Lost
from carousel.consensus.leadership import ReplicatedTerm
from carousel.consensus.open import open_log
from carousel.consensus.peers import Peers
from carousel.consensus.store import Store, Tenure
from carousel.errors import BadInput, NotFound, Unavailable
from carousel.net import security
from tests.support.logs import Keeper, Rig, needs_etcd, rig, started

pytestmark = needs_etcd


def followers(cluster: Rig, leader: Keeper) -> list[str]:
    return [name for name in cluster.coordinators if name != leader.name]


async def depose(leader: Keeper) -> None:
    """Win an election behind the leader's back, as while it is paused."""
    store = leader.log.membership.store
    # The tenure alone: a real one also moves the head, which would hide a missing fence.
    assert await store._put_tenure([], Tenure("c9", leader.term.epoch + 1, "x"), 10)


@pytest.mark.parametrize("fenced", [True, False])
async def test_a_deposed_leader_cannot_append(tmp_path: Path, monkeypatch, fenced: bool) -> None:
    """Without the fence it can, so that the next leader would act on a log that lacks the entry."""
    monkeypatch.setattr(ReplicatedTerm, "_beat", lambda term, last: term.lost())
    if not fenced:
        monkeypatch.setattr(Store, "_fence", lambda store, tenure: [])
    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        store, sequence = leader.log.membership.store, len(leader.catalog)
        await depose(leader)
        with pytest.raises(Lost) if fenced else nullcontext():
            await leader.append(b"from the past")
        assert (await store.view()).head.sequence == sequence + (not fenced)


async def test_a_stale_read_confirms_no_deposed_leader(tmp_path: Path, monkeypatch) -> None:
    """etcd can give one after a pause. The leader would then vouch for a witness's empty disk."""
    monkeypatch.setattr(ReplicatedTerm, "_beat", lambda term, last: term.lost())
    real, first_replies = Gateway.txn, {}

    async def stale(gateway, compare, success, *more, **options):
        reply = await real(gateway, compare, success, *more, **options)
        only_reads = all("request_range" in it for it in success)
        return first_replies.setdefault((gateway, repr(success)), reply) if only_reads else reply

    async with started(tmp_path) as cluster:
        term = (leader := await cluster.leader()).term
        with monkeypatch.context() as patch:
            patch.setattr(Gateway, "txn", stale)
            await term._confirm()
            await depose(leader)
            with pytest.raises(Unavailable, match="another coordinator leads"):
                await term._confirm()


async def test_large_entries_are_read_in_replies_of_4_mib(tmp_path: Path, monkeypatch) -> None:
    """Before 3.4.17, etcd's gateway passes on no more than that."""
    real = Gateway.txn

    async def limited(*arguments, **options):
        reply = await real(*arguments, **options)
        if sum(len(pair.value) for pair in reply.pairs) > 4 * 2**20:
            raise Unavailable("received message larger than max")
        return reply

    monkeypatch.setattr(Gateway, "txn", limited)
    async with started(tmp_path) as cluster:
        leader = await cluster.write(6)
        await cluster.kill(laggard := followers(cluster, leader)[0])
        for number in range(8):
            await leader.append(b"%d" % number * MAX_ENTRY_BYTES)
        cluster.start(laggard)
        await cluster.settled()
        history = await leader.log.membership.store.history()
        assert len(history.links) == len(leader.catalog)


async def test_a_lost_reply_appends_once(tmp_path: Path, monkeypatch) -> None:
    real, sent = Gateway.txn, []

    async def lose_first_replies(gateway, compare, success, *rest, **options):
        reply = await real(gateway, compare, success, *rest, **options)
        if len(compare) == 2 and len(success) > 1 and success not in sent:
            sent.append(success)
            raise Unavailable("the reply was lost")
        return reply

    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        term = leader.term
        monkeypatch.setattr(Gateway, "txn", lose_first_replies)
        for _ in range(2):
            await cluster.write(3)
            await leader.checkpoint()
        await leader.append(bytes(MAX_ENTRY_BYTES))
        await cluster.settled()
        assert leader.term is term
        assert len(sent) >= 10
        assert len(leader.catalog) == len(cluster.acknowledged) + 1


async def test_a_term_begins_with_one_write_and_one_mark(tmp_path: Path, monkeypatch) -> None:
    """Only a witness that has restarted unseen costs a further round, to confirm the leader."""
    real, confirmed = ReplicatedTerm._confirm, []

    async def confirm(term):
        confirmed.append(term.epoch)
        await real(term)

    monkeypatch.setattr(ReplicatedTerm, "_confirm", confirm)
    monkeypatch.setattr(Peers, "keep_in_touch", lambda _: asyncio.Event().wait())
    async with started(tmp_path, storage=2) as cluster:
        for keeper in cluster.keepers.values():
            assert len(await keeper.log._peers.witness_replies()) == 2
        await (await cluster.leader()).term.resign()
        term = (await cluster.leader()).term
        assert term.epoch not in confirmed
        assert (await term.store.view()).head.epoch == term.epoch

        await cluster.stop("s1", "s2")
        await term.resign()
        cluster.start("s1")
        assert (await cluster.leader()).term.epoch in confirmed


async def test_appends_need_one_of_two_witnesses(tmp_path: Path) -> None:
    async with started(tmp_path, storage=2) as cluster:
        await cluster.stop("s1")
        leader = await cluster.write(3)
        await cluster.kill(leader.name)
        leader = await cluster.write(3)
        await cluster.stop("s2")
        append = asyncio.create_task(leader.append(b"held"))
        await cluster.until(lambda: leader.term.lacking)
        assert not append.done()
        cluster.start("s1")
        await append


async def test_a_seal_makes_the_cluster_form_anew(tmp_path: Path) -> None:
    """As after an attempt at the gate that got no further. Followers keep their catalogs."""
    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        await leader.log._peers.witness_replies(seal=7)
        with pytest.raises(Lost):
            await leader.append(b"unmarked")
        await cluster.settled()
        # Two founders may each undo the other, and each attempt takes a number.
        gates = [it.log.membership.gate for it in cluster.keepers.values()]
        await cluster.until(
            lambda: all((it := g.standing.generation) and it.number > 7 for g in gates)
        )


async def test_a_follower_that_took_a_dropped_entry_starts_over(tmp_path: Path) -> None:
    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        follower = cluster.keepers[followers(cluster, leader)[0]]
        store = follower.log.membership.store
        real = store.open_view
        forged = frames.encode_link(leader.term.head.digest, Entry(2, b"never acknowledged"))

        async def once(*arguments):
            store.open_view = real
            view = await real(*arguments)
            view.links.append(forged)
            return view

        store.open_view, before = once, follower.taken
        await cluster.until(lambda: follower.taken is not before)
        assert before[-1].data == b"never acknowledged"
        await cluster.settled()
        assert b"never acknowledged" not in follower.catalog


async def test_checkpoints_bound_etcd_and_the_blobs(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(blobs, "READ_GRACE_S", 0)
    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        laggard = followers(cluster, leader)[0]
        await cluster.kill(laggard)
        kept, unnamed = await leader.publish(b"kept"), await leader.publish(b"named only later")
        for _ in range(5):
            await cluster.write(5)
            await leader.checkpoint(kept)
        await leader.append(b"late", (unnamed,))
        store = leader.log.membership.store
        keys = [pair.key for pair in (await store.gateway.txn((), [get(b"\0", b"\0")])).pairs]
        numbered = [key.split(b"/")[1:] for key in keys if key[-1:].isdigit()]
        assert [(kind, int(number)) for kind, number in numbered] == [
            (b"blobs", 26),
            (b"blobs", 27),
            (b"link", 27),
        ]
        with pytest.raises(Unavailable, match="compacted"):
            await store.gateway.compact(5)

        cluster.start(laggard)
        await cluster.settled()
        first = cluster.keepers[laggard].taken[0]
        assert isinstance(first, Checkpoint)
        for keeper in cluster.keepers.values():
            assert {*keeper.log.blobs.names()} == {*first.blobs, unnamed}
        await cluster.kill(*cluster.coordinators)
        cluster.start(*cluster.coordinators)
        await cluster.settled()


async def test_a_blob_is_on_a_majority_and_a_damaged_copy_is_replaced(tmp_path: Path) -> None:
    data = os.urandom(5 * 2**20)
    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        holder, absent = followers(cluster, leader)
        await cluster.kill(absent)
        name = await leader.publish(data)
        assert cluster.keepers[holder].log.blobs.path(name).read_bytes() == data
        await leader.append(b"named", (name,))
        damaged = leader.log.blobs.path(name)
        await cluster.kill(leader.name, holder)
        damaged.write_bytes(data[:-1] + b"?")

        cluster.start(leader.name, absent)
        await cluster.until(lambda: any(name in (why or "") for why in cluster.waiting().values()))
        cluster.start(holder)
        await cluster.settled()
        for keeper in cluster.keepers.values():
            assert keeper.log.blobs.path(name).read_bytes() == data


async def test_etcd_lets_in_coordinators_only(tmp_path: Path) -> None:
    async with started(tmp_path) as cluster:
        site, node = cluster.site, cluster.site.coordinator("c1")
        authority = security.etcd_files(site, "c1").authority
        anonymous, storage = (ssl.create_default_context(cafile=authority) for _ in range(2))
        files = security.node_files(site, "s1")
        storage.load_cert_chain(files.certificate, files.key)
        for url in (member.client_url(node), member.peer_url(node)):
            for context, scheme in ((anonymous, "https"), (storage, "https"), (anonymous, "http")):
                async with connect(context) as session:
                    with pytest.raises(aiohttp.ClientError):
                        await session.get(
                            url.replace("https", scheme) + "/version", raise_for_status=True
                        )
            async with connect(security.mutual_ssl(security.etcd_files(site, "c2"))) as session:
                await session.get(url + "/version", raise_for_status=True)


async def test_a_port_in_use_and_a_missing_etcd_are_named(tmp_path: Path, monkeypatch) -> None:
    async with rig(tmp_path) as cluster:
        site, port = cluster.site, cluster.site.coordinator("c1").etcd_peer_port
        with socket.create_server(("127.0.0.1", port)), pytest.raises(BadInput, match=str(port)):
            await open_log(site, "c1", site.data("c1")).run()
        monkeypatch.setattr(member, "find_etcd", lambda: None)
        with pytest.raises(NotFound, match="need etcd"):
            open_log(site, "c1", site.data("c1"))
