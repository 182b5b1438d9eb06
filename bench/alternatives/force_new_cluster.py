"""`python -m bench.alternatives.force_new_cluster`: etcd's own way to form a cluster from one disk.

After each crash of the whole cluster, count the disks that still give the last acknowledged entry:
by restarting the member alone with --force-new-cluster, and by piecing frames together as the gate
does. Two of three must, or a bare majority cannot resume.
"""

import asyncio
import subprocess
import tempfile
from collections import Counter
from contextlib import suppress
from pathlib import Path

import uvloop

from carousel.consensus import member
from carousel.consensus.gateway import Gateway, connect
from carousel.consensus.store import Store
from carousel.errors import Unavailable
from carousel.net import security
from tests.support.logs import Keeper, started

RUNS = 10


async def forced_sequence(keeper: Keeper, store: Store) -> int:
    process, folder = keeper.log.membership.process, keeper.log._folder
    flags = [f"--name={keeper.name}", f"--data-dir={folder.live}", "--force-new-cluster"]
    command = [process._binary, *flags, *process._network_flags(), *member.FLAGS]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as child:
        try:
            own = security.etcd_files(keeper.site, keeper.name)
            async with connect(security.mutual_ssl(own)) as session:
                alone = Store(Gateway(session, member.client_url(process.node)), store.generation)
                while True:
                    with suppress(Unavailable):
                        return (await alone.view()).head.sequence
                    await asyncio.sleep(0.1)
        finally:
            child.kill()


async def main(folder: Path) -> None:
    forced, pieced = Counter(), Counter()
    for run in range(RUNS):
        async with started(folder / str(run)) as cluster:
            leader = await cluster.write(20)
            keepers, store = list(cluster.keepers.values()), leader.log.membership.store
            last = len(leader.catalog)
            await cluster.kill(*cluster.coordinators)
            heads = [keeper.log._folder.salvage().history.head for keeper in keepers]
            pieced[sum(head.sequence >= last for head in heads)] += 1
            ends = [await forced_sequence(keeper, store) for keeper in keepers]
            forced[sum(end >= last for end in ends)] += 1
            print(f"{last} entries were acknowledged; the forced members end at {ends}")
    print(f"runs, by the number of disks with the last entry: forced {forced}, pieced {pieced}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(Path(scratch)))
