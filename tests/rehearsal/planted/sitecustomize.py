"""Plants the bug named in $PLANTED_BUG in every node that has this folder on its PYTHONPATH."""

import asyncio
import contextlib
import os
import sys


def early_delete():
    """Deletes leave as soon as the core decides, milliseconds before their commits are durable."""
    from carousel.core.outbox import Outbox
    from carousel.protocol.storage import Delete

    carry_out = Outbox.carry_out

    def hasty(self, ready):
        ready.eager += [send for send in ready.sends if isinstance(send[1], Delete)]
        ready.sends = [send for send in ready.sends if not isinstance(send[1], Delete)]
        carry_out(self, ready)

    Outbox.carry_out = hasty


def no_fencing():
    """A leader trusts its timer: it answers whether or not its write was let in, and takes a second
    to notice a successor. Nodes stay with it, though another shows a later epoch.
    """
    from carousel.consensus.leadership import ReplicatedTerm
    from carousel.consensus.store import Store
    from carousel.errors import Unavailable
    from carousel.net import link, relay, worker_route

    beat = Store.beat

    async def store_link(self, entry, frame, head):
        with contextlib.suppress(Unavailable):
            await self.store.advance(self._tenure, self.head, head, frame, entry.blobs, 10)

    async def slow_beat(self, *arguments):
        revision = await beat(self, *arguments)
        await asyncio.sleep(revision is None)
        return revision

    ReplicatedTerm._store_link, Store.beat = store_link, slow_beat
    ReplicatedTerm._watch_rivals = lambda _: asyncio.Event().wait()
    link.SUSPECT_TICKS = worker_route.MISSED_BEATS = relay.INSIDE_LEASE_TICKS = float("inf")


def no_gate():
    """Any majority forms the cluster from the logs that it has, as etcd alone would."""
    from carousel.consensus import rules

    obstacle = rules.obstacle

    def trusting(roster, disks, witness_replies):
        if len(disks) >= roster.majority and any(disk.head for disk in disks.values()):
            return None
        return obstacle(roster, disks, witness_replies)

    rules.obstacle = trusting


def wrong_bytes():
    """A storage node's client hands over the right size with the wrong content."""
    from carousel.transfer.client import StorageClient

    fetch = StorageClient.fetch

    async def mangled(self, source, patience_s=0):
        content = await fetch(self, source, patience_s)
        return content[::-1] if source.file == 7 else content

    StorageClient.fetch = mangled


if any(word.startswith("carousel") for word in sys.orig_argv):
    globals()[os.environ["PLANTED_BUG"]]()
