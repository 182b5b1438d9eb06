"""Inputs from a real Rucio server, and outputs into it, on a live cluster."""

import subprocess
import zlib
from pathlib import Path

import pytest

from carousel.client import Client
from carousel.client.registration import Registration
from carousel.errors import BadInput
from tests.support.batch_systems import until
from tests.support.clusters import Shell
from tests.support.rucio_server import RSE, SCOPE, rucio_server

RUNS, FILES = ("run1", "run2"), 2
SCRIPT = """
echo "$(cat {input}) $RELEASE" > "{output}/a b.root"; echo noise > {output}/log
echo events_out 7 > "$CAROUSEL_COUNTERS"
"""


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    shell = Shell(folder := tmp_path_factory.mktemp("rucio"))
    with rucio_server(folder) as shell.rucio:
        shell.init("--time-scale", 5_000, "--coordinators", 1, "--slots", 2)
        with shell.cluster() as shell.local, Client(shell.site) as shell.client:
            for run in RUNS:
                (folder / run).mkdir()
                for n in range(FILES):
                    (folder / run / f"{run}.{n}").write_text(f"{run}.{n}")
                listing = shell.json("library", "ingest", run)["inventory"]
                shell.client.add_inventory(folder / listing)
            yield shell


def submit(carousel, name, inputs=None, **keys):
    there = {"url": str(carousel.folder / "results"), "path": "{output_id}/{file}"}
    campaign = {"name": name, "script": SCRIPT, "env": {"RELEASE": "old"}, "destination": there}
    carousel.client.submit(campaign | {"inputs": inputs or {"datasets": "*"}} | keys)
    return carousel.client.wait([name])[0]


def options(name):
    dataset = f"{SCOPE}:{name}.{{dataset}}"
    return name, "--rse", RSE, "--dataset", dataset, "--events", "events_out", "--files", "*.root"


def registration(carousel, name):
    dataset = f"{SCOPE}:{name}.{{dataset}}"
    return Registration(carousel.client, name, RSE, dataset, "events_out", ["*.root"])


def contents(carousel, name):
    """Return the text of each file that Rucio lists, once its checksum has been checked."""
    found = []
    for run in RUNS:
        for file in carousel.rucio.list_replicas([{"scope": SCOPE, "name": f"{name}.{run}"}]):
            (url,) = file["pfns"]
            data = Path(url[url.index(str(carousel.folder)) :]).read_bytes()
            assert (file["bytes"], file["adler32"]) == (len(data), f"{zlib.adler32(data):08x}")
            assert data.decode().startswith(run)
            found.append(data.decode().strip())
    return sorted(found)


def redo(carousel, name, task):
    carousel("amend", name, "--env", "RELEASE=new")
    carousel("redo", name, "--task", task, "--name", f"{name}-{task}", "--yes")
    carousel.client.wait([name])


OLD = ["run1.0 old", "run1.1 old", "run2.0 old", "run2.1 old"]


def test_rucio_lists_exactly_the_outputs_that_stand(carousel):
    rucio = carousel.rucio
    submit(carousel, "reco")
    assert "4 added" in carousel("register", *options("reco"))
    assert contents(carousel, "reco") == OLD
    dataset = rucio.get_metadata(SCOPE, "reco.run1")
    assert (dataset["is_open"], dataset["events"], dataset["length"]) == (False, 14, 2)
    old = min(it["name"] for it in rucio.list_files(SCOPE, "reco.run1"))
    (parent,) = rucio.get_metadata(SCOPE, old, "JSON")["parents"]
    assert "/run1." in parent
    assert "0 added, 0 detached" in carousel("register", *options("reco"))
    redo(carousel, "reco", 0)
    assert "1 added, 1 detached" in carousel("register", *options("reco"), "--once")
    redo(carousel, "reco", 1)
    redo(carousel, "reco-1", 1)  # Rucio never hears of the output that this supersedes
    carousel("collect", "reco", "--yes")
    assert "1 added, 1 detached, 2 removed" in carousel("register", *options("reco"))
    assert contents(carousel, "reco") == ["run1.0 new", "run1.1 new", *OLD[2:]]
    assert not rucio.get_metadata(SCOPE, "reco.run1")["is_open"]
    assert not any(it["pfns"] for it in rucio.list_replicas([{"scope": SCOPE, "name": old}]))
    assert "0 added, 0 detached, 0 removed" in carousel("register", *options("reco"))


