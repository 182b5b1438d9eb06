"""The XRootD adapter against a real server, behind which a script plays the tape."""

import asyncio
import contextlib
import os
import shlex
import shutil
import subprocess
import sys

import pytest

from carousel.config import XrootdConfig
from carousel.consensus import die_with_parent
from carousel.errors import BadInput
from carousel.net.ports import free_port
from carousel.tape import xrootd
from carousel.tape.gateway.adapter import NotDone, Refused
from carousel.tape.xrootd import XrootdAdapter
from tests.support import site_jobs, xrootd_tape
from tests.support.sites import PATIENCE_S, eventually, until

pytestmark = pytest.mark.skipif(
    not (shutil.which("xrootd") and shutil.which("xrdfs")), reason="XRootD is not installed"
)
# With its defaults, the plug-in takes 48 paths, cuts an answer at 2 kB and loses calls that wait.
SETTINGS = """
xrd.port {port}
xrd.protocol XrdHttp:{port} libXrdHttp.so
xrd.allow host localhost
xrd.allow host 127.0.0.1
all.adminpath {site}
all.pidpath {site}
all.export /raw r/o
oss.localroot {site}/disk
xrootd.chksum adler32
ofs.preplib libXrdOfsPrepGPI.so -admit all -maxfiles 1024 -maxreq 64 -maxresp 1m -run {site}/prepare
"""


def config_for(port, **keys):
    usual = {"url": f"http://127.0.0.1:{port}", "server": f"root://127.0.0.1:{port}"}
    return XrootdConfig(**usual | site_jobs.COSTS | keys)


@pytest.fixture
def site(tmp_path_factory):
    """A folder with a short path, since the server makes a socket in it."""
    folder = tmp_path_factory.mktemp("x")
    for name in ("tape/raw", "disk/raw", "requests"):
        (folder / name).mkdir(parents=True)
    words = shlex.join([sys.executable, "-IS", xrootd_tape.__file__, str(folder)])
    (folder / "prepare").write_text(f'#!/bin/sh\nexec {words} "$@"\n')
    (folder / "prepare").chmod(0o755)
    return folder


@pytest.fixture
def port(site):
    port, log = free_port(), site / "log"
    (site / "settings").write_text(SETTINGS.format(port=port, site=site))
    as_user = ["unshare", "--map-user=1000"] * (os.geteuid() == 0)  # it refuses to run as root
    tethered = [sys.executable, "-I", die_with_parent.__file__, str(os.getpid())]
    command = [*as_user, *tethered, shutil.which("xrootd"), "-c", "settings"]
    with (
        log.open("w") as out,
        subprocess.Popen(command, cwd=site, stdout=out, stderr=out) as server,
    ):
        try:
            eventually(lambda: f":{port} initialization completed" in log.read_text())
            yield port
        finally:
            server.kill()


@pytest.mark.timeout(300)
def test_the_main_job_outlasts_a_leader_and_a_gateway(tmp_path, site, port):
    def put(name, body):
        (site / f"tape{name}").write_bytes(body)

    def scan():
        """Unlike a tape site, this server shows a file only while that is on its disk."""
        shutil.copytree(site / "tape", site / "disk", dirs_exist_ok=True)
        site_jobs.scan(shell, f"root://127.0.0.1:{port}//raw")
        for path in site.glob("disk/raw/*"):
            path.unlink()

    files = site_jobs.made_up()
    for name, body in files.items():
        put(name, body)
    shell = site_jobs.connect(tmp_path, config_for(port))
    assert "no such file" in site_jobs.check_the_site(shell, files)
    eventually(lambda: not any(site.glob("disk/raw/*")))
    site_jobs.run_main_job(shell, files, put, scan)
    eventually(
        lambda: {f"/raw/{it.name}" for it in site.glob("disk/raw/*")} <= site_jobs.in_doubt(shell)
    )


async def test_a_cancel_stops_only_its_own_files(site, port, monkeypatch):
    monkeypatch.setattr(xrootd, "TAKE_UP_S", 0)
    for name in ("stalled", "tape/raw/a", "tape/raw/b"):
        (site / name).touch()
    paths = ["/raw/a", "/raw/b"]

    async def come_to(*states):
        async with asyncio.timeout(PATIENCE_S):
            while tuple(it.state for it in (await ours.poll(request, paths)).values()) != states:
                await asyncio.sleep(0.02)

    async with contextlib.aclosing(XrootdAdapter(config_for(port), site)) as ours:
        request = await ours.stage(paths)
        await come_to("waiting", "waiting")
        await ours.cancel(request, paths[:1])
        await come_to("dropped", "waiting")
        (site / "stalled").unlink()
        await come_to("dropped", "on_disk")
        await ours.release(request, paths[1:])
        await until(lambda: not any(site.glob("disk/raw/*")))


async def test_what_the_server_would_refuse_or_misread_is_refused(site, port):
    async with contextlib.aclosing(XrootdAdapter(config_for(port), site)) as ours:
        for path, cause in [("/other/a", "is disallowed"), ("/raw/a?b", "to end at its")]:
            with pytest.raises(Refused, match=cause):
                await ours.stage([path])
        (site / "prepare").write_text("#!/bin/sh\necho on tape\n")
        with pytest.raises(Refused, match="in the JSON that FTS reads"):
            await ours.poll("any", ["/raw/a"])


async def test_a_stage_that_found_no_server_is_not_in_doubt(tmp_path):
    async with contextlib.aclosing(XrootdAdapter(config_for(free_port()), tmp_path)) as ours:
        with pytest.raises(NotDone, match="Connection error"):
            await ours.stage(["/raw/a"])
    with pytest.raises(BadInput, match="roots://host:port"):
        XrootdAdapter(config_for(1, server="127.0.0.1:1094"), tmp_path)
