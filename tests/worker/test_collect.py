"""A command must leave an output, or be told what it left instead."""

import pytest


@pytest.mark.parametrize(
    ("command", "left"),
    [
        (["cp", "{input}", "copy"], "'work/copy'"),
        (["cp", "{input}", "copy", ">", "log"], "'out/log', 'work/copy'"),
        (["gzip", "{input}"], "'in/0/a.dat.gz'"),
        (["mkdir", "{output}/folder"], "no file"),
    ],
)
async def test_an_empty_output_fails_and_names_what_was_left(bench, command, left):
    why = await bench.fail(*command)
    assert (why.outcome, why.cause) == ("failed", "empty output")
    assert f"The command left {left}." in why.log_tail
    assert not any((await bench.run(*command, allow_empty_output=True)).values())


async def test_an_empty_input_may_give_an_empty_file_but_not_none(bench):
    inputs = [bench.storage.stage(b"")]
    assert await bench.run("cat", "{input}", ">", "x", inputs=inputs) == {"x": b""}
    assert (await bench.fail("cp", "{input}", "copy", inputs=inputs)).cause == "empty output"
