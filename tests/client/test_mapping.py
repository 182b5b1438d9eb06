"""Campaigns from dicts and from functions, on a live cluster."""

import contextlib
import datetime as dt
import enum
import functools
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

from carousel.client import Client, mapped_task, mapping
from carousel.errors import BadInput, Incomplete
from tests.support.clusters import Shell, write_files
from tests.support.sites import PATIENCE_S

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


def test_no_task_finds_what_an_earlier_one_has_put_on_a_class(client):
    class Tally:
        pass

    def add(path):
        Tally.files = getattr(Tally, "files", 0) + 1
        return Tally.files

    assert client.map(add, datasets="raw").results() == [1] * FILES


def test_results_leave_the_callers_classes_alone_and_bring_their_own(client):
    class Side(enum.Enum):
        LEFT = 1

        def cut(self):
            return cut

    class Hits:
        def cut(self):
            return cut

    def make(path):
        class Own(Hits):
            side = Side.LEFT

        return Hits().cut(), Side.LEFT.cut(), Own()

    for cut in (50, 200):
        ((*cuts, own),) = client.map(make, files="*000.dat").results()
        assert cuts == [cut, cut] and isinstance(own, Hits) and own.side is Side.LEFT


def test_a_helper_with_a_cache_is_sent(client):
    @functools.cache
    def factorial(n):
        return n * factorial(n - 1) if n else getattr(factorial, "scale", 1)

    factorial.scale = 2
    assert client.map(lambda _: factorial(5), files="*000.dat", retries=0).results() == [240]


def test_results_are_in_the_order_of_a_list_of_files(client):
    names = [name for name, _ in client.map(str, datasets="raw").items()]
    files = [names[n] for n in (5, 0, 9, 2)]
    assert client.map(lambda path: path.name, files=files).results() == [
        Path(x).name for x in files
    ]
    for kind in (list, np.array, iter):
        with pytest.raises(BadInput, match="2 times"):
            client.map(str, files=kind(files * 2))
    with pytest.raises(BadInput, match="which is `shared`"):
        client.map(str, files=files, shared=files[:1])
    assert len(client.map(str, files=iter(files)).results()) == len(files)


def test_partial_results_leave_out_none_that_exists(client, monkeypatch):
    def fetch_all_but_one(name, folder, path):
        fetched = Client.fetch(client, name, folder, path)
        next(Path(folder).glob("*.pickle")).unlink()
        fetched.failed, fetched.problems = 1, ["No space left on device"]
        return fetched

    job = client.map(str, datasets="raw")
    monkeypatch.setattr(client, "fetch", fetch_all_but_one)
    with pytest.raises(Incomplete, match="lacks 1 result: No space"):
        job.results(partial=True)


def test_a_map_waits_for_a_probe_that_is_running(client, monkeypatch, tmp_path):
    def number(path, n):
        if n != "39":
            raise ValueError("truncated file")
        while not (tmp_path / "go").exists():
            time.sleep(0.05)
        return n

    def wait(*args, **kwargs):
        """The one sound task ends only once a wait has given up on it."""
        rows = Client.wait(client, *args, **kwargs)
        if len(waits) > 1:
            (tmp_path / "go").touch()
        waits.append(rows[0].why.limit)
        return rows

    ((name, _),), waits = client.map(str, files="*000.dat").items(), []
    Path("run.csv").write_text(
        "task,file,n\n" + "".join(f"{n},{name},{n}\n" for n in range(25, 40))
    )
    monkeypatch.setattr(mapping, "PATIENCE_S", 0.2)
    monkeypatch.setattr(client, "wait", wait)
    job = client.map(number, tasks="run.csv", columns=["n"], retries=0)
    assert job.results(partial=True) == ["39"] and waits[:2] == ["breaker"] * 2
    job.cancel()


def test_a_forked_process_submits_though_its_parent_has(client):
    def submit():
        with Client("ann") as own:
            job = own.map(lambda _: 7, files="*000.dat")
            assert job.results() == [7]
            own.save_manifest(job.name, "forked.csv")
            with pytest.raises(BadInput, match="'absent' is not in the inventory"):
                own.map(str, datasets="absent")

    client.map(str, files="*000.dat").results()
    (child := multiprocessing.get_context("fork").Process(target=submit)).start()
    child.join(PATIENCE_S)
    child.kill()
    assert child.exitcode == 0 and "f000.dat" in Path("forked.csv").read_text()


