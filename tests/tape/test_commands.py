"""A site's own commands: the example scripts over stand-ins for `lfs` and `hsi`, and bad ones."""

import asyncio
import contextlib
import os
import shutil
import subprocess
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from carousel.config import CommandsConfig, Site
from carousel.storage import mounted
from carousel.tape.gateway.adapter import NotDone, Refused
from carousel.tape.sites.commands import CommandsAdapter
from carousel.transfer.wire import SourceBroke
from tests.support import site_jobs
from tests.support.sites import PATIENCE_S, eventually, make_site, until

EXAMPLES = Path(__file__).parents[2] / "examples/tape"
# A released file is an empty stub, and has a mark in `released`. It returns before the restore.
LFS = """#!/bin/bash
verb=$1 status=0; shift
[ "$verb" = getname ] && exit
for path; do
    name=${path#"$SITE/root"}; released=$SITE/released$name busy=$SITE/busy$name
    [ -e "$path" ] || { echo "cannot open $path: No such file or directory" >&2; exit 2; }
    case $verb in
    hsm_state) echo "$path: (0x9) $([ -e "$released" ] && echo released) exists archived" ;;
    hsm_action) echo "$path: $([ -e "$busy" ] && echo RESTORE running || echo NOOP)" ;;
    hsm_restore) # As in Lustre, a restore that is marked runs, even if its caller is killed.
        setsid -w sh -c 'touch "$4"; (sleep 0.1; cp "$1" "$2"; rm -f "$3" "$4") &' sh \\
            "$SITE/tape$name" "$path" "$released" "$busy" ;;
    hsm_release) touch "$released"; : > "$path" ;;
    esac
done
"""
HSI = """#!/bin/bash
read -r verb local colon remote <<< "$2"
[ -e "$SITE/tape$remote" ] || { echo "*** $remote: No such file" >&2; exit 72; }
cp "$SITE/tape$remote" "$local"
"""


def install(folder, monkeypatch, program, text):
    for name in ("bin", "tape/raw", "root/raw", "released/raw", "busy/raw"):
        (folder / name).mkdir(parents=True)
    (folder / "bin" / program).write_text(text)
    (folder / "bin" / program).chmod(0o755)
    monkeypatch.setenv("PATH", f"{folder / 'bin'}:{os.environ['PATH']}")
    monkeypatch.setenv("SITE", str(folder))


def example(script, folder, verbs):
    commands = {f"{verb}_command": [str(EXAMPLES / script), verb] for verb in verbs}
    return CommandsConfig(root=str(folder / "root"), **commands, **site_jobs.COSTS)


def run_job(folder, config, files, put):
    for name, body in files.items():
        put(name, body)
    shell = site_jobs.connect(folder, config)
    assert "No such file" in site_jobs.check_the_site(shell, files)
    site_jobs.run_main_job(shell, files, put)
    assert all((folder / f"tape{name}").read_bytes() == body for name, body in files.items())


@pytest.mark.timeout(300)
def test_the_main_job_on_lustre_outlasts_a_leader_and_a_gateway(tmp_path, monkeypatch):
    def put(name, body):
        (tmp_path / f"tape{name}").write_bytes(body)
        for place in ("released", "root"):
            (tmp_path / f"{place}{name}").touch()

    install(tmp_path, monkeypatch, "lfs", LFS)
    config = example("lustre.sh", tmp_path, ["stage", "poll", "release", "cancel"])
    run_job(tmp_path, config, site_jobs.made_up(), put)
    eventually(lambda: not any(path.stat().st_size for path in tmp_path.glob("root/raw/*")))


@pytest.mark.timeout(300)
def test_the_main_job_on_hpss_outlasts_a_leader_and_a_gateway(tmp_path, monkeypatch):
    install(tmp_path, monkeypatch, "hsi", HSI)
    (tmp_path / "root/.carousel-scratch").mkdir()
    config = example("hpss.sh", tmp_path, ["stage", "poll", "release"])
    files = site_jobs.made_up(odd_names=["/raw/a+b=c"])
    run_job(
        tmp_path, config, files, lambda name, body: (tmp_path / f"tape{name}").write_bytes(body)
    )
    eventually(lambda: not any(tmp_path.glob("root/raw/*")))


