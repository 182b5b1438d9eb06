"""A scan through a real manager, whose two data servers hold different files."""

import contextlib
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from carousel.client import AsyncClient
from carousel.config import XrootdConfig
from carousel.consensus import die_with_parent
from carousel.net.ports import free_port
from carousel.tape.xrootd import XrootdAdapter
from tests.support.expected_failures import known, need
from tests.support.sites import eventually, make_site

CMSD = Path(shutil.which("xrootd") or "xrootd").resolve().with_name("cmsd")
pytestmark = pytest.mark.skipif(not CMSD.exists(), reason="XRootD's cmsd is not installed")
SETTINGS = """
all.role {role}
all.manager localhost:{manager_port}
all.export /raw
all.adminpath {folder}
all.pidpath {folder}
oss.localroot {folder}
xrd.allow host localhost
xrd.allow host 127.0.0.1
cms.delay startup 1 lookup 1 qdl 1 servers 2 service 1
if exec xrootd
xrd.port {port}
xrd.protocol XrdHttp:{port} libXrdHttp.so
else
xrd.port {cmsd_port}
fi
"""


def start(running: contextlib.ExitStack, folder: Path, role: str, manager_port: int) -> int:
    """Start a manager or a data server, and return its port."""
    port, cmsd_port = free_port(), manager_port if role == "manager" else free_port()
    ports = {"port": port, "cmsd_port": cmsd_port, "manager_port": manager_port}
    (settings := folder / "cfg").write_text(SETTINGS.format(role=role, folder=folder, **ports))
    as_user = ["unshare", "--map-user=1000"] * (os.geteuid() == 0)  # it refuses to run as root
    tethered = [sys.executable, "-I", die_with_parent.__file__, str(os.getpid())]
    for name in ("cmsd", "xrootd"):
        command = [*as_user, *tethered, CMSD.with_name(name), "-c", settings]
        with (log := folder / f"{name}.log").open("w") as out:
            process = subprocess.Popen(command, cwd=folder, stdout=out, stderr=out)
        running.callback(running.enter_context(process).kill)
    eventually(lambda: f":{port} initialization completed" in log.read_text())
    return port


@known("journal/bugs/scan-adds-growing-file-twice-behind-link.md")
async def test_a_scan_finds_the_files_of_every_data_server(tmp_path, tmp_path_factory):
    with contextlib.ExitStack() as running:
        port = start(running, tmp_path_factory.mktemp("m"), "manager", manager_port := free_port())
        for name in "ab":
            ((folder := tmp_path_factory.mktemp(name)) / "raw").mkdir()
            (folder / "raw" / name).write_text(name)
            start(running, folder, "server", manager_port)
        url, server = (f"{scheme}://127.0.0.1:{port}" for scheme in ("http", "root"))
        config = XrootdConfig(url=url, server=server, staged_bytes=1)
        async with contextlib.aclosing(XrootdAdapter(config, tmp_path)) as site:
            need(len(await site.inodes(["/raw/a", "/raw/b"])) == 2)
        async with AsyncClient(make_site(tmp_path / "cluster", tape=config)) as client:
            done = await client.scan_inventory(f"{url}/raw", to=tmp_path / "found.csv")
    assert done.listed == 2
