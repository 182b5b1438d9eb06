"""A command that opens some of the inputs that it is handed must open them all."""

import asyncio

import pytest

from carousel.client import mapped_task
from carousel.protocol import shell
from carousel.protocol.shell import FUNCTION, SCRIPT
from tests.support.bench import line_to_add
from tests.support.expected_failures import known
from tests.support.sites import until


def two(bench, second=b"b"):
    inputs = [bench.storage.stage(b"a", "/raw/a"), bench.storage.stage(second, "/raw/b")]
    return {"inputs": inputs, "has_only_own_inputs": True}


@pytest.mark.parametrize(
    "script",
    ["echo {input1}; cat {input0}", "set -- {inputs}; cat $1", "cat {input} {input}; : {input1}"],
)
async def test_an_input_that_is_named_and_passed_over_fails_the_attempt(bench, script):
    assert await bench.run(SCRIPT, "cat {inputs}", ">", "x", **two(bench)) == {"x": b"ab"}
    why = await bench.fail(SCRIPT, script, ">", "x", **two(bench))
    assert why.cause == "an input was not read" and "never opened b\n" in why.log_tail
    assert await bench.run(SCRIPT, script, ">", "x", **two(bench), **line_to_add(why))


@pytest.mark.parametrize(
    "script",
    [
        "cat {input0}",
        "cat {input0} {inputs_file}",
        "echo {inputs}",
        "cat {input0}; mv {input1} {output}",
        "cat {input0}; ln {input1} {output}",
        "cat {input0}; head -c 0 {input1}",
    ],
)
async def test_a_command_that_chooses_or_moves_its_inputs_commits(bench, script):
    assert await bench.run(SCRIPT, script, ">", "x", **two(bench))


OPEN_BUG = known("journal/bugs/named-input-is-not-read.md")


@OPEN_BUG
@pytest.mark.parametrize("script", [": {inputs_file}; cat {input0}", ": {inputs}; echo 0"])
async def test_so_does_one_in_a_list_and_one_of_a_command_that_opens_none(bench, script):
    assert await bench.lacks(SCRIPT, script, ">", "x", **two(bench))


@OPEN_BUG
async def test_an_input_is_not_read_because_another_task_has_opened_it(bench, tmp_path):
    named, go = tmp_path / "named", tmp_path / "go"
    script = f"ln -s {{input1}} {named}; until [[ -e {go} ]]; do sleep 0.05; done; cat {{input0}}"
    running = asyncio.create_task(bench.lacks(SCRIPT, script, ">", "x", **two(bench)))
    await until(named.exists)
    named.read_bytes()
    go.touch()
    assert await running


async def test_an_empty_input_need_not_be_opened(bench):
    assert await bench.run(SCRIPT, "cat {input0}; : {input1}", ">", "x", **two(bench, b""))


async def test_a_list_that_may_have_shared_files_need_not_all_be_opened(bench):
    fields = two(bench) | {"has_only_own_inputs": False}
    assert await bench.run(SCRIPT, "set -- {inputs}; cat $1", ">", "x", **fields)


def test_the_worker_knows_the_function_of_a_map():
    package = mapped_task.__name__.rpartition(".")[2]
    assert shell.is_mapped([FUNCTION, f"{package}:{mapped_task.run.__name__}"])
