"""Real commands, through the real supervisor."""

import asyncio
import gzip
import hashlib
import json
import os
import shutil
import signal
import sys
from unittest.mock import AsyncMock

import pytest

from carousel.errors import BadInput
from carousel.protocol.shell import FUNCTION, SCRIPT
from carousel.protocol.worker import Resources
from carousel.worker import processes, spares
from carousel.worker.command import payload_environment
from tests.support.bench import Bench
from tests.support.payloads import alive
from tests.support.sites import until

# A child that leaves its parent, its group and its session, and ignores TERM.
DAEMON = '(setsid sh -c \'trap "" TERM; echo $$ > "$0.new"; mv "$0.new" "$0"; exec sleep 600\''
DAEMON += ' "$PIDS" &); until [ -e "$PIDS" ]; do sleep 0.01; done; '


async def test_a_filter_writes_its_output_with_no_shell(bench):
    files = await bench.run("gzip", "-c", "{input}", ">", "z/{input_name}.gz")
    assert gzip.decompress(files["z/a.dat.gz"]) == b"data"


async def test_inputs_with_one_name_stay_apart_and_in_order(bench):
    inputs = [bench.storage.stage(b"%d," % n, f"/run{n}/a") for n in range(40)]
    files = await bench.run("cat", "{inputs}", ">", "all", inputs=inputs)
    assert files == {"all": b"".join(b"%d," % n for n in range(40))}


async def test_inputs_of_one_folder_in_the_archive_lie_side_by_side(bench):
    names = "/a/x.db", "/b/y", "/a/x.db-wal", "/a/" + "1" * 300, "/a/" + "2" * 300
    inputs = [bench.storage.stage(b"%d" % n, name) for n, name in enumerate(names)]
    files = await bench.run(SCRIPT, "ls $(dirname {input}); cat {inputs}", ">", "x", inputs=inputs)
    assert files["x"].split() == [b"input", b"x.db", b"x.db-wal", b"01234"]


async def test_the_command_starts_in_an_empty_folder_and_is_told_its_task(bench):
    program = "import json, os; print(json.dumps([os.listdir(), dict(os.environ)]))"
    files = await bench.run(sys.executable, "-c", program, ">", "x", name="a/b", env={"K": "v"})
    listing, environment = json.loads(files["x"])
    assert (listing, environment["CAROUSEL_TASK"], environment["K"]) == ([], "a/b", "v")


async def test_a_name_does_not_run_in_a_script(bench):
    name = "a b; echo $(echo ran) 'x'"
    inputs = [bench.storage.stage(b"data", f"/raw/{name}")]
    script = "cat {input} > {output}/{task}"
    files = await bench.run("sh", "-c", script, inputs=inputs, name=name)
    assert list(files.values()) == [b"data"]


def test_the_token_is_not_in_the_environment():
    given = {"PATH": "/bin", "CAROUSEL_CLUSTER": "/c", "AUTH": "Bearer s3cret"}
    assert payload_environment(given, "s3cret") == {"PATH": "/bin"}


@pytest.mark.parametrize(
    ("script", "cause"),
    [
        ("exit 3", "exit 3"),
        ("kill -SEGV $$", "signal 11"),
        ("true", "required output missing"),
        (": > {output}/x", "required output empty"),
        ("ln -s {input} {output}/x", "output is not a regular file"),
        ("mkfifo {output}/x", "output is not a regular file"),
        ("rmdir {output}; ln -s / {output}", "output is not a regular file"),
        ("rmdir {output}", "output cannot be read"),
        ("echo > {output}/$(printf '\\377')", "output name is not UTF-8"),
    ],
)
async def test_failures_have_a_cause_and_a_log(bench, script, cause):
    why = await bench.fail("sh", "-c", f"echo oops >&2; {script}", required_outputs=["x"])
    assert why.outcome == "failed"
    assert why.cause.startswith(cause)
    assert "oops" in why.log_tail
    assert not bench.storage.outputs


async def test_a_missing_program(bench):
    why = await bench.fail("no-such-program")
    assert (why.outcome, why.cause) == ("failed", "cannot start: ENOENT")
    assert "no-such-program" in why.log_tail


async def test_a_missing_standard_input_is_the_tasks_failure_however_soon_it_shows(bench):
    for _ in range(30):
        why = await bench.fail("cat", "<", "absent", ">", "x")
        assert (why.outcome, why.cause) == ("failed", "cannot start: ENOENT")


