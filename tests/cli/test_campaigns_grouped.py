"""A command that would read only the first of a task's grouped files is refused."""

import pytest

from tests.support.live_steps import RUNS, parent, reco, start, step

FIRST, ALL, MEANT = (["cat", f"{{{key}}}", ">", "x"] for key in ("input", "inputs", "input0"))
ADVICE = "Write {inputs} for them all"


@pytest.fixture(scope="module")
def carousel(tmp_path_factory):
    yield from start(tmp_path_factory.mktemp("grouped"), RUNS)


@pytest.mark.parametrize("rule", ["files_per_task", "bytes_per_task"])
def test_a_campaign_on_tape_must_name_all_its_inputs_or_mean_the_first(carousel, rule):
    inputs = {"files": ["*"], rule: 100}
    assert ADVICE in carousel("submit", carousel.campaign(rule, FIRST, inputs), status=2)
    by_variable = carousel.campaign(rule, ["sh", "-c", 'cat "$CAROUSEL_INPUT"', ">", "x"], inputs)
    assert ADVICE in carousel("submit", by_variable, status=2)
    carousel("submit", carousel.campaign(rule, ALL, inputs | {"open": True}))
    assert ADVICE in carousel("amend", rule, "--", *FIRST, status=2)
    carousel("amend", rule, "--", *MEANT)


def test_so_must_a_step(carousel):
    parent(carousel, "reco")
    for rule in ({"group_by": "all"}, {"files_per_task": 2}):
        assert ADVICE in step(carousel, "sum", "reco", FIRST, status=2, **rule)
    step(carousel, "sum", "reco", MEANT, group_by="all")
    step(carousel, "each", "reco", FIRST, files_per_task=1)
    carousel("wait", "sum")
    assert ADVICE in carousel(
        "redo", "sum", "--name", "again", "--revision", 1, "--yes", "--", *FIRST, status=2
    )


def test_a_number_cannot_stand_for_a_shared_file_in_a_group(carousel):
    command, inputs = ["cat", "{input}", "{input1}", ">", "x"], {"datasets": "a", "shared": "/b/b0"}
    grouped = carousel.campaign("dark", command, inputs | {"files_per_task": 4})
    assert "{input1} may be the wrong file" in carousel("submit", grouped, status=2)
    carousel("submit", carousel.campaign("dark", command, inputs))


def test_a_task_table_must_name_all_its_inputs_too(carousel):
    (carousel.folder / "pairs.csv").write_text("task,file\nt,/a/a0\nt,/a/a1\n")
    inputs = {"tasks": "pairs.csv"}
    assert ADVICE in carousel("submit", carousel.campaign("pairs", FIRST, inputs), status=2)
    carousel("submit", carousel.campaign("pairs", FIRST, inputs | {"shared": "/a/a1"}), "--wait")


@pytest.mark.parametrize("kind", ["function", "script"])
@pytest.mark.parametrize(("files", "status"), [(3, 3), (1, 0)])
def test_a_program_cannot_pass_by_reading_the_variable_of_the_first(carousel, kind, files, status):
    code = "import os, shutil\ndef run(t): shutil.copy(os.environ['CAROUSEL_INPUT'], t.output)"
    (carousel.folder / "first.py").write_text(code)
    (carousel.folder / "first.sh").write_text("cat $CAROUSEL_INPUT > $CAROUSEL_OUTPUT/x\n")
    command = ["{function}", "first:run"] if kind == "function" else ["sh", "{sent}/first.sh"]
    inputs, name = {"datasets": "b", "files_per_task": files}, f"{kind}-of-{files}"
    file = carousel.campaign(name, command, inputs, send=["first.py", "first.sh"], retries=0)
    carousel("submit", file, "--wait", status=status)
    assert not status or "so_use_CAROUSEL_INPUTS_FILE" in carousel("failures", name)


