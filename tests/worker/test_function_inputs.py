"""A function that takes `task.input` must account for the other inputs of its group."""

import pytest

from carousel.worker.function_host import NEEDED, Task

NAMES = ("CAMPAIGN", "TASK", "ATTEMPT", "OUTPUT", "COUNTERS")


@pytest.mark.parametrize(
    ("code", "needed", "passes"),
    [
        ("task.input", 1, True),
        ("task.input", 3, False),
        ("task.input, len(task.inputs), task.inputs[0]", 3, False),
        ("task.input, task.inputs[-1]", 3, False),
        ("task.input, task.inputs[-1]", 2, True),
        ("task.inputs[0]", 3, True),
        ("task.input, task.inputs[1], task.inputs[-1]", 1_000, True),
        ("task.input, task.inputs[1:]", 3, True),
        ("task.input, sorted(task.inputs)", 3, True),
        ("task.input, ['hadd'] + task.inputs", 3, True),
        ("task.input, __import__('pickle').dumps(task.inputs)", 3, True),
        ("task.input, task.inputs.pop(), task.inputs.pop()", 3, True),
    ],
)
def test_a_call_fails_only_if_it_took_the_first_input_for_all(code, needed, passes):
    env = {f"CAROUSEL_{name}": "1" for name in NAMES} | {NEEDED: str(needed)}
    exec(code, {"task": (task := Task(env, ["/a", "/b", "/c"]))})
    assert bool(task._why_incomplete("task")) != passes
