"""A program on a shared disk may change while its revision runs."""

from carousel.worker.job import Job
from tests.support.expected_failures import known, need
from tests.support.payloads import attempt, payload


@known("only a container's image is told from its earlier builds")
async def test_a_result_tells_two_builds_of_a_program_apart(bench, tmp_path):
    builds, program = set(), tmp_path / "reco"
    for number in (1, 2):
        program.write_text(f"#!/bin/sh\necho {number}")
        program.chmod(0o755)
        job = Job(attempt(number, bench.storage.stage(b"")), payload(str(program), ">", "x"))
        (output := await bench.runner.run(job, bench.storage)).discard()
        builds.add(output.image)
        need(bench.storage.outputs[number] == {"x": b"%d\n" % number})
    assert len(builds) == 2