@pytest.mark.parametrize(("paths", "status"), [("[task.input]", 3), ("list(task.inputs)", 0)])
def test_a_function_cannot_pass_by_reading_the_first_of_a_group(carousel, paths, status):
    name = f"function{status}"
    (carousel.folder / "add.py").write_text(
        f"def run(task):\n    (task.output / task.input.name).write_text(str({paths}))\n"
    )
    inputs, keys = {"datasets": "b", "files_per_task": 3}, {"send": "add.py", "retries": 0}
    file = carousel.campaign(name, ["{function}", "add:run"], inputs, **keys)
    carousel("submit", file, "--wait", status=status)
    assert not status or "only the first of 3 inputs" in carousel("failures", name)


@pytest.mark.parametrize(
    ("files", "shared", "program", "status"),
    [
        ([], [], ["cat", "{input}", "{input1}", ">", "x"], 3),
        (["log"], [], ["cat", "{input}", "{input1}", ">", "x"], 0),
        ([], [], ["cat", "{input0}", "{input1}", ">", "x"], 3),
        ([], [], ["cat", "{input0}", ">", "x"], 0),
        (["log"], ["/a/a0"], ["cat", "{input}", "{input1}", ">", "x"], 3),
        (["log"], ["/a/a0"], ["cat", "{input}", "{input2}", ">", "x"], 0),
        ([], [], ["{function}", "two:run"], 3),
        (["log"], [], ["{function}", "two:run"], 0),
    ],
)
def test_with_raw_no_file_of_the_parent_is_passed_over(
    carousel, request, files, shared, program, status
):
    name = request.node.callspec.id
    (carousel.folder / "two.py").write_text(
        "def run(task):\n    (task.output / task.input.name).write_text(task.inputs[1].name)\n"
    )
    inputs = {"files": "/b/b0"} | ({"shared": shared} if shared else {})
    carousel("submit", carousel.campaign(f"{name}-0", reco("good"), inputs))
    rules = {"with_raw": True} | ({"files": files} if files else {})
    step(carousel, name, f"{name}-0", program, keys={"send": "two.py", "retries": 0}, **rules)
    carousel("wait", name, status=status)
    assert not status or "pass for done unread" in " ".join(carousel("failures", name).split())


def test_each_pattern_of_a_step_must_match(carousel):
    parent(carousel, "made")
    carousel("wait", "made")
    assert "matches 'lgo*'" in step(carousel, "typo", "made", status=2, files=["line*", "lgo*"])
    assert "write [!l]" in step(carousel, "typo", "made", status=2, files=["[^l]*"])
    on_tape = carousel.campaign("typo", ALL, {"datasets": "[^a]"})
    assert "write [!a]" in carousel("submit", on_tape, status=2)
    step(carousel, "typo", "made", files=["line*", "[!x]og"])
    step(carousel, "rare", "made", files=["line*"], optional_files=["core.*"])


def test_a_step_that_came_with_its_parent_is_held_for_such_a_pattern(carousel):
    inputs = {"outputs_of": "both", "group_by": "all", "files": ["line*", "lgo*"]}
    files = [carousel.campaign("both", reco("good"), {"datasets": "*"})]
    carousel("submit", *files, carousel.campaign("late", ALL, inputs))
    assert "matches 'lgo*'" in carousel("wait", "late", status=3)
    assert "no step with 'log*'" in carousel("amend", "late", "--optional-files=log*", status=2)
    carousel("amend", "late", "--optional-files=lgo*")
    carousel("wait", "late")


def test_a_campaign_does_not_end_well_while_a_pattern_of_a_route_has_matched_nothing(carousel):
    def routed(*patterns):
        to = {"url": "rest", "routes": [{"url": "safe", "files": patterns}]}
        return carousel.campaign("routed", reco("good"), {"datasets": "b"}, destination=to)

    for folder in ("rest", "safe"):
        (carousel.folder / folder).mkdir()
    carousel("submit", routed("log", "*.text"))
    assert "no delivered file matches '*.text' in" in carousel("wait", "routed", status=7)
    carousel("amend", "routed", "--routes", routed("log", "*.txt"))
    carousel("wait", "routed")
    assert len(list(carousel.folder.glob("safe/routed/*/line.txt"))) == RUNS["b"]
