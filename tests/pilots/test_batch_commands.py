"""What the batch system's commands are told, and what is made of their answers."""

import subprocess

import pytest

from carousel.errors import BadInput, Unavailable
from carousel.pilots.batch import HTCondor, Pilot, Recipe, Slurm


@pytest.fixture
def recipe(tmp_path):
    """Each command notes its words and its environment, and prints the answer."""
    for name in ("sbatch", "squeue", "scancel", "condor_q"):
        (tmp_path / name).write_text('#!/bin/sh\n{ echo "$@"; env; } > "$0.told"; cat answer\n')
        (tmp_path / name).chmod(0o755)

    def make(*options, answer="", script=""):
        (tmp_path / "answer").write_text(answer)
        (path := tmp_path / "script").write_text(script)
        return Recipe("ours", path, tmp_path / "carousel", tmp_path, "grid", tmp_path, [], options)

    return make


def test_a_pilot_does_not_inherit_the_memory_of_the_job_that_submits_it(recipe, monkeypatch):
    monkeypatch.setenv("SLURM_MEM_PER_NODE", "600")
    assert Slurm(made := recipe(answer="7")).submit(1) == ["7_1"]
    assert "SLURM_MEM" not in (made.logs / "sbatch.told").read_text()


@pytest.mark.parametrize(
    ("options", "script"),
    [
        (["-M", "gpu"], ""),
        (["-Mgpu"], "#SBATCH -M other"),
        (["--clusters=gpu"], ""),
        ([], "#SBATCH --nodes=1 --clusters gpu\n##SBATCH -M other"),
    ],
)
def test_pilots_are_listed_and_withdrawn_where_they_are_submitted(recipe, options, script):
    slurm = Slurm(made := recipe(*options, script=script))
    slurm.pilots()
    slurm.withdraw(["7_1"])
    for name in ("squeue", "scancel"):
        assert "--clusters=gpu" in (made.logs / f"{name}.told").read_text().splitlines()[0]


def test_a_script_finds_the_command_with_no_inherited_environment(recipe, tmp_path):
    made = recipe(answer="7", script="#!/bin/sh\n# a note\n\n#SBATCH -N1\ncarousel\n")
    made.carousel.write_text("#!/bin/sh\necho found")
    made.carousel.chmod(0o755)
    Slurm(made).submit(1)
    submitted = tmp_path / "submitted.sbatch"
    assert subprocess.check_output(["/bin/sh", submitted], env={}) == b"found\n"
    assert submitted.read_text().splitlines()[3] == "#SBATCH -N1"  # sbatch stops at a command


@pytest.mark.parametrize(
    ("kind", "line", "state", "reason"),
    [
        (Slurm, "7_1 RUNNING 8 None", "running", "None"),
        (Slurm, "7_1 SUSPENDED 8 None", "stalled", "SUSPENDED"),
        (Slurm, "7_1 COMPLETING 8 None", "changing", "COMPLETING"),
        (Slurm, "7_1 OF_A_LATER_RELEASE 8 None", "stalled", "OF_A_LATER_RELEASE"),
        (Slurm, "7_1 PENDING 8 launch failed requeued held", "broken", "launch failed"),
        (HTCondor, "7.1 7 8 undefined undefined", "stalled", "suspended"),
        (HTCondor, "7.1 5 8 16 Spooling input data files", "queued", "Spooling"),
        (HTCondor, "7.1 5 8 13 Transfer failed", "broken", "Transfer failed"),
    ],
)
def test_only_a_job_that_runs_is_called_running(recipe, kind, line, state, reason):
    (pilot,) = kind(recipe(answer=line)).pilots()
    assert pilot.state == state and pilot.reason.startswith(reason)


@pytest.mark.parametrize("names", ["all", "cpu,gpu"])
def test_several_slurm_clusters_are_refused(recipe, names):
    with pytest.raises(BadInput, match="name only one"):
        Slurm(recipe("-M", names)).pilots()


@pytest.mark.parametrize(
    ("kind", "line", "pilot"),
    [
        (Slurm, "7_1 PENDING 8 Nodes are down", Pilot("7_1", "queued", 8, "Nodes are down")),
        (HTCondor, "7.1 2 8 undefined undefined", Pilot("7.1", "running", 8)),
    ],
)
def test_a_line_that_is_no_job_is_skipped_and_a_job_that_is_cut_off_is_not(
    recipe, kind, line, pilot
):
    assert kind(recipe(answer=f"CLUSTER: gpu\n\n{line}\n1 job in all\n")).pilots() == [pilot]
    with pytest.raises(Unavailable, match="cannot be read"):
        kind(recipe(answer=line[:5])).pilots()
