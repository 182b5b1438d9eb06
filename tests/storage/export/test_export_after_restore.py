"""Where a node looks for an output after a restore, and where it writes one."""

from tests.support import exports
from tests.support.exports import deliver, packed

rig, bucket = exports.rig, exports.bucket


async def test_an_output_is_looked_for_at_earlier_places_of_which_some_are_gone(
    rig, bucket, tmp_path
):
    (old := tmp_path / "old").mkdir()
    (old / "a").write_bytes(b"1")
    sought = [packed(1, {"a": b"1"}), packed(2, {"a": b"2"})]
    for its in sought:
        its.elsewhere = {"s3://results": ["{file}"], str(old): ["x/{file}", "{file}"]}
    bucket.forbidden = {"PUT", "GET"}
    async with bucket.up():
        answer = await deliver(rig, tmp_path / "out", *sought)
    assert (answer.elsewhere, answer.absent, answer.arrived, answer.outage) == ([1], [2], [], "")