async def test_only_the_end_of_a_long_log_is_kept(bench):
    why = await bench.fail("sh", "-c", "seq 300000; exit 1")
    assert why.log_tail.endswith("299999\n300000\n")
    assert len(why.log_tail) == 4096


async def test_a_missing_input_is_not_the_tasks_fault(bench):
    inputs = [bench.storage.stage(b"x") for _ in range(30)]
    del bench.storage.copies[inputs[20].copy]
    assert (await bench.fail("true", inputs=inputs)).outcome == "input"


async def test_a_command_that_leaves_a_daemon_fails_and_the_daemon_dies(bench):
    why = await bench.fail("sh", "-c", DAEMON + "echo done", ">", "x", time_limit_s=3)
    assert (why.outcome, why.cause) == ("failed", "processes left running")
    assert "sleep had to be killed" in why.log_tail
    assert not bench.daemon_alive()


async def test_the_time_limit_kills_everything(bench):
    why = await bench.fail("sh", "-c", DAEMON + "sleep 600", time_limit_s=2)
    assert why.cause == "time limit"
    assert not bench.daemon_alive()


async def test_a_cancelled_attempt_ends_only_once_its_processes_have(bench):
    running = asyncio.create_task(bench.run("sh", "-c", DAEMON + "sleep 600"))
    await until(bench.pids.exists)
    running.cancel()
    await asyncio.wait([running])
    assert running.cancelled()
    assert not bench.daemon_alive()


async def test_a_killed_runner_leaves_nothing_and_spares_other_attempts(bench, tmp_path):
    go = tmp_path / "go"
    waits = f"until [ -e {go} ]; do sleep 0.01; done; echo"
    other = asyncio.create_task(bench.run("sh", "-c", waits, ">", "x"))
    with pytest.raises(ChildProcessError):
        await bench.run("sh", "-c", DAEMON + "kill -9 $PPID; sleep 600")
    assert not bench.daemon_alive()
    go.touch()
    assert await other == {"x": b"\n"}


async def test_a_worker_refuses_to_start_where_any_attempt_to_hide_is_fatal(
    bench, tmp_path, monkeypatch
):
    monkeypatch.setattr(
        processes.AttemptRunner, "next", AsyncMock(side_effect=ChildProcessError("x"))
    )
    with pytest.raises(BadInput, match="--no-hide-secrets"):
        await bench.runner.hide(tmp_path)


async def test_a_killed_supervisor_is_replaced(bench):
    files = await bench.run("sh", "-c", "cut -d' ' -f4 /proc/$PPID/stat", ">", "pid")
    os.kill(int(files["pid"]), signal.SIGKILL)
    await until(lambda: not alive(int(files["pid"])))
    assert await bench.run("echo", ">", "x") == {"x": b"\n"}


async def test_the_scratch_folder_goes_though_no_supervisor_has_replaced_a_killed_one(bench):
    files = await bench.run("sh", "-c", "cut -d' ' -f4 /proc/$PPID/stat", ">", "pid")
    os.kill(int(files["pid"]), signal.SIGKILL)
    await bench.runner.close()
    assert not list(bench.scratch.iterdir())


async def test_a_file_id_that_a_restore_gave_to_another_file_is_no_cache_hit(bench):
    old = bench.storage.stage(b"dark", "/calib/dark", shared=True)
    new = bench.storage.stage(b"flat", "/calib/flat", shared=True)
    new.file = old.file
    for wanted, content in [(old, b"dark"), (new, b"flat"), (old, b"dark")]:
        assert await bench.run("cat", "{input}", ">", "x", inputs=[wanted]) == {"x": content}


async def test_a_file_that_is_read_from_tape_again_is_no_cache_hit(bench):
    old, new = (bench.storage.stage(data, "/calib/flat", shared=True) for data in (b"121", b"202"))
    new.file = old.file  # and the two have one size and one adler32
    for wanted, content in [(old, b"121"), (new, b"202")]:
        assert await bench.run("cat", "{input}", ">", "x", inputs=[wanted]) == {"x": content}


async def test_what_the_disk_has_lost_of_a_cached_input_is_fetched_again(bench):
    hot, bench.storage.lost_writes = bench.storage.stage(b"dark", shared=True), 1
    for _ in range(3):
        assert await bench.run("cat", "{input}", ">", "x", inputs=[hot]) == {"x": b"dark"}