async def test_the_hpss_script_removes_nothing_from_an_unmarked_folder(tmp_path, monkeypatch):
    install(tmp_path, monkeypatch, "hsi", HSI)
    (kept := tmp_path / "root/raw/a").touch()
    site = CommandsAdapter(example("hpss.sh", tmp_path, ["stage", "poll", "release"]), tmp_path)
    with pytest.raises(NotDone, match="lacks the folder"):
        await site.release("", [str(kept)])
    assert kept.exists()
    (tmp_path / "root/.carousel-scratch").mkdir()
    (location,) = (await site.locate([site.path_of("/raw/a; ls")])).values()
    assert "misread" in location.error


POLL = 'for path; do [ -e "$path" ] && echo online || echo offline; done'


def scripted(folder, stage="true", poll=POLL):
    stage, poll = (["sh", "-c", script, "sh"] for script in (stage, poll))
    config = CommandsConfig(
        root=str(folder), stage_command=stage, poll_command=poll, staged_bytes=1
    )
    return contextlib.aclosing(CommandsAdapter(config, folder))


async def settled(site, request, paths):
    async with asyncio.timeout(PATIENCE_S):
        while True:
            news = list((await site.poll(request, paths)).values())
            if all(it.state != "waiting" for it in news):
                return news


async def test_one_file_that_stops_the_stage_command_fails_alone(tmp_path):
    stage = 'for path; do case $path in *2) echo bad tape >&2; exit 1; esac; touch "$path"; done'
    async with scripted(tmp_path, stage) as site:
        paths = [site.path_of(str(n)) for n in range(7)]
        news = await settled(site, await site.stage(paths), paths)
    assert [it.state for it in news] == ["on_disk"] * 2 + ["failed"] + ["on_disk"] * 4
    assert news[2].error == "[tape] stage_command ended with status 1: bad tape"


async def test_a_file_that_was_online_before_its_stage_is_not_ours_to_release(tmp_path):
    (tmp_path / "there").touch()
    async with scripted(tmp_path, 'touch "$@"') as site:
        paths = [site.path_of("there"), site.path_of("recalled")]
        news = await settled(site, await site.stage(paths), paths)
    assert [(it.state, it.pinned) for it in news] == [("on_disk", False), ("on_disk", True)]


def test_the_lustre_script_releases_only_what_lustre_may(tmp_path, monkeypatch):
    lfs = '#!/bin/sh\n[ $1 = hsm_state ] && echo "$2: (0x9) $(cat "$2")" || echo "$@"'
    install(tmp_path, monkeypatch, "lfs", lfs)
    flags = {"archived": "", "a": "archived dirty", "b": "archived never_release"}
    for name, text in (flags | {"dirty": "exists archived, archive_id:1"}).items():
        (tmp_path / name).write_text(text)
    release = partial(subprocess.check_output, cwd=tmp_path, text=True)
    assert release([EXAMPLES / "lustre.sh", "release", *flags]) == ""
    assert release([EXAMPLES / "lustre.sh", "release", *flags, "dirty"]) == "hsm_release dirty\n"


async def test_a_cancel_stops_only_its_own_files(tmp_path):
    stage = 'case $1 in *slow) echo $$ > new; mv new pid; sleep 600; esac; touch "$@"'
    async with scripted(tmp_path, stage) as site:
        request = await site.stage(paths := [site.path_of("slow"), site.path_of("other")])
        await until((tmp_path / "pid").exists)
        assert {it.state for it in (await site.poll(request, paths)).values()} == {"waiting"}
        await site.cancel(request, paths[:1])
        assert [it.state for it in await settled(site, request, paths)] == ["dropped", "on_disk"]
        script = Path("/proc", (tmp_path / "pid").read_text().strip(), "cwd")
        await until(lambda: not script.exists())


@pytest.mark.parametrize(
    ("poll", "kind", "cause"),
    [
        ("echo not mounted >&2; exit 1", NotDone, "poll_command ended with status 1: not mounted"),
        ("[ $# = 0 ]", Refused, "poll_command ended with status 1"),
        ("echo online", Refused, "printed 1 lines for 2 files"),
    ],
)
async def test_a_poll_that_fails_stops_all_reads_only_if_it_needs_no_file(
    tmp_path, poll, kind, cause
):
    async with scripted(tmp_path, poll=poll) as site:
        with pytest.raises(kind, match=cause):
            await site.stage([site.path_of("a"), site.path_of("b")])


async def test_nothing_outside_the_root_is_staged_or_read(tmp_path):
    (root := tmp_path / "root").mkdir()
    (tmp_path / "outside").write_text("private")
    (root / "link").symlink_to(tmp_path / "outside")
    async with scripted(root, stage='touch "$@"') as site:
        paths = [site.path_of("/../made")]
        assert (await settled(site, await site.stage(paths), paths))[0].state == "failed"
        assert not (tmp_path / "made").exists()
        with pytest.raises(SourceBroke, match="leads out of"):
            async with site.download(site.path_of("link"), checksum=False):
                pass


