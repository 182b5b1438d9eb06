"""gfal2, the client that the field uses, against the simulated site."""

import asyncio
import os
import shutil
import subprocess
from pathlib import Path

import pyarrow as pa
import pytest

from carousel.common.eventlog import EventLog
from carousel.config import LibraryConfig
from carousel.net.ports import free_port
from carousel.tape.rest import server
from carousel.tape.rest.dialects import DIALECTS
from carousel.tape.rest.site import TapeSite
from carousel.tape.simulator import recipe, synthetic
from tests.support.sites import make_site
from tests.support.tape import site_tls

pytestmark = pytest.mark.skipif(
    not shutil.which("gfal-bringonline"),
    reason="gfal2 is absent: apt-get install gfal2 gfal2-plugin-http gfal2-plugin-file "
    "gfal2-util-scripts python3-gfal2",
)
NAME, SIZE = "/raw/a.dat", 3_000_000


def environment(folder: Path, authority: Path) -> dict[str, str]:
    """The stock configuration names an outside directory service, so it is replaced."""
    shutil.copytree("/etc/gfal2.d", folder / "gfal2.d")
    (folder / "gfal2.d/bdii.conf").write_text("[BDII]\nENABLED=false\n")
    (folder / "trusted").mkdir()
    shutil.copy(authority, folder / "trusted/authority.pem")
    subprocess.run(["openssl", "rehash", folder / "trusted"], check=True)
    return {
        "PATH": os.defpath,
        "HOME": str(folder),
        "GFAL_PYTHONBIN": "/usr/bin/python3",
        "GFAL_CONFIG_DIR": str(folder / "gfal2.d"),
        "X509_CERT_DIR": str(folder / "trusted"),
        "BEARER_TOKEN": "open-sesame",
    }


@pytest.mark.parametrize("dialect", DIALECTS)
async def test_gfal2_stages_polls_copies_and_releases(tmp_path, dialect):
    row = {"file": NAME, "cartridge": "T0", "position": 0, "size": SIZE}
    (adler32,) = synthetic.build(tmp_path / "tape", pa.Table.from_pylist([row]), 1)["adler32"]
    tls, files = site_tls(make_site(tmp_path / "cluster"), ask_certificate=False)
    env, port = environment(tmp_path, files.authority), free_port()
    (tmp_path / "token").write_text(env["BEARER_TOKEN"])
    url = f"davs://127.0.0.1:{port}{NAME}"

    async def gfal(tool: str, *words: object) -> str:
        process = await asyncio.create_subprocess_exec(
            f"gfal-{tool}", *map(str, words), env=env, stdout=subprocess.PIPE
        )
        output = (await process.communicate())[0].decode()
        assert process.returncode == 0, output
        return output

    config, events = LibraryConfig(mount_s=0.5), EventLog(None, "site")
    site = TapeSite(config, tmp_path / "tape", events, DIALECTS[dialect], 10**9)
    stage, requests = site.stage, []
    site.stage = lambda files: requests.append(stage(files)) or requests[-1]
    async with server.serve(site, port, tmp_path / "token", tls):
        assert (await gfal("xattr", url, "user.status")).strip() == "NEARLINE"
        # It exits with 0 after a failure or a timeout too, so only READY counts.
        assert f"{url} READY" in await gfal("bringonline", "--polling-timeout", 60, url)
        assert site.pinned() == [NAME]
        assert (await gfal("sum", url, "ADLER32")).split()[1] == adler32.as_py()
        await gfal("copy", "-K", "ADLER32", url, (tmp_path / "copy").as_uri())
        assert (tmp_path / "copy").read_bytes() == recipe.content(NAME, SIZE)
        await gfal("evict", url, *requests)
        assert not site.pinned()
        assert (await gfal("xattr", url, "user.status")).strip() == "NEARLINE"
        assert "FAILED" in await gfal("bringonline", "--polling-timeout", 60, url + ".absent")