def test_it_names_the_files_that_rucio_keeps_at_an_earlier_destination(carousel):
    submit(carousel, "moves")
    running = registration(carousel, "moves")
    assert (running.once().added, running.done.at_old_paths) == (4, {})
    assert "old paths" not in carousel("register", *options("moves"))
    carousel("amend", "moves", "--destination", carousel.folder / "second")
    carousel.client.wait(["moves"])
    assert running.once().at_old_paths == {f"{SCOPE}:moves.{run}": FILES for run in RUNS}
    assert "4 files at their old paths" in carousel("register", *options("moves"), status=1)
    assert contents(carousel, "moves") == OLD
    first = next(carousel.rucio.list_files(SCOPE, "moves.run1"))["name"]
    carousel("redo", "moves", "--revision", 1, "--name", "moves-2", "--yes")
    carousel.client.wait(["moves"])
    carousel("collect", "moves", "--yes")
    assert "4 detached, 0 removed" in carousel("register", *options("moves"))
    assert next(carousel.rucio.list_replicas([{"scope": SCOPE, "name": first}]))["pfns"]


@pytest.mark.parametrize("routes", [1, 2])
def test_a_replica_that_rucio_has_deleted_is_not_entered_again(carousel, monkeypatch, routes):
    from rucio.client import Client as Rucio

    name, places = f"reaped{routes}", [carousel.folder / f"route{n}" for n in range(routes)]
    there = {"url": str(carousel.folder / "results"), "path": "{output_id}/{file}"}
    there["routes"] = [{"files": "*.root", "url": str(it)} for it in places]
    submit(carousel, name, destination=there)
    words = "register", *options(name), "--under", places[0].as_uri()
    assert "4 added" in carousel(*words)
    monkeypatch.setattr(Rucio, "list_replicas", lambda *_, **__: [])  # only a daemon may delete
    monkeypatch.setattr(Rucio, "add_replicas", lambda *_, **__: pytest.fail("it is entered again"))
    again = registration(carousel, name)
    again.under = places[0].as_uri()
    assert (sum(again.once().gone.values()), again.done.ending) == (4, "complete")


def test_a_lost_file_keeps_no_other_out_and_its_dataset_open(carousel, monkeypatch):
    from rucio.client import Client as Rucio

    submit(carousel, "loses")
    carousel("register", *options("loses"))
    lost, real = (
        min(it["name"] for it in carousel.rucio.list_files(SCOPE, "loses.run1")),
        Rucio.get_metadata_bulk,
    )
    carousel.rucio.set_status(SCOPE, "loses.run1", open=True)
    carousel.rucio.detach_dids(SCOPE, "loses.run1", [{"scope": SCOPE, "name": lost}])

    def as_the_daemon_leaves_it(rucio, dids):
        return [
            it | {"availability": "LOST"} if it["name"] == lost else it for it in real(rucio, dids)
        ]

    monkeypatch.setattr(Rucio, "get_metadata_bulk", as_the_daemon_leaves_it)
    redo(carousel, "loses", 3)
    done = registration(carousel, "loses").once()
    assert (done.added, done.gone, done.ending) == (1, {f"{SCOPE}:loses.run1": 1}, "incomplete")
    assert carousel.rucio.get_metadata(SCOPE, "loses.run1")["is_open"]


def test_only_the_route_that_under_names_is_registered(carousel):
    disk, tape = (carousel.folder / f"routed-{it}" for it in ("disk", "tape"))
    there = {"url": str(carousel.folder / "results"), "path": "{output_id}/{file}"}
    there["routes"] = [{"files": "*.root", "url": str(it)} for it in (disk, tape)]
    submit(carousel, "routed", destination=there)
    assert "4 added" in carousel("register", *options("routed"), "--under", disk.as_uri())
    assert contents(carousel, "routed") == OLD
    datasets = [{"scope": SCOPE, "name": f"routed.{run}"} for run in RUNS]
    urls = [url for file in carousel.rucio.list_replicas(datasets) for url in file["pfns"]]
    assert [str(disk) in url for url in urls] == [True] * len(OLD)


