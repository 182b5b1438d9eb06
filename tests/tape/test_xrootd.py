"""The XRootD adapter against a real server, behind which a script plays the tape."""

import asyncio
import contextlib
import itertools
import json
import os
import shlex
import shutil
import struct
import subprocess
import sys

import polars as pl
import pytest

from carousel.client import AsyncClient
from carousel.common.backoff import Backoff
from carousel.config import XrootdConfig
from carousel.consensus import die_with_parent
from carousel.errors import BadInput
from carousel.net.ports import free_port
from carousel.storage.xrootd.client import Client
from carousel.tape import scan
from carousel.tape.gateway.adapter import NotDone, Refused, ReplyLost
from carousel.tape.gateway.door import Door
from carousel.tape.sites import xrootd
from carousel.tape.sites.xrootd import XrootdAdapter
from tests.support import site_jobs, xrootd_tape
from tests.support.sites import PATIENCE_S, eventually, make_site, until

pytestmark = pytest.mark.skipif(not shutil.which("xrootd"), reason="XRootD is not installed")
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
# Only XRootD's own library can make the second login, so those calls go through the agent.
LOGINS = {"no login": "", "agent": "xrootd.seclib libXrdSec.so\nsec.protocol unix\n"}
either_login = pytest.mark.parametrize("port", LOGINS.values(), ids=LOGINS, indirect=True)
PREPARE, CANCEL = (3021).to_bytes(2), 1  # the code of that request, and one of its options
ERROR, WAIT = 4003, 4005  # kinds of answer
DENIED, SERVER_ERROR, OVERLOADED = 3010, 3012, 3024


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
def port(site, request):
    with serving(site, SETTINGS + getattr(request, "param", "")) as port:
        yield port


@contextlib.contextmanager
def serving(site, settings):
    port, log = free_port(), site / "log"
    (site / "settings").write_text(settings.format(port=port, site=site))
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


@either_login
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


@either_login
async def test_what_the_server_would_refuse_or_misread_is_refused(site, port):
    async with contextlib.aclosing(XrootdAdapter(config_for(port), site)) as ours:
        for path, cause in [("/other/a", "is disallowed"), ("/raw/a?b", "to end at its")]:
            with pytest.raises(Refused, match=cause):
                await ours.stage([path])
        (site / "prepare").write_text("#!/bin/sh\necho on tape\n")
        with pytest.raises(Refused, match="in the JSON that FTS reads"):
            await ours.poll("any", ["/raw/a"])