def test_a_process_submits_that_was_forked_after_polars_and_before_the_clients_import(client):
    program = """if True:
        import os, signal, sys, polars
        polars.select(n=polars.int_range(1_000_000)).sort("n", descending=True)
        if os.fork():
            sys.exit(bool(os.wait()[1]))
        signal.alarm(120)
        from carousel.client import Client
        with Client("ann") as client:
            assert client.map(lambda _: 7, files="*000.dat").results() == [7]
    """
    subprocess.run([sys.executable, "-c", program], check=True)


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_a_function_gives_the_callers_other_functions_to_a_pool(client, start):
    @dataclass
    class Hit:
        size: int

    def begin(factor):
        settings["factor"] = factor

    def scale(hit):
        return Hit(hit.size * settings["factor"])

    def in_parallel(_):
        with multiprocessing.get_context(start).Pool(2, begin, [10]) as pool:
            return pool.map(scale, [Hit(1), Hit(2)])

    settings = {"factor": 1}
    job = client.map(in_parallel, files=["*000.dat", "*001.dat", "*002.dat"], retries=0)
    assert job.results() == [[Hit(10), Hit(20)]] * 3


NOTEBOOK = """
import dataclasses, multiprocessing, sys
from carousel.client import Client

@dataclasses.dataclass(frozen=True)
class Channel:
    number: int
    def is_dead(self):
        return self in DEAD or self.number > globals().get("LAST", 0)

def count_good(_):
    try:
        return len(globals().get("GOOD", []))
    except Exception:
        return 0

def in_pool(work):
    with multiprocessing.get_context(START).Pool(1) as pool:
        return pool.map(work, [Channel(1), Channel(2)])

DEAD, LAST, GOOD, START = {Channel(1)}, 5, [1], sys.argv[1]
with Client("ann") as client:
    for work in Channel.is_dead, count_good:
        job = client.map(lambda _: in_pool(work), files="*000.dat", retries=0)
        print(job.results(progress=False))
"""


@pytest.mark.parametrize("start", ["fork", "spawn", "forkserver"])
def test_a_scripts_pool_has_whole_objects_and_cannot_hide_an_unsent_global(client, start, tmp_path):
    (script := tmp_path / "script.py").write_text(NOTEBOOK)
    ran = subprocess.run([sys.executable, script, start], capture_output=True, text=True)
    assert ran.stdout == "[[True, False]]\n" and "the global `GOOD` was not sent" in ran.stderr


def test_a_changed_module_fails_the_map_until_the_function_sets_it(client, monkeypatch, tmp_path):
    (source := tmp_path / "thresholds.py").write_text("LEAST = 10")
    monkeypatch.syspath_prepend(tmp_path)
    import thresholds

    def least(_):
        thresholds.LEAST = 3
        return thresholds.LEAST

    least(None)
    job = client.map(lambda _: thresholds.LEAST, files="*000.dat", send=[source])
    with pytest.raises(Incomplete, match=r"ignore_changes=\['thresholds.LEAST'\]"):
        job.results(progress=False)
    assert client.map(least, files="*000.dat", send=[source]).results(progress=False) == [3]


def test_a_sent_module_keeps_its_cache_and_its_log(client, monkeypatch, tmp_path):
    source = tmp_path / "logged.py"
    source.write_text(
        "CACHE = {}\ndef size(_): return CACHE.setdefault(1, 2)\n"
        f"if __file__ == {str(source)!r}: open(__file__ + '.log', 'w').close()"
    )
    monkeypatch.syspath_prepend(tmp_path)
    import logged

    logged.size(None)
    (log := tmp_path / "logged.py.log").write_text("kept")
    assert client.map(logged.size, files="*000.dat", send=source).results(progress=False) == [2]
    assert log.read_text() == "kept"


def test_all_tasks_go_through_a_set_of_texts_in_one_order(client):
    jobs = [client.map(lambda _: [*set("abcdefghij")], datasets=["raw"]) for _ in range(2)]
    assert len({tuple(it) for job in jobs for it in job.results(progress=False)}) == 1


def test_a_map_says_why_its_tasks_could_not_share_a_process(client, caplog):
    def leaves_a_thread(path):
        threading.Thread(target=time.sleep, args=[600], name="watcher-1", daemon=True).start()
        return 7

    assert client.map(lambda path: 7, datasets="raw").results() == [7] * FILES
    assert not caplog.text
    assert client.map(leaves_a_thread, datasets="raw").results() == [7] * FILES
    assert "after 12 of 12 tasks, since a call left the thread watcher." in caplog.text
