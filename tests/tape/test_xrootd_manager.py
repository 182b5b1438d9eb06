"""A scan through a real manager, whose two data servers hold different files."""

import contextlib
import itertools
import os
import shutil
import subprocess
import sys
from pathlib import Path

import polars as pl
import pytest

from carousel.client import AsyncClient, scanning
from carousel.config import XrootdConfig
from carousel.consensus import die_with_parent
from carousel.errors import BadInput
from carousel.net.ports import free_port
from carousel.tape import scan
from carousel.tape.gateway.adapter import Refused
from carousel.tape.sites.xrootd import XrootdAdapter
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


class Cluster:
    """A manager, and the data servers `a` and `b`."""

    def __init__(self, running: contextlib.ExitStack, folders: pytest.TempPathFactory) -> None:
        self.port = start(running, folders.mktemp("m"), "manager", manager_port := free_port())
        self.folders = {name: folders.mktemp(name) for name in "ab"}
        self.ports = {}
        for name, folder in self.folders.items():
            (folder / "raw").mkdir()
            self.ports[name] = start(running, folder, "server", manager_port)

    def write(self, server: str, name: str, text: str = "12345") -> Path:
        (path := self.folders[server] / "raw" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        os.utime(path, (1_700_000_000,) * 2)
        return path

    async def scanned(self, tmp_path: Path, folder: str, **keys):
        """Return the names found, the reasons for those skipped, and the folders in doubt."""
        url, server = (f"{scheme}://127.0.0.1:{self.port}" for scheme in ("http", "root"))
        usual = {"url": url, "server": server, "staged_bytes": 1, "data_servers": 2}
        config = XrootdConfig(**usual | keys)
        async with AsyncClient(make_site(tmp_path / "cluster", tape=config)) as client:
            done = await client.scan_inventory(f"{url}/raw/{folder}", to=tmp_path / "l.parquet")
        top = f"/raw/{folder}/"
        found = sorted(
            it.removeprefix(top) for it in pl.read_parquet(tmp_path / "l.parquet")["file"]
        )
        assert done.listed == len(found)
        skipped = {name.removeprefix(top): why for name, why in done.skipped.items()}
        return found, skipped, done.unlisted_folders


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Each test has a folder of its own there, since the manager remembers where a path is."""
    with contextlib.ExitStack() as running:
        yield Cluster(running, tmp_path_factory)


@pytest.mark.parametrize("part_files", [2, scanning.PART_FILES])
async def test_a_scan_finds_the_files_of_every_data_server(
    cluster, tmp_path, monkeypatch, part_files
):
    monkeypatch.setattr(scanning, "PART_FILES", part_files)
    monkeypatch.setattr(scanning, "RUN_FILES", part_files * 64)
    for server in "ab":
        for name in (server, "both", f"only-{server}/f", f"run/{server}"):
            cluster.write(server, f"split{part_files}/{name}")
    names = ["a", "b", "both", "only-a/f", "only-b/f", "run/a", "run/b"]
    assert await cluster.scanned(tmp_path, f"split{part_files}") == (names, {}, 0)


async def test_a_data_server_may_lack_the_folder(cluster, tmp_path):
    cluster.write("b", "lone/f")
    assert await cluster.scanned(tmp_path, "lone") == (["f"], {}, 0)


@pytest.mark.parametrize("one_namespace", [False, True])
async def test_servers_that_share_a_file_system_give_each_file_once(
    cluster, tmp_path, one_namespace
):
    top = cluster.write("a", f"shared{one_namespace}/run1/f").parents[1]
    (top / "latest").symlink_to("run1")
    (cluster.folders["b"] / "raw" / top.name).symlink_to(top)
    found, skipped, doubts = await cluster.scanned(tmp_path, top.name, one_namespace=one_namespace)
    assert (found, [*skipped], doubts) == (["run1/f"], ["latest/f"], 0)


@pytest.mark.parametrize("server", "ab")
async def test_a_link_on_one_server_to_a_file_that_both_hold_is_skipped(cluster, tmp_path, server):
    tops = {it: cluster.write(it, f"link-{server}/run1/f").parents[1] for it in "ab"}
    (tops[server] / "latest").symlink_to("run1")
    found, skipped, doubts = await cluster.scanned(tmp_path, f"link-{server}")
    assert (found, [*skipped], doubts) == (["run1/f"], ["latest/f"], 0)


async def test_a_name_with_two_sizes_is_left_out_and_fails_the_scan(cluster, tmp_path):
    for server, name, text in [("a", "f", "1"), ("b", "f", "12"), ("b", "g", "123")]:
        cluster.write(server, f"unlike/{name}", text)
    assert await cluster.scanned(tmp_path, "unlike") == (["g"], {"f": scanning.SIZES_DIFFER}, 1)


async def test_a_file_that_changes_servers_between_their_listings_is_reported(
    cluster, tmp_path, monkeypatch
):
    async def lacks(self, path, ask=XrootdAdapter.lacks):
        """The last server is asked once to find the folder, and again as its listing begins."""
        if self.endpoint.endswith(f":{cluster.ports[last]}") and next(questions) == 1:
            source.parent.rename(target.parent)
        return await ask(self, path)

    questions = itertools.count()
    first, last = sorted("ab", key=lambda it: str(cluster.ports[it]))  # as they are listed
    target, source = (cluster.write(it, "moving/f") for it in (first, last))
    shutil.rmtree(target.parent)
    monkeypatch.setattr(XrootdAdapter, "lacks", lacks)
    found, skipped, _ = await cluster.scanned(tmp_path, "moving")
    assert (found, [*skipped]) == ([], ["f"])


async def test_a_data_server_that_is_down_fails_the_scan(cluster, tmp_path, monkeypatch):
    async def members(self, path, ask=XrootdAdapter.members):
        return [*await ask(self, path), (self._config_at(f"127.0.0.1:{port}"), False)]

    cluster.write("a", "down/f")
    monkeypatch.setattr(scan, "FIRST_TRIES", 1)
    monkeypatch.setattr(XrootdAdapter, "members", members)
    port = free_port()
    found, skipped, doubts = await cluster.scanned(tmp_path, "down", data_servers=3)
    assert (found, [*skipped], doubts) == (["f"], [f" at root://127.0.0.1:{port}"], 1)


@pytest.mark.parametrize("data_servers", [None, 1, 3])
async def test_a_scan_fails_unless_the_manager_names_as_many_servers_as_the_site_has(
    cluster, tmp_path, data_servers
):
    cluster.write("a", "count/f")
    found, skipped, doubts = await cluster.scanned(tmp_path, "count", data_servers=data_servers)
    assert (found, doubts) == (["f"], 1) and "names 2 data servers" in "".join(skipped.values())


async def test_a_scan_is_refused_if_only_the_url_is_the_managers(cluster, tmp_path):
    cluster.write("a", "door/f")
    with pytest.raises(BadInput, match="is no manager"):
        await cluster.scanned(tmp_path, "door", server=f"root://127.0.0.1:{cluster.ports['a']}")


async def test_a_redirected_listing_is_never_taken_for_the_whole(cluster, tmp_path, monkeypatch):
    async def misses_it(*_):
        return False

    cluster.write("a", "missed/f")
    monkeypatch.setattr(XrootdAdapter, "redirects_listing", misses_it)
    with pytest.raises(BadInput, match="only some of the files"):
        await cluster.scanned(tmp_path, "missed")


@pytest.mark.parametrize(
    ("scheme", "token_hosts", "is_allowed"),
    [("https", ["localhost"], True), ("https", [], False), ("http", ["localhost"], False)],
)
async def test_a_data_server_gets_the_token_only_by_token_hosts_and_tls(
    tmp_path, scheme, token_hosts, is_allowed
):
    keys = {"url": f"{scheme}://127.0.0.1:1/top", "server": "roots://127.0.0.1:1"}
    config = XrootdConfig(**keys, staged_bytes=1, token_file="token", token_hosts=token_hosts)
    (tmp_path / "token").write_text("secret")
    async with contextlib.aclosing(XrootdAdapter(config, tmp_path)) as site:
        if is_allowed:
            its = site._config_at("localhost:2")
            assert (its.url, its.server) == ("https://localhost:2/top", "roots://localhost:2")
        else:
            with pytest.raises(Refused, match="token_hosts"):
                site._config_at("localhost:2")