async def test_a_shared_input_is_fetched_once_and_cannot_be_spoilt(bench):
    hot = bench.storage.stage(b"dark", shared=True)
    spoil = ("sh", "-c", "cat {input}; echo spoilt > {input}", ">", "x")
    outputs = await asyncio.gather(*(bench.run(*spoil, inputs=[hot]) for _ in range(8)))
    assert outputs == [{"x": b"dark"}] * 8
    assert bench.storage.fetches[hot.copy] == 1


async def test_the_cache_stays_within_its_limit(bench):
    first, second = (bench.storage.stage(bytes(60), shared=True) for _ in range(2))
    large = bench.storage.stage(bytes(101), shared=True)
    for wanted in (first, second, large, second, large, first):
        await bench.run("echo", ">", "x", inputs=[wanted])
        assert sum(path.stat().st_size for path in bench.scratch.glob("*/cached-*")) <= 100
    assert [bench.storage.fetches[wanted.copy] for wanted in (first, second, large)] == [2, 1, 2]


async def test_a_cleaner_may_empty_an_idle_workers_scratch(bench):
    hot = bench.storage.stage(b"dark", shared=True)
    await bench.run("echo", ">", "x", inputs=[hot])
    await until(lambda: not list(bench.scratch.glob("*/[0-9]*")))
    shutil.rmtree(bench.scratch)
    assert await bench.run("cat", "{input}", ">", "x", inputs=[hot]) == {"x": b"dark"}


async def test_the_path_of_tmpdir_does_not_grow_with_the_attempts_number(bench):
    bench.count = 2**40
    told = await bench.run("printenv", "TMPDIR", ">", "x")
    assert len(told["x"].strip()) <= len(str(bench.scratch)) + 25


async def test_a_spent_input_is_written_over_unless_the_output_shares_it(bench, monkeypatch):
    bench.content = bytes(spares.LEAST_BYTES)
    monkeypatch.setattr(spares, "KEEP_S", 600)
    inode = ("stat", "-c", "%i", "{input}", ">", "x")
    first = await bench.run(*inode)
    assert len(list(bench.scratch.glob("*/spare-*"))) == 1
    assert await bench.run(*inode) == first
    await bench.run("ln", "{input}", "{output}/x")
    assert not list(bench.scratch.glob("*/spare-*"))
    monkeypatch.setattr(spares, "KEEP_S", 0)
    await bench.run(*inode)
    await until(lambda: not list(bench.scratch.glob("*/spare-*")))


async def test_threads_follow_the_declared_cores_unless_the_campaign_sets_them(bench):
    command, cores = ("printenv", "OMP_NUM_THREADS", ">", "x"), Resources(cores=3)
    assert await bench.run(*command, resources=cores) == {"x": b"3\n"}
    assert await bench.run(*command, resources=cores, env={"OMP_NUM_THREADS": "5"}) == {"x": b"5\n"}


@pytest.mark.parametrize("rot", [b"dirk", b"dar", b"dark\0"])
async def test_a_cached_input_that_has_changed_is_fetched_and_cached_again(bench, rot):
    hot = bench.storage.stage(b"dark", shared=True)
    await bench.run("echo", ">", "x", inputs=[hot])
    next(bench.scratch.glob("*/cached-*")).write_bytes(rot)
    for _ in range(4):
        assert await bench.run("cat", "{input}", ">", "x", inputs=[hot]) == {"x": b"dark"}
    assert bench.storage.fetches[hot.copy] == 3
    assert [path.read_bytes() for path in bench.scratch.glob("*/cached-*")] == [b"dark"]


@pytest.mark.parametrize("name", ["-b", "--version", "-"])
async def test_a_name_is_no_option_in_a_script(bench, name):
    script = "cp {input} . ; sha256sum {input_name}"
    inputs = [bench.storage.stage(b"data", f"/raw/{name}")]
    files = await bench.run("sh", "-ec", script, ">", "x", inputs=inputs)
    assert files["x"].startswith(hashlib.sha256(b"data").hexdigest().encode())


ODD_NAMES = ["a b.gz", "$(touch pwned)", 'it\'s "so"', "-rf", "*", "a\nb", "`x`;{output}", "é\\"]


