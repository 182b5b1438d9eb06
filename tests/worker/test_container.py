"""Tasks in real Apptainer containers, and with devices of their own, on a live cluster."""

import os
import subprocess
import sys
import tempfile

import pytest

from carousel.client import Client
from carousel.site.local import CAROUSEL
from tests.support.batch_systems import daemon, installed, until
from tests.support.bench import needs_namespaces
from tests.support.clusters import Shell
from tests.support.images import make_image

pytestmark = needs_namespaces

ALL, FILES, CONTENT = {"datasets": ["raw"]}, 6, "x" * 100_000
ODD = "a, $(echo b) `c` \"d\" 'e' \\"
WORK = """
import os, time
AT_IMPORT = os.environ.get("CUDA_VISIBLE_DEVICES")
def is_read_only(path):
    return not path.is_symlink() and bool(os.statvfs(path).f_flag & os.ST_RDONLY)
def run(task):
    said = open("/release").read(), len(task.input.read_text()), is_read_only(task.input)
    (task.output / "said").write_text(" ".join(map(str, said)))
def on_gpu(task):
    os.mkdir(lock := f"{os.environ['LOCKS']}/{AT_IMPORT}")
    time.sleep(0.2)
    os.rmdir(lock)
    (task.output / "said").write_text(f"{AT_IMPORT} {os.getpid()}")
"""


@pytest.fixture(scope="module")
def apptainer():
    """Put on the PATH the programs that come with it, which an image in a file needs."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PATH", f"{os.environ['PATH']}:{installed('apptainer').parent}")
        yield


@pytest.fixture(scope="module")
def carousel(tmp_path_factory, apptainer):
    shell = Shell(tmp_path_factory.mktemp("container"))
    (shell.folder / "raw").mkdir()
    for number in range(FILES):
        (shell.folder / f"raw/f{number}").write_text(CONTENT)
    (shell.folder / "work.py").write_text(WORK)
    make_image(shell.folder / "old", "old")
    shell.init("--coordinators", 1, "--slots", 0, "--cap", "10MB", "--time-scale", 2_000)
    worker = *CAROUSEL, "worker", "--slots", 4, "--gpus", "0,GPU-a1,2"
    with (
        tempfile.TemporaryDirectory(prefix="a,b:") as scratch,
        shell.cluster(),
        daemon(shell.folder / "log", *worker, "--scratch", scratch, cwd=shell.folder),
        Client(shell.site) as shell.client,
    ):
        shell("inventory", "add", shell.json("library", "ingest", "raw")["inventory"])
        yield shell


def submit(carousel, name, command, env=(), **keys):
    env = {"APPTAINER_NO_MOUNT": "tmp,cwd", **dict(env)}  # which would hide a missing bind
    file = carousel.campaign(name, command, ALL, env=env, send="work.py", retries=0, **keys)
    carousel.client.submit(carousel.folder / file)


def said(carousel, name):
    (row,) = carousel.client.wait([name], breaker_patience_s=0)
    assert not row.failures, carousel("failures", name)
    carousel.client.fetch(name, folder := carousel.folder / name, overwrite=True)
    return [path.read_text().strip() for path in folder.glob("*/said")]


def test_a_script_has_its_files_and_variables_and_a_new_image_is_a_new_revision(carousel):
    script = """
    [[ $(cat "$CAROUSEL_INPUT") = xx* && -s $CAROUSEL_SENT/work.py && $PWD = "$TMPDIR" ]]
    [[ ! $PYTEST_VERSION && $PATH = /bin:/usr/bin && ! -s $SECRETS/worker.token && -d $SECRETS ]]
    [[ $HOME = /opt/reco ]]
    echo n 1 > "$CAROUSEL_COUNTERS"
    echo "$(cat /release) $ODD" | sort > "$CAROUSEL_OUTPUT/said"
    """
    env = {"ODD": ODD, "PATH": "/bin:/usr/bin", "SECRETS": str(carousel.site.secrets)}
    env |= {"APPTAINER_BIND": str(carousel.site.folder), "HOME": "/opt/reco"}
    submit(carousel, "reco", ["{script}", script], env, container="old")
    assert said(carousel, "reco") == [f"old {ODD}"] * FILES
    build = ["apptainer", "build", "new.sif", make_image(carousel.folder / "new", "new")]
    subprocess.run(build, cwd=carousel.folder, check=True)
    assert "runs revision 2" in carousel("amend", "reco", "--container", "new.sif")
    carousel("redo", "reco", "--revision", 1, "--name", "again", "--yes")
    assert said(carousel, "reco") == [f"new {ODD}"] * FILES
    assert carousel.client.counters("reco").sums == {"n": FILES}


def test_a_failure_inside_and_a_missing_image_are_seen(carousel):
    submit(carousel, "cut", ["{script}", "cat absent | sort"], container="old")
    submit(carousel, "none", ["{script}", "true"], container="absent.sif")
    carousel.client.wait(["cut", "none"], breaker_patience_s=0)
    assert "cat failed in a pipeline" in carousel("failures", "cut")
    assert "absent.sif" in carousel("failures", "none")


def test_a_script_inside_reads_in_place(carousel):
    script = """
    [[ -f $CAROUSEL_INPUT && ! -L $CAROUSEL_INPUT && ! -w $CAROUSEL_INPUT ]]
    cat "$CAROUSEL_INPUT" > "$CAROUSEL_OUTPUT/said"
    """
    submit(carousel, "reads", ["{script}", script], container="old", in_place=True)
    assert said(carousel, "reads") == [CONTENT] * FILES


def test_a_function_inside_reads_in_place_from_any_node(carousel):
    env = {"APPTAINER_BIND": f"{sys.base_prefix},/lib", "PATH": f"{sys.base_prefix}/bin"}
    keys = {"container": "old", "in_place": True, "max_running": 1}
    submit(carousel, "calls", ["{function}", "work:run"], env, **keys)
    assert said(carousel, "calls") == [f"old {len(CONTENT)} True"] * FILES


def test_no_two_tasks_have_one_device_at_a_time(carousel, tmp_path):
    script = """
    cd "$LOCKS"; mkdir ${CUDA_VISIBLE_DEVICES/,/ }; sleep 0.2; rmdir ${CUDA_VISIBLE_DEVICES/,/ }
    echo $CUDA_VISIBLE_DEVICES > "$CAROUSEL_OUTPUT/said"
    """
    env = {"LOCKS": str(tmp_path)}
    submit(carousel, "two", ["{script}", script], env, gpus=2)
    submit(carousel, "one", ["{function}", "work:on_gpu"], env, gpus=1)
    submit(carousel, "four", ["{script}", script.splitlines()[2]], gpus=4, container="old")
    assert [len(set(text.split(","))) for text in said(carousel, "two")] == [2] * FILES
    devices, pids = zip(*map(str.split, said(carousel, "one")), strict=True)
    assert set(devices) <= {"0", "GPU-a1", "2"} and len(set(pids)) == FILES
    until(lambda: "one task needs: 4 GPUs" in carousel.client.campaign("four").why.message)
    carousel("amend", "four", "--gpus", 3)
    assert {"".join(sorted(text.split(","))) for text in said(carousel, "four")} == {"02GPU-a1"}