async def test_the_hpss_script_does_not_pass_off_a_copy_that_was_left(tmp_path, monkeypatch):
    install(tmp_path, monkeypatch, "hsi", HSI)
    (scratch := tmp_path / "root/.carousel-scratch").mkdir()
    config = example("hpss.sh", tmp_path, ["stage", "poll", "release"])
    async with contextlib.aclosing(CommandsAdapter(config, tmp_path)) as site:
        paths = [site.path_of("/raw/a")]
        for content in ("old", "new"):
            (tmp_path / "tape/raw/a").write_text(content)
            (news,) = await settled(site, request := await site.stage(paths), paths)
            assert news.state == "on_disk" and (tmp_path / "root/raw/a").read_text() == content
        await site.release(request, paths)
    assert not [*scratch.iterdir(), *tmp_path.glob("root/raw/*")]


@pytest.mark.parametrize("name", ["cluster/secrets/operator.token", "link", "grid.token"])
async def test_the_clusters_own_files_are_not_staged_from_under_the_root(tmp_path, name):
    site = make_site(tmp_path / "cluster")
    with (site.folder / "cluster.toml").open("a") as file:
        file.write('\n[[endpoint]]\nurl = "davs://localhost/a"\ntoken_file = "../grid.token"\n')
    (tmp_path / "link").symlink_to(site.secrets / "operator.token")
    for plain in "raw", "grid.token":
        (tmp_path / plain).write_text("bytes")
    config = CommandsConfig(root=str(tmp_path), staged_bytes=1)
    adapter = CommandsAdapter(config, site.folder, Site(site.folder).own_paths)
    async with adapter.download(adapter.path_of("raw"), checksum=False) as (pieces, _):
        assert [piece async for piece in pieces] == [b"bytes"]
    with pytest.raises(SourceBroke, match="own files"):
        await adapter.download(adapter.path_of(name), checksum=False).__aenter__()


async def test_two_requests_of_the_hpss_script_share_no_draft(tmp_path, monkeypatch):
    install(tmp_path, monkeypatch, "hsi", HSI + 'echo "$local" >> "$SITE/drafts"\n')
    (scratch := tmp_path / "root/.carousel-scratch").mkdir()
    (tmp_path / "tape/raw/a").write_text("bytes")
    config = example("hpss.sh", tmp_path, ["stage", "poll", "release"])
    async with contextlib.aclosing(CommandsAdapter(config, tmp_path)) as site:
        paths = [site.path_of("/raw/a")]
        for _ in range(2):
            await settled(site, request := await site.stage(paths), paths)
        first, second = (tmp_path / "drafts").read_text().splitlines()
        assert first != second
        (scratch / first).write_text("left by a gateway that was killed")
        await site.release(request, paths)
    assert not list(scratch.iterdir())


async def test_a_mount_that_hangs_takes_no_thread_from_another(tmp_path, monkeypatch):
    async def size_of(path):
        async with mounted.reading(str(path.parent), str(path)) as (size_bytes, _):
            return size_bytes

    (tmp_path / "east").mkdir()
    os.mkfifo(hung := tmp_path / "east/a")
    (sound := tmp_path / "b").write_text("12345")
    try:
        with monkeypatch.context() as patch:
            patch.setattr(mounted, "SILENCE_S", 30)
            reads = [asyncio.create_task(size_of(hung)) for _ in range(mounted.MAX_THREADS)]
            await asyncio.sleep(0)
            assert await size_of(sound) == 5
    finally:
        with open(os.open(hung, os.O_RDWR), "rb"):
            await asyncio.gather(*reads, return_exceptions=True)


@pytest.mark.parametrize("end", ["exit 72", "sleep 600"])
async def test_a_stage_of_the_hpss_script_that_fails_or_is_killed_leaves_no_draft(
    tmp_path, monkeypatch, end
):
    install(tmp_path, monkeypatch, "hsi", HSI + f'touch "$SITE/begun"; {end}\n')
    (scratch := tmp_path / "root/.carousel-scratch").mkdir()
    (tmp_path / "tape/raw/a").write_text("bytes")
    config = example("hpss.sh", tmp_path, ["stage", "poll", "release"])
    async with contextlib.aclosing(CommandsAdapter(config, tmp_path)) as site:
        request = await site.stage(paths := [site.path_of("/raw/a")])
        await until((tmp_path / "begun").exists)
        await site.cancel(request, paths)
        await until(lambda: not list(scratch.iterdir()))