@pytest.mark.parametrize("name", ODD_NAMES)
async def test_a_scripts_placeholders_take_any_name_within_any_quotes(bench, name):
    script = """cp {input} {output}/bare.{input_name}
        cp "{input}" "{output}/double"
        cp '{input}' '{output}/single'
        cat {inputs} > {output}/all
        sh -c "cp '{input1}' {input_stem}"; cp {input_stem} {output}/nested
        ls | wc -l > {output}/n"""
    inputs = [bench.storage.stage(data, f"/raw/{name}") for data in (b"0", b"1")]
    files = await bench.run(SCRIPT, script, inputs=inputs, name=name)
    assert [files[key] for key in sorted(files)] == [b"01", b"0", b"0", b"1\n", b"1", b"0"]


async def test_a_script_takes_more_inputs_than_one_argument_holds(bench):
    inputs = [bench.storage.stage(b".", "/raw/" + "n" * 200) for _ in range(600)]
    assert await bench.run(SCRIPT, "cat {inputs} > {output}/x", inputs=inputs) == {"x": b"." * 600}


@pytest.mark.parametrize("line", ["cat absent", "x=$(cat absent; echo)", "f() { cat absent; }; f"])
async def test_a_script_stops_at_its_first_failure_and_says_where(bench, line):
    why = await bench.fail(SCRIPT, f"echo half > {{output}}/x\r\n{line}\r\necho done\r\n")
    assert why.cause == "exit 1" and why.log_tail.count("the script stopped at line 2: ") == 1


async def test_a_scripts_pipelines_have_the_same_excuses_as_any(bench):
    script = "yes | head -n 1; grep absent {input} | wc -l; echo $UNSET; set +e; { false; } 2>&1; :"
    assert await bench.run(SCRIPT, script, ">", "x") == {"x": b"y\n0\n\n"}


@pytest.mark.parametrize(("trace", "cause"), [(True, "exit 1 in a pipeline"), (False, "exit 1")])
async def test_a_scripts_broken_stage_is_seen_even_with_no_trace(bench, trace, cause):
    why = await bench.fail(SCRIPT, "cat absent | wc > {output}/x", trace_processes=trace)
    assert why.cause == cause


@pytest.mark.parametrize(
    "lines",
    [
        "for hour in 07 08; do echo $((hour + 1)); done",
        "half() { echo $((1 / $1)); }\nhalf 0",
        "cat <<EOF\n  never closed\n  EOF",
    ],
)
async def test_a_script_that_bash_runs_only_in_part_does_not_commit(bench, lines):
    why = await bench.fail(SCRIPT, f"{lines}\necho done", ">", "x")
    assert why.cause in ("exit 1", "exit 2") and "script: line" in why.log_tail


SET_UP = """
set +o errexit
cat absent
activate() { set +e; cat absent; true; }
tolerate() { set +e; "$@"; set -e; }
"""


async def after_set_up(run, tmp_path, lines):
    (path := tmp_path / "set-up").write_text(SET_UP)
    return await run(SCRIPT, f"source $SET_UP\n{lines}\necho", ">", "x", env={"SET_UP": str(path)})


@pytest.mark.parametrize(
    "lines",
    [
        "sh -c 'exit 3'",
        "set -e; activate; sh -c 'exit 3'",
        "f() { sh -c 'exit 3'; echo; }; f",
        "( sh -c 'exit 3'; echo )",
        "eval :; ( source $SET_UP; sh -c 'exit 3'; echo )",
        "set +e; set -e; f() { source $SET_UP; sh -c 'exit 3'; echo; }; f",
        "IFS=,; set -u; x=$(sh -c 'exit 3'; echo)",
    ],
)
async def test_a_sourced_file_cannot_make_a_script_go_on_after_a_failure(bench, tmp_path, lines):
    why = await after_set_up(bench.fail, tmp_path, lines)
    assert why.cause == "exit 3" and "the script stopped at line 2: " in why.log_tail