def test_a_run_that_dies_after_any_change_is_mended_by_the_next(carousel, monkeypatch):
    from rucio.client import Client as Rucio

    class Killed(BaseException):
        pass

    def dying(call):
        def then_die(*arguments, **named):
            call(*arguments, **named)
            raise Killed(call.__name__)

        return then_die

    def register():
        deaths = []
        while True:
            try:
                registration(carousel, "dies").once()
                return deaths
            except Killed as death:
                deaths.append(str(death))
                assert len(deaths) < 20, deaths

    changes = ["add_dataset", "attach_dids_to_dids", "set_status", "detach_dids"]
    for name in [*changes, "update_replicas_states"]:
        monkeypatch.setattr(Rucio, name, dying(getattr(Rucio, name)))
    add, added = Rucio.add_replicas, set()

    def add_and_die_once(rucio, rse, files, **named):
        add(rucio, rse, files, **named)
        if files[0]["name"] not in added:
            added.add(files[0]["name"])
            raise Killed("add_replicas")

    monkeypatch.setattr(Rucio, "add_replicas", add_and_die_once)
    submit(carousel, "dies")
    deaths = register()
    redo(carousel, "dies", 3)
    carousel("collect", "dies", "--yes")
    assert {*deaths, *register()} == {*changes, "add_replicas", "update_replicas_states"}
    assert contents(carousel, "dies") == [*OLD[:3], "run2.1 new"]
    assert not carousel.rucio.get_metadata(SCOPE, "dies.run2")["is_open"]


def test_two_runs_follow_a_production_from_its_trial_to_its_end(carousel):
    there = {"url": "results", "path": "{output_id}/{file}"}
    keys = {"env": {"RELEASE": "old"}, "destination": there}
    file = carousel.campaign("both", ["{script}", SCRIPT], {"datasets": "*"}, **keys)
    carousel("submit", file, "--first", 1)
    words = [*carousel.command, "register", *options("both"), "--every", "0.2s"]
    logs = [carousel.folder / f"register{n}.log" for n in range(2)]
    with logs[0].open("w") as one, logs[1].open("w") as two:
        runs = [subprocess.Popen(words, cwd=carousel.folder, stderr=it) for it in (one, two)]
        try:
            until(lambda: all("0 files" in it.read_text() for it in logs))
            carousel("approve", "both", "--reason", "seen")
            assert [it.wait(120) for it in runs] == [0, 0]
        finally:
            for it in runs:
                it.kill()
    assert contents(carousel, "both") == OLD


def test_a_campaign_with_tasks_given_up_leaves_its_datasets_open(carousel):
    submit(carousel, "part", script=f"[ {{task}} != 0 ]\n{SCRIPT}", retries=0)
    carousel("abandon", "part", "--yes")
    assert "left open" in carousel("register", *options("part"), status=7)
    assert contents(carousel, "part") == OLD[1:]
    assert carousel.rucio.get_metadata(SCOPE, "part.run1")["is_open"]


@pytest.mark.parametrize(
    ("wrong", "cause"),
    [
        ({"rse": "NOWHERE"}, "RSE does not exist"),
        ({"dataset": "nameless"}, "SCOPE:NAME"),
        ({"dataset": "unknown:x"}, "Scope"),
        ({"dataset": "helix:{task}"}, "no placeholder"),
        ({"events": "lumis"}, "no counter lumis"),
        ({"files": ["*.h5"]}, "no delivered file"),
        ({"dataset": "helix:{dataset}"}, "not of one dataset"),
    ],
)
def test_a_wrong_option_is_explained(carousel, wrong, cause):
    script = 'cat {inputs} > {output}/all; echo events 1 > "$CAROUSEL_COUNTERS"'
    submit(carousel, "mixed", {"files": "*", "files_per_task": 4}, script=script)
    with pytest.raises(BadInput, match=cause):
        given = {"rse": RSE, "dataset": "helix:mixed"} | wrong
        Registration(carousel.client, "mixed", **given).once()


