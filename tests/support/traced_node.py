"""A program that stores outputs and stages copies, and a reader of its system calls."""

import asyncio
import os
import re
import subprocess
import sys
from pathlib import Path

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from carousel.net.transfer_pool import NATIVE_BYTES
from carousel.protocol.storage import OutputKey
from carousel.transfer.wire import SMALL_BYTES
from tests.support.sites import make_site
from tests.support.sources import source
from tests.support.storage import read_of, rig_of

# Each is also the number of its attempt and its copy. All but the first find a kept connection.
SIZES = SMALL_BYTES, SMALL_BYTES + 1, NATIVE_BYTES, NATIVE_BYTES + 1
SYNC_DELAY_US = 20_000  # so that an answer overtakes an fsync for which it does not wait


def calls_of_a_run(folder: Path) -> list[str]:
    """Return the fsyncs, renames and answers in the order of their ends, each with its paths."""
    trace, cluster = folder / "trace", folder.resolve() / "cluster"
    strace = ["strace", "-fqyz", "--seccomp-bpf", "-o", trace, "-e", "trace=/sync$,/rename,/access"]
    strace += ["-e", f"inject=fsync,fdatasync:delay_enter={SYNC_DELAY_US}"]
    program = [sys.executable, "-m", __name__, cluster]
    subprocess.run([*strace, *program], cwd=Path(__file__).parents[2], check=True)
    own_path = re.compile(rf'{re.escape(str(cluster))}/(?:data/)?([^">]*)')
    return [
        " ".join([call[1], *own_path.findall(call[2])])
        for call in re.finditer(r"(sync|rename|access)\w*\((.*)", trace.read_text())
    ]


async def _work(folder: Path) -> None:
    def mark(answer: str) -> None:
        (folder / answer).touch()
        os.access(folder / answer, os.F_OK)

    async def serve(request: web.BaseRequest) -> web.Response:
        return web.Response(body=bytes(int(request.path[1:])))

    async with rig_of(make_site(folder, storage=2)) as rig, RawTestServer(serve) as tape:
        for size in SIZES:
            mark(f"begun-{size}")
            await rig.worker.store(OutputKey(0, 0, size), "out", bytes(size))
            mark(f"receipt-{size}")
            await rig.tape.pull(read_of(size, bytes(size)), source(str(tape.make_url(f"/{size}"))))


if __name__ == "__main__":
    asyncio.run(_work(Path(sys.argv[1])))