async def test_a_late_stage_of_the_hpss_script_replaces_no_newer_copy(tmp_path, monkeypatch):
    late = 'mkdir "$SITE/late" || exit 0; until [ -e "$SITE/go" ]; do sleep 0.02; done\n'
    install(tmp_path, monkeypatch, "hsi", HSI + late)
    (tmp_path / "root/.carousel-scratch").mkdir()
    (archived := tmp_path / "tape/raw/a").write_text("old")
    config = example("hpss.sh", tmp_path, ["stage", "poll", "release"])
    async with contextlib.aclosing(CommandsAdapter(config, tmp_path)) as site:
        paused = await site.stage(paths := [site.path_of("/raw/a")])
        await until((tmp_path / "late").exists)
        archived.write_text("new")
        await settled(site, await site.stage(paths), paths)
        (tmp_path / "go").touch()
        assert (await settled(site, paused, paths))[0].state == "on_disk"
    assert Path(paths[0]).read_text() == "new"


def test_the_hpss_script_writes_nothing_once_its_scratch_is_unmounted(tmp_path, monkeypatch):
    unmount = '[ -e "$SITE/gone" ] || { mv "$SITE/root" "$SITE/gone"; mkdir "$SITE/root"; }\n'
    install(tmp_path, monkeypatch, "hsi", HSI + unmount)
    (tmp_path / "root/.carousel-scratch").mkdir()
    (tmp_path / "tape/raw/a").write_text("bytes")
    env = os.environ | {"CAROUSEL_ROOT": f"{tmp_path}/root", "CAROUSEL_REQUEST": "1"}
    assert subprocess.call([EXAMPLES / "hpss.sh", "stage", tmp_path / "root/raw/a"], env=env)
    assert not list((tmp_path / "root").iterdir())


@pytest.mark.parametrize("cause", ["failure", "cancel"])
async def test_a_stage_that_is_run_again_recalls_no_released_file(tmp_path, cause):
    stage = """for path; do case $path in
        *bad) until [ -e go ]; do sleep 0.02; done; exit 1;; *) touch "$path";; esac; done"""
    async with scripted(tmp_path, stage) as site:
        first, bad, last = map(site.path_of, ["first", "bad", "last"])
        request = await site.stage([first, bad, last])
        await settled(site, request, [first])
        await site.release(request, [first])
        os.unlink(first)
        if cause == "cancel":
            await site.cancel(request, [last])
        (tmp_path / "go").touch()
        await settled(site, request, [bad])
    assert not os.path.exists(first)


async def test_a_copy_of_the_hpss_script_shows_even_if_its_stage_is_killed(tmp_path, monkeypatch):
    install(tmp_path, monkeypatch, "hsi", HSI)
    killed = f'#!/bin/sh\n{shutil.which("mv")} "$@"; case $1 in */copy) kill -9 $PPID;; esac\n'
    (tmp_path / "bin/mv").write_text(killed)
    (tmp_path / "bin/mv").chmod(0o755)
    (tmp_path / "root/.carousel-scratch").mkdir()
    (tmp_path / "tape/raw/a").write_text("bytes")
    config = example("hpss.sh", tmp_path, ["stage", "poll", "release"])
    async with contextlib.aclosing(CommandsAdapter(config, tmp_path)) as site:
        request = await site.stage(paths := [site.path_of("/raw/a")])
        for asker in (request, ""):
            assert (await settled(site, asker, paths))[0].state == "on_disk"


async def test_the_hpss_script_does_not_fetch_a_listed_file_again(tmp_path, monkeypatch):
    install(tmp_path, monkeypatch, "hsi", HSI + 'echo get >> "$SITE/gets"\n')
    (tmp_path / "root/.carousel-scratch").mkdir()
    (tmp_path / "tape/raw/a").write_text("bytes")
    config = example("hpss.sh", tmp_path, ["stage", "poll", "release"])
    async with contextlib.aclosing(CommandsAdapter(config, tmp_path)) as site:
        await settled(site, await site.stage(paths := [site.path_of("/raw/a")]), paths)
        site.online = Mock(permit=None, has=lambda _: True, record=AsyncMock(return_value=paths))
        assert (await settled(site, await site.stage(paths), paths))[0].state == "on_disk"
    assert (tmp_path / "gets").read_text() == "get\n"
