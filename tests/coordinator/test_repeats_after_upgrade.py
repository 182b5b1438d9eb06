"""A campaign that an earlier release accepted can be submitted again, whatever is refused now."""

import pytest

from carousel.errors import BadInput, Conflict
from tests.support.expected_failures import need
from tests.support.requests import small

GROUPS = "protocol.arity.check"
LONG_PATH = f'destination = {{url = "FOLDER", path = "{"{task}/" * 16}{{file}}"}}'


@pytest.mark.parametrize(
    ("check", "keys"),
    [
        (GROUPS, 'inputs = {files = ["*"], files_per_task = 2}'),
        (GROUPS, 'inputs = {outputs_of = "reco", files_per_task = 2}'),
        ("protocol.patterns.fault_in_stars", 'inputs.files = ["**/*"]'),
        ("coordinator.bounds._check_destination", f'inputs.files = ["*"]\n{LONG_PATH}'),
    ],
    ids=["groups", "step", "stars", "path"],
)
async def test_a_repeat_is_not_refused(tmp_path, tmp_path_factory, monkeypatch, check, keys):
    async def refusal():
        try:
            await client.submit(file)
        except BadInput as error:
            return error

    keys = keys.replace("FOLDER", str(tmp_path_factory.mktemp("out")))
    (file := tmp_path / "old.toml").write_text(
        f'name = "old"\ncommand = ["cat", "{{input}}"]\n{keys}'
    )
    async with small(tmp_path) as (_, client):
        need(await refusal())
        with monkeypatch.context() as earlier:
            earlier.setattr(f"carousel.{check}", lambda *_: None)
            need(not await refusal())
        assert not await refusal()
        assert not (await client.submit_together([file]))[0].submitted.outcome.changed
        accepted = file.read_text()
        for other in (accepted.replace('"old"', '"new"'), f"retries = 9\n{accepted}"):
            file.write_text(other)
            with pytest.raises((BadInput, Conflict)):
                await client.submit(file)
