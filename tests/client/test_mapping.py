"""Campaigns from dicts and from functions, on a live cluster."""

import contextlib
import datetime as dt
import multiprocessing
import os
import signal
import threading
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

from carousel.client import Client, mapped_task
from carousel.errors import BadInput, Incomplete
from tests.support.clusters import Shell, write_files

FILES = 12


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("map"))
    shell.contents = write_files(shell.folder / "raw", FILES, 100)
    shell.init("--coordinators", 1, "--slots", 2, "--cap", "1MB", "--time-scale", 2_000)
    with shell.cluster():
        shell("inventory", "add", shell.json("library", "ingest", "raw")["inventory"])
        with Client(shell.site) as operator:
            operator.issue_token("ann", "owner", shell.folder / "ann")
        yield shell


@pytest.fixture
def client(carousel, monkeypatch):
    monkeypatch.chdir(carousel.folder)
    with Client("ann") as client:
        yield client


def test_a_dict_takes_pythons_own_types_and_its_errors_name_the_key(client):
    Path("cuts").write_text("5")
    campaign = {"name": "d", "script": "cp {sent}/cuts {output}", "send": (Path("cuts"),)}
    campaign |= {"time_limit": dt.timedelta(minutes=2), "retries": np.int64(2), "memory": None}
    campaign |= {"inputs": {"datasets": {"raw"}}, "destination": {"url": Path("out")}}
    for _ in range(2):
        client.wait([client.submit(campaign).name])
    assert [path.read_text() for path in Path().glob("out/d/*/cuts")] == ["5"] * FILES
    assert client.detail("d").spec.time_limit_s == 120
    for wrong, message in (
        ({"retires": 1}, r"campaign\['retires'\]: unknown key .* 'retries'"),
        ({"inputs": {"datasets": ["raw", "absent"]}}, r"\['datasets'\], \w+ 2: 'absent'"),
        ({"script": print}, "cannot hold a builtin_function"),
    ):
        with pytest.raises(BadInput, match=message):
            client.submit(campaign | {"name": "wrong"} | wrong)


def test_a_closure_runs_on_each_file_and_a_redo_or_a_later_session_gives_the_same(
    carousel, client, capsys
):
    @dataclass
    class Size:
        scaled: int

    factor = np.array([3])
    job = client.map(lambda path: Size(path.stat().st_size * factor[0]), datasets="raw")
    expected = {name: Size(3 * len(data)) for name, data in carousel.contents.items()}
    assert {Path(name).name: size for name, size in job.items()} == expected
    assert f"{FILES}/{FILES}" in capsys.readouterr().err
    results = job.results()
    carousel("redo", job.name, "--task", "3", "--name", "again", "--yes")
    assert list(client.mapped(job.name)) == results
    client.delete_outputs(job.name)
    with pytest.raises(Incomplete, match=f"lacks {FILES} results"):
        job.results()


def test_each_task_has_the_globals_as_they_were_at_submission(client):
    histogram = []
    job = client.map(lambda path: histogram.append(1) or histogram, datasets="raw")
    assert job.results() == [[1]] * FILES
    with pytest.raises(BadInput, match="must stay on the nodes"):
        client.map(str, datasets="raw", destination={"url": "out", "drop": True})


def test_a_function_gets_all_its_inputs_and_columns_and_may_import_a_sent_module(client):
    def describe(first, second, cut):
        import mine

        return first.name, second.name, mine.DOUBLE * int(cut)

    names = sorted(name for name, _ in client.map(str, files="*00[01].dat").items())
    Path("mine.py").write_text("DOUBLE = 2")
    Path("tasks.csv").write_text("task,file,cut\n" + "".join(f"a,{name},4\n" for name in names))
    job = client.map(describe, tasks="tasks.csv", columns=["cut"], send="mine.py")
    assert job.results() == [("f000.dat", "f001.dat", 8)]


def test_failures_raise_with_their_traceback_and_a_hopeless_map_frees_its_files(client):
    job = client.map(lambda path: 1 / (path.stem != "f003"), datasets="raw", retries=0)
    with pytest.raises(Incomplete, match=r"(?s)11 of 12 tasks.*ZeroDivisionError"):
        job.results()
    assert job.results(partial=True) == [1] * (FILES - 1)
    job = client.map(lambda path: path.typo, datasets="raw")
    with pytest.raises(Incomplete, match=r"(?s)has been cancelled.*no attribute 'typo'"):
        job.results()
    assert client.campaign(job.name).state == "cancelled"
    with pytest.raises(BadInput, match="cannot be sent"):
        client.map(lambda _, lock=threading.Lock(): 0, datasets="raw")  # noqa: B008


def test_another_version_of_python_is_named_and_never_runs_the_function(client, monkeypatch):
    monkeypatch.setattr(mapped_task, "PYTHON", "3.4")
    with pytest.raises(Incomplete, match=r"comes from Python 3\.4"):
        client.map(str, files="*000.dat", retries=0).results()


@pytest.mark.xfail(strict=True, raises=Incomplete, reason="pickle finds a function by its name")
def test_a_helper_of_the_caller_can_be_given_to_a_pool(client, monkeypatch):
    def square(number):
        return number**2

    square.__module__, square.__qualname__ = "__main__", "square"  # as in a notebook
    monkeypatch.setattr("__main__.square", square, raising=False)

    def squares(path):
        with multiprocessing.get_context("fork").Pool(1) as pool:
            return pool.map(square, [3])

    assert client.map(squares, datasets="raw", retries=0).results() == [[9]] * FILES


def test_cpu_time_counts_a_child_that_nobody_waits_for(client):
    def burn(*paths):
        if not (parent := os.fork()):
            signal.signal(signal.SIGCHLD, signal.SIG_IGN)
            if os.fork():
                with contextlib.suppress(ChildProcessError):
                    os.wait()
            else:
                while time.process_time() < 2:
                    pass
            os._exit(0)
        os.waitpid(parent, 0)

    job = client.map(burn, datasets="raw", files_per_task=FILES)
    job.results()
    assert min(client.manifest(job.name)["cpu_seconds"].to_pylist()) >= 2
