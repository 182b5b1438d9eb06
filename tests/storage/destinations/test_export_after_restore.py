"""Where a node looks for an output after a restore, and where it writes one."""

from functools import partial

from carousel.protocol import delivery as m
from tests.support import exports, s3_servers
from tests.support.exports import deliver, delivery_item, packed, tree

rig, bucket = exports.rig, exports.bucket
PLAIN, ASIDE = "{campaign}/{task}/{file}", "redone/{output_id}/{file}"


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


async def with_a_detour(rig, attempt: int, files: dict[str, bytes]):
    its = await delivery_item(rig, attempt, files, PLAIN)
    its.detour = ASIDE
    return its


def templates(answer) -> dict[int, str]:
    return {arrival.attempt: arrival.template for arrival in answer.arrived}


async def test_only_an_output_whose_path_has_other_bytes_goes_aside(rig, tmp_path):
    await deliver(
        rig, out := tmp_path / "out", await delivery_item(rig, 1, {"a": b"1", "b": b"1"}, PLAIN)
    )
    again = {2: {"a": b"1"}, 3: {"b": b"3"}, 4: {"c": b"4"}}
    answer = await deliver(rig, out, *[await with_a_detour(rig, *it) for it in again.items()])
    assert templates(answer) == {2: PLAIN, 3: ASIDE, 4: PLAIN}
    assert (tree(out)["reco/task/b"], tree(out)["redone/3-id/b"]) == (b"1", b"3")


async def test_each_new_file_goes_aside_where_a_late_write_could_replace_it(
    rig, tmp_path, monkeypatch
):
    with (server := s3_servers.Server("rclone", tmp_path / "store")).up():
        for name, value in s3_servers.environment(server.port).items():
            monkeypatch.setenv(name, value)
        await deliver(rig, "s3://results", old := await delivery_item(rig, 1, {"a": b"1"}, PLAIN))
        old.detour = ASIDE
        answer = await deliver(rig, "s3://results", old, await with_a_detour(rig, 2, {"b": b"2"}))
    assert templates(answer) == {1: PLAIN, 2: ASIDE}


async def test_a_node_tells_of_an_earlier_campaign_with_the_same_name(rig, bucket):
    async def namesake(folder):
        order = partial(m.OpenDestination, url="s3://results", mark="", first=False, folder=folder)
        return (await rig.ask(order)).namesake

    async with bucket.up():
        found = [await namesake(it) for it in ("reco/1", "reco/1", "reco/2", "skim/2")]
    assert found == [False, False, True, False]