@pytest.mark.parametrize(
    "lines",
    [
        "trap 'echo own $? # at' ERR INT",
        "IFS=,; trap - err",
        "IFS=_; trap : ERR",
        "f() { trap : ERR; source $SET_UP; activate; }; f",
        "set +e; set -e; source $SET_UP",
        "eval 'set -e'; . $SET_UP",
        "eval :; . $SET_UP; activate",
        "set +e; set -e; . $SET_UP; activate; trap : ERR",
        "activate # eval the model",
        "set -e; activate # never set +e here",
        "set -e; activate; : --set beam=e+e-",
        "set -e; activate; set -- e+e-",
        "f() { eval :; }; echo 'f; set +'e > s; set -e; source ./s",
        "eval :; : 'x = set() (a)'; set -e; . $SET_UP",
        "trap : EXIT; eval :; set -e; . $SET_UP; : --level DEBUG",
    ],
)
async def test_nor_can_it_if_the_script_has_its_own_ways_with_errors(bench, tmp_path, lines):
    why = await after_set_up(bench.fail, tmp_path, f"{lines}\nabsent '\\n'")
    assert why.cause == "exit 127" and "script: line 3: absent" in why.log_tail


async def test_nor_can_it_beside_a_here_document_with_its_own(bench, tmp_path):
    lines = "sh <<E\nset +e\nE\n( source $SET_UP; sh -c 'exit 3'; echo )"
    assert (await after_set_up(bench.fail, tmp_path, lines)).cause == "exit 3"


async def test_nor_can_it_make_a_sourced_function_go_on(bench, tmp_path):
    lines = "echo 'f() { (exit 3); echo; }' > library; . ./library; f"
    assert (await after_set_up(bench.fail, tmp_path, lines)).cause == "exit 3"


async def test_those_ways_work_as_ever(bench, tmp_path):
    lines = "trap 'echo $LINENO $?' ERR; trap 'echo end' EXIT; f() { trap 'echo \\\\n' EXIT; }\n"
    lines += "export -f f; bash -c f; alias; g() { (exit 3); :; }; tolerate g"
    assert await after_set_up(bench.run_excused, tmp_path, lines) == {"x": b"\\n\n3 3\n\nend\n"}


@pytest.mark.parametrize(
    "lines",
    [
        "trap : ERR; f() { trap 'rm t' RETURN; touch t; }; f",
        "eval :; source() { :; }; source absent",
        ": a\\ #b; set +e; false",
        "activate; false || true; if false; then :; fi; eval 'false; :' || true",
        "f() { false; false; }; tolerate f",
        "set +e; false",
        "set -x +ue; false",
        "set +o errexit; source $SET_UP; false",
        "shopt -uo errexit; false",
        "trap 'set +e; false; exit 0' EXIT",
        "x='set +e'; $x; false",
        "builtin set +e; false",
        ": 'a # b'; set +e; false",
        ': "$(: " # ")"; set +e; false',
        ": 'a\n# b'; set +e; false",
        'f() { eval :; . $SET_UP; }; sh -uc "$(declare -f f); f"',
        "eval 'f() { set +'e'; false; set -e; }'; set -e; source $SET_UP; f",
        "\\eval 'set +'e; false",
        "x=`set +e; false; :`; x=$(eval 'set +'e; false; :)",
        "f() { set +e; }; source $SET_UP; f; false",
        "eval x=(set .) y=1; case set in\neval) false;;\nset) [[ $y &&\nset = $x ]];; esac",
        "set() { builtin set $1; }; set +e; false",
        "eval 'set +'e'; . $SET_UP; false; :'",
        'eval "$(cat $SET_UP)"',
    ],
)
async def test_a_failure_that_a_script_or_its_sourced_file_expects_can_be_excused(
    bench, tmp_path, lines
):
    assert await after_set_up(bench.run_excused, tmp_path, lines)


BINDS = """
import os, socket, tempfile
def run(task=None):
    with tempfile.TemporaryDirectory(prefix="pymp-") as folder:
        socket.socket(socket.AF_UNIX).bind(f"{folder}/listener-12345678")
        assert os.path.samefile(f"{folder}/..", ".")
    print(os.environ["TMPDIR"], file=task and open(task.output / "x", "w"), flush=True)
run()
"""


@pytest.mark.parametrize("command", [["python3", "-m", "binds", ">", "x"], [FUNCTION, "binds:run"]])
async def test_a_socket_fits_in_tmpdir_however_long_the_scratchs_path_is(tmp_path, command):
    (tmp_path / "binds.py").write_text(BINDS)
    bench = Bench(tmp_path / ("long" * 25))
    try:
        told = await bench.run(*command, env={"PYTHONPATH": str(tmp_path)})
    finally:
        await bench.runner.close()
    assert not os.path.lexists(told["x"].rsplit(b"/", 2)[0])