def test_a_container_is_resolved_at_submission(carousel):
    rucio, names = carousel.rucio, ["run1.0", "run2.1"]
    rucio.add_container(SCOPE, "raw")
    for dataset, its in (("raw.a", names), ("raw.b", names[:1])):
        files = [
            {"scope": SCOPE, "name": it, "bytes": len(it), "pfn": (carousel.folder / it).as_uri()}
            | {"adler32": f"{zlib.adler32(it.encode()):08x}"}
            for it in its
        ]
        rucio.add_dataset(SCOPE, dataset)
        rucio.attach_dids(SCOPE, dataset, files, RSE)
        rucio.attach_dids(SCOPE, "raw", [{"scope": SCOPE, "name": dataset}])
    for _ in range(2):
        assert submit(carousel, "chosen", {"rucio_did": "helix:raw"}).committed == 2
    inputs = carousel.client.manifest("chosen")["inputs"].to_pylist()
    assert [Path(it).name for (it,) in inputs] == names
    rucio.add_dataset(SCOPE, "empty")
    for did, cause in [("helix:empty", "no file in"), ("helix:typo", "not found"), ("x", "SCOPE")]:
        with pytest.raises(BadInput, match=cause):
            submit(carousel, "refused", {"rucio_did": did})


def test_a_dataset_that_a_redo_leaves_with_no_task_loses_its_files(carousel):
    script = 'echo x > {output}/log; if grep -q "$CUT" {input}; then cp {input} {output}/a.sel; fi'
    submit(carousel, "cut", script=script, env={"CUT": "run"})
    inputs = {"outputs_of": "cut", "files": ["*.sel"], "group_by": "dataset"}
    submit(carousel, "kept", inputs, script="cat {inputs} > {output}/all")
    words = "register", "kept", "--rse", RSE, "--dataset", f"{SCOPE}:kept.{{dataset}}"
    assert "2 added" in carousel(*words)
    carousel("amend", "kept", "--optional-files", "*.sel")
    carousel("amend", "cut", "--env", "CUT=run2")
    carousel("redo", "cut", "--revision", 1, "--name", "tighter", "--yes")
    carousel.client.wait(["cut", "kept"])
    assert "1 added, 2 detached" in carousel(*words)
    assert not list(carousel.rucio.list_files(SCOPE, "kept.run1"))


def test_no_dataset_is_closed_while_a_task_has_no_delivered_output(carousel):
    carousel.client.submit({"name": "late", "script": SCRIPT, "inputs": {"datasets": "*"}})
    carousel.client.wait(["late"])
    carousel("outputs", "late", "--delete", "--yes")
    carousel("amend", "late", "--destination", carousel.folder / "results", "--yes")
    redo(carousel, "late", 0)
    done = registration(carousel, "late").once()
    assert carousel.client.campaign("late").ending == "complete"
    assert (done.added, done.lacking, done.ending) == (1, 3, "incomplete")
    assert carousel.rucio.get_metadata(SCOPE, "late.run1")["is_open"]


def test_a_redo_during_a_pass_leaves_the_dataset_open(carousel, monkeypatch):
    submit(carousel, "raced")
    running, real = registration(carousel, "raced"), Registration._pass

    def after_a_redo(job, rucio):
        monkeypatch.undo()
        carousel("amend", "raced", "--script", "sleep 1000; : {input}")
        carousel("redo", "raced", "--task", 0, "--name", "raced-0", "--yes")
        real(job, rucio)

    monkeypatch.setattr(Registration, "_pass", after_a_redo)
    done = running.once()
    carousel("cancel", "raced-0", "--yes")
    assert (done.added, done.ending) == (3, None)
    assert carousel.rucio.get_metadata(SCOPE, "raced.run1")["is_open"]
