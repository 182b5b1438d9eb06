"""A small archive, a real storage node and the tape service, under a stand-in for the leader."""

import contextlib
import itertools
import ssl
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

import msgspec
import polars as pl

from bench import referee
from carousel.config import Site
from carousel.net import security
from carousel.protocol.storage import Barrier, BarrierPassed, SetShare, Staged, StorageHello
from carousel.protocol.tape import Read, ReadFailure, Recall, TapeHello, TapeReport
from carousel.protocol.worker import Input
from carousel.storage import node
from carousel.tape import journal, service
from carousel.tape.simulator import recipe, synthetic
from carousel.transfer.client import StorageClient
from tests.support.sites import FakeLeader, fake_leader, running, until


def archive(
    folder: Path, sizes: Sequence[int], cartridges: int = 3, scale: int = 1
) -> pl.DataFrame:
    """Each cartridge Tn has files of these modelled sizes, end to end. Returns the scaled list."""
    positions = [0, *itertools.accumulate(sizes)]
    rows = [
        (f"/raw/{tape}/{n} é%41.dat", f"T{tape}", positions[n], size, "raw")
        for tape in range(cartridges)
        for n, size in enumerate(sizes)
    ]
    columns = ["file", "cartridge", "position", "size", "dataset"]
    inventory = pl.DataFrame(rows, schema=columns, orient="row")
    return pl.DataFrame(synthetic.build(folder, inventory.to_arrow(), scale)).with_row_index("id")


class Rig:
    def __init__(self, site: Site, files: pl.DataFrame, leader: FakeLeader) -> None:
        self.site, self.files, self.leader = site, files, leader
        self.journal = site.folder / "journal"
        self.origin_s = time.time()
        self._copies = itertools.count(1)

    def reads(self, cartridge: str, node: str = "s1") -> list[Read]:
        rows = self.files.filter(cartridge=cartridge).select("id", "size", "adler32", "file")
        return [
            Read(next(self._copies), file, size, int(adler32, 16), node, name)
            for file, size, adler32, name in rows.iter_rows()
        ]

    def send(self, message, to=TapeHello) -> None:
        (peer,) = (peer for peer, hello in self.leader.peers.items() if isinstance(hello, to))
        self.leader.hub.send(peer, message)

    def recall(self, visit: int, cartridge: str, reads: list[Read] | None = None) -> list[Read]:
        reads = self.reads(cartridge) if reads is None else reads
        self.send(Recall(visit, cartridge, reads, True, 0))
        return reads

    def staged(self) -> list[int]:
        return [copy.copy for message in self.leader.of(Staged) for copy in message.copies]

    def failed(self) -> dict[int, ReadFailure]:
        return {f.copy: f for report in self.leader.of(TapeReport) for f in report.failed}

    def ended(self) -> list[int]:
        return [visit for report in self.leader.of(TapeReport) for visit in report.ended]

    async def outcomes(self, reads: list[Read]) -> list[str]:
        """`staged`, or the cause of the failure, once every read has one."""
        await until(lambda: {r.copy for r in reads} <= {*self.staged(), *self.failed()})
        failed = self.failed()
        return [failed[r.copy].cause if r.copy in failed else "staged" for r in reads]

    async def check_bytes(self, reads: list[Read]) -> None:
        assert await self.outcomes(reads) == ["staged"] * len(reads)
        client = StorageClient(self.site, "worker")
        for read in reads:
            source = Input(copy=read.copy, file=read.file, size=read.size, node=read.node)
            assert await client.fetch(source) == recipe.content(read.path, read.size)
        await client.close()

    def trace(self) -> tuple[pl.DataFrame, pl.DataFrame]:
        return journal.tables(self.journal, self.origin_s)

    async def greeted(self, kind) -> None:
        await until(lambda: any(isinstance(h, kind) for h in self.leader.peers.values()))

    @contextlib.asynccontextmanager
    async def tape(self) -> AsyncIterator[None]:
        await until(lambda: not any(isinstance(h, TapeHello) for h in self.leader.peers.values()))
        async with running(service.run(self.site, self.site.data("tape"), self.journal)):
            await self.greeted(TapeHello)
            yield


@contextlib.asynccontextmanager
async def storage(rig: Rig) -> AsyncIterator[None]:
    async with running(node.run(rig.site, "s1", rig.site.data("s1"), rig.journal)):
        await rig.greeted(StorageHello)
        rig.send(SetShare(10**8), to=StorageHello)
        rig.send(Barrier(1), to=StorageHello)
        await until(lambda: rig.leader.of(BarrierPassed))
        yield


@contextlib.asynccontextmanager
async def rigged(site: Site, files: pl.DataFrame) -> AsyncIterator[Rig]:
    """Only s1 runs; s2 stands for a node that is down."""
    async with fake_leader(site) as leader:
        rig = Rig(site, files, leader)
        async with storage(rig):
            yield rig


def never_serve(remote, paths):
    """The site queues these, and reads none until the returned function is called."""
    recall, kept = remote._recall, []

    def sift(files):
        kept.extend(file for file in files if file.path in paths)
        recall([file for file in files if file.path not in paths])

    def relent():
        remote._recall = recall
        recall(kept)

    remote._recall = sift
    return relent


def violations(config, sizes: Sequence[int], mounts, reads) -> dict:
    """What the referee's laws of tape make of a trace over `archive(sizes)`."""
    judge = referee.Referee.__new__(referee.Referee)
    judge.libraries, judge.spec = {referee.MAIN: msgspec.structs.asdict(config)}, {}
    judge.drives = [referee.MAIN] * config.drives
    judge.seconds = pl.DataFrame(schema={"id": pl.Int64, "cartridge": pl.String, "position": int})
    judge.violations, judge.skew = {}, referee.ROUNDING_S
    positions = [0, *itertools.accumulate(sizes)]
    nth = pl.col("file") % len(sizes)
    judge.mounts = mounts
    judge.reads = reads.with_columns(
        id="file",
        cartridge=pl.format("T{}", pl.col("file") // len(sizes)),
        position=nth.replace_strict(dict(enumerate(positions))),
        size=nth.replace_strict(dict(enumerate(sizes))),
    )
    judge.check_tape()
    return judge.violations


def site_tls(site: Site, ask_certificate: bool) -> tuple[ssl.SSLContext, security.TlsFiles]:
    """A server's context, from certificates that are good for both ends of a connection."""
    files = security.etcd_files(site, "c1")
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=files.authority)
    context.load_cert_chain(files.certificate, files.key)
    context.verify_mode = ssl.CERT_REQUIRED if ask_certificate else ssl.CERT_NONE
    return context, files