@either_login
@pytest.mark.parametrize("files", [40, 1_000])
async def test_a_long_poll_is_read_whole(site, port, files):
    paths = [f"/raw/run42 é/file{n:04}.dat" for n in range(files)]
    (site / "disk/raw/run42 é").mkdir()
    for path in paths[::2]:
        (site / f"disk{path}").touch()
    async with contextlib.aclosing(XrootdAdapter(config_for(port), site)) as ours:
        news = await ours.poll("any", paths)
        assert [news[it].state for it in paths] == ["on_disk", "failed"] * (files // 2)
        # The plug-in follows a short answer with a byte of the long one.
        assert (await ours.poll("any", paths[:1]))[paths[0]].state == "on_disk"


async def test_a_stage_that_found_no_server_is_not_in_doubt(tmp_path):
    async with contextlib.aclosing(XrootdAdapter(config_for(free_port()), tmp_path)) as ours:
        with pytest.raises(NotDone, match="cannot connect"):
            await ours.stage(["/raw/a"])
    with pytest.raises(BadInput, match="roots://host:port"):
        XrootdAdapter(config_for(1, server="127.0.0.1:1094"), tmp_path)


async def scanned(site, port, names, links=None):
    """Scan /raw with these files, which all look alike, and these links."""
    for name in names:
        (path := site / "disk/raw" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text("12345")
        os.utime(path, (1_700_000_000,) * 2)
    for name, target in (links or {}).items():
        (site / "disk/raw" / name).symlink_to(target)
    async with AsyncClient(make_site(site / "cluster", tape=config_for(port))) as client:
        done = await client.scan_inventory(f"http://127.0.0.1:{port}/raw", to=site / "l.parquet")
    found = sorted(it.removeprefix("/raw/") for it in pl.read_parquet(site / "l.parquet")["file"])
    assert done.listed == len(found)
    return found, sorted(it.removeprefix("/raw/") for it in done.skipped), done.unlisted_folders


@pytest.mark.parametrize(
    ("links", "outcome"),
    [
        ({}, (["b", "run1/a"], [], 0)),
        ({"latest": "run1"}, (["b", "run1/a"], ["latest/a"], 0)),
        ({"current": "b"}, (["b", "run1/a"], ["current"], 0)),
        ({"Latest.dat": "b"}, (["b", "run1/a"], ["Latest.dat"], 0)),
        ({"here": ".", "run1/up": ".."}, (["b", "run1/a"], ["here", "run1/up"], 0)),
        ({"best": "run1"}, (["b"], ["best/a", "run1/a"], 2)),
        ({"c": "b"}, (["run1/a"], ["b", "c"], 1)),
    ],
)
async def test_a_scan_takes_no_file_under_two_names(site, port, links, outcome):
    assert await scanned(site, port, ["run1/a", "b"], links) == outcome


@either_login
async def test_a_scan_takes_no_special_file(site, port):
    os.mkfifo(site / "disk/raw/pipe")
    assert await scanned(site, port, ["a"]) == (["a"], ["pipe"], 0)


async def test_files_that_may_be_links_are_left_out_if_the_server_does_not_say(
    site, port, monkeypatch
):
    async def away(*_):
        raise ReplyLost("no answer")

    monkeypatch.setattr(XrootdAdapter, "inodes", away)
    monkeypatch.setattr(scan, "PAUSES", Backoff(0, 0))
    assert await scanned(site, port, ["a", "b"]) == ([], ["a", "b"], 1)


async def test_a_name_that_the_server_cuts_respells_no_other(site, port):
    names = ["get?x=a%20b", "sub/r%20s"]
    assert await scanned(site, port, names) == (names[1:], names[:1], 0)


@pytest.mark.parametrize("odd", ["caf\udce9", "caf\udce9%20", "a\x01b", "a\x7f0041"])
async def test_a_name_that_is_no_xml_hides_no_other(site, port, odd):
    names = ["a", "run1/b", "\uffff"]
    assert await scanned(site, port, [odd, *names]) == (names, [repr(odd)[1:-1]], 0)


async def test_a_listing_that_a_line_break_garbles_invents_no_name(site, port):
    found, *rest = await scanned(site, port, [*"abcdef", "two\nlines"])
    assert set(found) <= set("abcdef") and rest == [[""], 1]


@contextlib.asynccontextmanager
async def breaking_once(
    port, sent, at=0, error=0, before=lambda: None, kind=ERROR, after=lambda: None
):
    """Give the port of a relay that notes each stage or release, and hangs up at the first. It
    may first answer that with an `error`, or another `kind` of answer, and await the client's end.
    """

    async def relay(asking, answering):
        async def pump(source, sink):
            while (data := await source.read(2**16)) and not breaks(data):
                sink.write(data)
            if data:
                before()
            if data and error:
                answering.write(data[:2] + struct.pack("!HII", kind, 7, error) + b"no\0")
                await source.read()
                after()
            sink.close()

        answers, questions = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(
            pump(asking, questions), pump(answers, answering), return_exceptions=True
        )

    def breaks(data):
        if data[2:4] != PREPARE or data[4] & CANCEL:
            return False
        sent.append(1)
        return len(sent) == 1

    async with await asyncio.start_server(relay, "127.0.0.1", at) as front:
        yield front.sockets[0].getsockname()[1]


MANAGER = """xrd.port {port}\nall.adminpath {site}\nall.pidpath {site}\nall.export /raw r/o
all.role manager\nall.manager localhost:%d\nxrootd.redirect 127.0.0.1:%d prepare\n"""


@pytest.mark.parametrize("hops", [1, 2])
@either_login
async def test_a_redirected_release_is_not_sent_again(site, port, tmp_path_factory, hops):
    async with breaking_once(port, sent := []) as front, contextlib.AsyncExitStack() as stack:
        for _ in range(hops):
            settings = MANAGER % (free_port(), front)
            front = stack.enter_context(serving(tmp_path_factory.mktemp("m"), settings))
        it = XrootdAdapter(config_for(front), site)
        stack.push_async_callback(it.aclose)
        with pytest.raises(ReplyLost):
            await it.release("1", ["/raw/a"])
        assert len(sent) == 1
        await it.release("1", ["/raw/a"])


@pytest.mark.parametrize("hops", [0, 1, 2])
@pytest.mark.parametrize(
    ("error", "outcome"), [(OVERLOADED, NotDone), (SERVER_ERROR, Refused), (DENIED, Refused)]
)
@either_login
async def test_an_error_behind_redirectors_is_no_lost_reply(
    site, port, tmp_path_factory, hops, error, outcome
):
    async with contextlib.AsyncExitStack() as stack:
        front = await stack.enter_async_context(breaking_once(port, sent := [], error=error))
        for _ in range(hops):
            settings = MANAGER % (free_port(), front)
            front = stack.enter_context(serving(tmp_path_factory.mktemp("m"), settings))
        it = XrootdAdapter(config_for(front), site)
        stack.push_async_callback(it.aclose)
        paths = [f"/raw/{'a' * 200}{n}" for n in range(200)]
        with pytest.raises(outcome):
            await it.release("1", paths)
        await it.release("1", paths)
        assert len(sent) == 2


async def test_a_redirected_call_needs_no_other_request(site, port, tmp_path_factory, monkeypatch):
    monkeypatch.setitem(globals(), "CANCEL", 0)  # so that the relay notes those too
    settings = MANAGER % (free_port(), back := free_port())
    with serving(tmp_path_factory.mktemp("m"), settings) as front:
        async with contextlib.aclosing(XrootdAdapter(config_for(front), site)) as it:
            async with breaking_once(port, sent := ["no break"], back):
                await it.release("1", ["/raw/a"])
            with pytest.raises(NotDone):
                await it.release("1", ["/raw/a"])
    assert sent == ["no break", 1]


@either_login
async def test_a_reply_is_lost_though_the_redirector_has_gone_too(site, port, tmp_path_factory):
    with contextlib.ExitStack() as manager:
        async with breaking_once(port, [], before=manager.close) as back:
            settings = MANAGER % (free_port(), back)
            front = manager.enter_context(serving(tmp_path_factory.mktemp("m"), settings))
            async with contextlib.aclosing(XrootdAdapter(config_for(front), site)) as it:
                with pytest.raises(ReplyLost):
                    await it.release("1", ["/raw/a"])


@either_login
async def test_a_reply_is_lost_though_the_redirector_would_then_answer_with_an_error(
    site, port, tmp_path_factory
):
    asked = ["the redirector is sound until the server's link breaks"]
    async with breaking_once(port, sent := [], before=asked.clear) as back:
        with serving(tmp_path_factory.mktemp("m"), MANAGER % (free_port(), back)) as manager:
            async with (
                breaking_once(manager, asked, error=SERVER_ERROR) as front,
                contextlib.aclosing(XrootdAdapter(config_for(front), site)) as it,
            ):
                with pytest.raises(ReplyLost):
                    await it.release("1", ["/raw/a"])
    assert (sent, asked) == ([1], [])


@either_login
async def test_a_release_goes_on_if_the_redirector_goes_before_any_server_has_it(
    site, port, tmp_path_factory, monkeypatch
):
    def next_server(*words, follow=Client._next_server):
        manager.close()
        return follow(*words)

    monkeypatch.setattr(Client, "_next_server", next_server)
    (staged := site / "disk/raw/a").touch()
    with contextlib.ExitStack() as manager:
        settings = MANAGER % (free_port(), port)
        front = manager.enter_context(serving(tmp_path_factory.mktemp("m"), settings))
        async with contextlib.aclosing(XrootdAdapter(config_for(front), site)) as it:
            await it.release("1", ["/raw/a"])
            await until(lambda: not staged.exists())
            with pytest.raises(NotDone):
                await it.release("1", ["/raw/a"])


@either_login
async def test_a_cancelled_release_hangs_up_during_a_pause_that_the_server_asks_for(site, port):
    ended = asyncio.Event()
    async with (
        breaking_once(port, sent := [], error=200, kind=WAIT, after=ended.set) as front,
        contextlib.aclosing(XrootdAdapter(config_for(front), site)) as it,
    ):
        release = asyncio.create_task(it.release("1", ["/raw/a"]))
        await until(lambda: sent)
        release.cancel()
        await ended.wait()
    assert sent == [1]


@pytest.mark.parametrize("call", ["stage", "release"])
@either_login
async def test_a_call_that_counts_pins_is_not_sent_again_when_its_connection_breaks(
    site, port, call
):
    async with (
        breaking_once(port, sent := []) as front,
        contextlib.aclosing(XrootdAdapter(config_for(front), site)) as it,
    ):
        with pytest.raises(ReplyLost, match="broke"):
            await (it.stage(["/raw/a"]) if call == "stage" else it.release("1", ["/raw/a"]))
    assert len(sent) == 1


async def test_a_file_that_the_server_has_yet_to_begin_on_is_not_dropped(tmp_path, monkeypatch):
    async def call(_, verb, *words):
        return b"1" if verb != "query" else json.dumps({"responses": [file]}).encode()

    monkeypatch.setattr(XrootdAdapter, "_call", call)
    monkeypatch.setattr("carousel.tape.sites.xrootd.TAKE_UP_S", 0)
    async with contextlib.aclosing(XrootdAdapter(config_for(1), tmp_path)) as it:
        request = await it.stage(["/a"])
        for begun, state in [(False, "unlisted"), (True, "waiting"), (False, "dropped")]:
            file = {"path": "/a", "path_exists": True, "requested": begun, "has_reqid": begun}
            assert (await it.poll(request, ["/a"]))["/a"].state == state


@pytest.mark.parametrize("on_tape", [False, True])
async def test_a_file_with_no_tape_copy_is_not_evicted(tmp_path, monkeypatch, on_tape):
    async def call(*_):
        file = {"path": "/a", "path_exists": True, "online": True, "on_tape": on_tape}
        return json.dumps({"responses": [file]}).encode()

    monkeypatch.setattr(XrootdAdapter, "_call", call)
    async with contextlib.aclosing(XrootdAdapter(config_for(1), tmp_path)) as it:
        news = (await it.poll("1", ["/a"]))["/a"]
    assert (news.state, news.pinned) == ("on_disk", on_tape)


async def test_a_name_of_four_numbers_garbles_nothing(site, port):
    names = ["1", "2024 01 15 1705312345", "2024 01 15 1705312345 a.dat", "z"]
    assert await scanned(site, port, names) == (names, [], 0)


async def test_a_file_that_looks_like_no_other_needs_only_the_door(site, port, monkeypatch):
    async def away(*_):
        raise ReplyLost("no answer")

    monkeypatch.setattr(XrootdAdapter, "inodes", away)
    assert await scanned(site, port, ["run1/a"]) == (["run1/a"], [], 0)


async def test_an_outage_behind_a_redirector_leaves_no_redirect_to_spare(
    site, port, tmp_path_factory
):
    with serving(
        tmp_path_factory.mktemp("m"), MANAGER % (free_port(), back := free_port())
    ) as first:
        async with contextlib.aclosing(XrootdAdapter(config_for(first), site)) as it:
            with pytest.raises(NotDone):
                await it.release("1", ["/raw/a"])
            async with breaking_once(port, sent := [], back):
                with pytest.raises(ReplyLost):
                    await it.release("1", ["/raw/a"])
    assert len(sent) == 1


@either_login
async def test_a_word_within_a_name_does_not_make_it_a_link(site, port):
    found = await scanned(site, port, ["dark_current/a"], {"latest": "dark_current"})
    assert found == (["dark_current/a"], ["latest/a"], 0)


async def test_a_folder_with_the_name_of_one_above_it_is_no_loop(site, port):
    found = await scanned(site, port, ["b", "raw/a"], {"latest": "b", "here": "."})
    assert found == (["b", "raw/a"], ["here", "latest"], 0)


async def test_files_that_the_server_refuses_to_describe_are_left_out_too(site, port, monkeypatch):
    async def all_but_one(self, paths, ask=XrootdAdapter.inodes):
        return await ask(self, [path.replace("run1/a", "gone") for path in paths])

    monkeypatch.setattr(XrootdAdapter, "inodes", all_but_one)
    assert await scanned(site, port, ["run1/a", "b"]) == (["b"], ["run1/a"], 1)


def at_each(monkeypatch, method: str, action) -> None:
    """Act before the adapter lists a folder, or after it has described a path."""

    async def listing(self, path, rest, ask=XrootdAdapter.listing):
        action()
        async for page in ask(self, path, rest):
            yield page

    async def inodes(self, paths, ask=XrootdAdapter.inodes):
        found = {}
        for path in paths:
            found |= await ask(self, [path])
            action()
        return found

    monkeypatch.setattr(scan, "FOLDERS_AT_ONCE", 1)
    monkeypatch.setattr(XrootdAdapter, method, {"listing": listing, "inodes": inodes}[method])


def grow(site, name="run1/a") -> None:
    with (site / "disk/raw" / name).open("a") as file:
        file.write("more")


through_a_link = pytest.mark.parametrize(
    ("link", "target"), [("latest", "run1"), ("current", "run1/a")]
)


@through_a_link
async def test_a_file_that_grows_during_a_scan_waits_for_a_later_scan(
    site, port, monkeypatch, link, target
):
    at_each(monkeypatch, "listing", lambda: grow(site))
    found, skipped, doubts = await scanned(site, port, ["run1/a", "b"], {link: target})
    assert (found, len(skipped), doubts) == (["b"], 2, 0)
    monkeypatch.undo()
    shutil.rmtree(site / "cluster")
    assert (await scanned(site, port, []))[0] == ["b", "run1/a"]


@through_a_link
async def test_a_file_that_grows_while_inodes_are_compared_waits_for_a_later_scan(
    site, port, monkeypatch, link, target
):
    at_each(monkeypatch, "inodes", lambda: grow(site))
    monkeypatch.setattr(XrootdAdapter, "listing", Door.listing)  # it asks for no folder's inode
    found, skipped, doubts = await scanned(site, port, ["run1/a"], {link: target})
    assert (found, len(skipped), doubts) == ([], 2, 0)


@pytest.mark.parametrize("next_run_has_it", [True, False])
async def test_a_link_that_moves_before_inodes_are_compared_adds_nothing_and_raises_no_doubt(
    site, port, monkeypatch, next_run_has_it
):
    async def inodes(self, paths, ask=XrootdAdapter.inodes):
        if not (run := site / "disk/raw/run2").exists():
            run.mkdir()
            (run / ("a" if next_run_has_it else "b")).write_text("54321")
            (site / "disk/raw/latest").unlink()
            (site / "disk/raw/latest").symlink_to("run2")
        return await ask(self, paths)

    monkeypatch.setattr(XrootdAdapter, "inodes", inodes)
    monkeypatch.setattr(XrootdAdapter, "listing", Door.listing)  # it asks for no folder's inode
    found, _, doubts = await scanned(site, port, ["run1/a"], {"latest": "run1"})
    assert (found, doubts) == (["run1/a"], 0)


async def test_a_file_whose_mode_changes_between_its_names_is_taken_once(site, port, monkeypatch):
    async def inodes(_, paths):
        return {it: xrootd.Inode(7, (5, 1, min(next(changed_s), 1)), False) for it in paths}

    changed_s = itertools.count()
    monkeypatch.setattr(XrootdAdapter, "inodes", inodes)
    assert await scanned(site, port, ["a"], {"latest": "a"}) == (["a"], ["latest"], 0)


async def test_a_redirector_that_lists_its_servers_in_turn_fails_the_scan(site, port, monkeypatch):
    async def listing(self, path, rest, ask=XrootdAdapter.listing):
        shown = next(servers)
        async for page in ask(self, path, rest):
            yield page._replace(files=[it for it in page.files if it.name in shown])

    servers = itertools.cycle([("a", "both"), ("b", "both")])
    monkeypatch.setattr(XrootdAdapter, "listing", listing)
    assert await scanned(site, port, ["a", "b", "both"]) == (["both"], ["a", "b"], 1)


async def test_a_short_outage_as_the_second_listing_begins_is_waited_out(site, port, monkeypatch):
    async def listing(self, path, rest, ask=XrootdAdapter.listing):
        if 0 < next(tries) < scan.TRIES:
            raise ReplyLost("it is restarting")
        async for page in ask(self, path, rest):
            yield page

    tries = itertools.count()
    monkeypatch.setattr(scan, "PAUSES", Backoff(0, 0))
    monkeypatch.setattr(XrootdAdapter, "listing", listing)
    assert await scanned(site, port, ["a"]) == (["a"], [], 0)


async def test_unlike_files_of_two_servers_with_one_inode_number_are_both_taken(
    site, port, monkeypatch
):
    async def inodes(_, paths):
        return {it: xrootd.Inode(7, (it,), False) for it in paths}

    monkeypatch.setattr(XrootdAdapter, "inodes", inodes)
    assert await scanned(site, port, ["a", "b"]) == (["a", "b"], [], 0)


@pytest.mark.parametrize("folder", ["a1", "z1"], ids=["before its link", "after its link"])
@pytest.mark.parametrize("moment", range(2, 7))
@pytest.mark.parametrize("name", ["new", "a"], ids=["arrives", "changes"])
async def test_a_file_that_is_written_during_a_scan_is_not_taken_through_a_link(
    site, port, monkeypatch, folder, moment, name
):
    """A listing is of three folders. The file keeps an old time, as `rsync` would leave it."""

    def write():
        if next(listings) == moment:
            grow(site, f"{folder}/{name}")
            os.utime(site / "disk/raw" / folder / name, (1_600_000_000,) * 2)

    listings = itertools.count(1)
    at_each(monkeypatch, "listing", write)
    found, _, doubts = await scanned(site, port, [f"{folder}/a", f"{folder}/b"], {"latest": folder})
    assert {f"{folder}/b"} <= set(found) <= {f"{folder}/{it}" for it in ("a", "b", name)}
    assert not doubts


async def test_a_folder_that_one_listing_misses_is_not_taken_through_its_link(
    site, port, monkeypatch
):
    async def listing(self, path, rest, ask=XrootdAdapter.listing):
        if path == "/raw/run1/" and next(tries) == 1:
            raise Refused("closed")
        async for page in ask(self, path, rest):
            yield page

    tries = itertools.count()
    monkeypatch.setattr(XrootdAdapter, "listing", listing)
    found = await scanned(site, port, ["run1/a", "b"], {"latest": "run1"})
    assert found == (["b"], ["latest/a", "run1/", "run1/a"], 1)


async def test_a_ping_fails_while_the_server_behind_a_redirector_is_away(
    site, port, tmp_path_factory
):
    """Or polls would seem to fail while the site works, and their files would be given up."""
    settings = MANAGER % (free_port(), back := free_port())
    with serving(tmp_path_factory.mktemp("m"), settings) as front:
        async with contextlib.aclosing(XrootdAdapter(config_for(front), site)) as it:
            with pytest.raises(NotDone):
                await it.poll("1", ["/raw/a"])
            with pytest.raises(NotDone):
                await it.ping()
            async with await asyncio.start_server(lambda _, link: link.close(), "127.0.0.1", back):
                with pytest.raises((NotDone, ReplyLost)):  # as a balancer does, with no server
                    await it.ping()
            async with breaking_once(port, [], back):
                await it.ping()
                (site / "prepare").write_text("#!/bin/sh\nexit 1\n")
                await it.ping()
