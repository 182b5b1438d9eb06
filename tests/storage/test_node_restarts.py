"""Errors of the disk that pass do not end a storage node."""

import pytest

from carousel.errors import Unavailable
from carousel.storage import node
from carousel.storage.outputs import Damaged
from tests.support.sites import make_site


class Served(Exception):
    pass


async def test_a_node_that_meets_the_errors_again_as_it_reopens_tries_on(tmp_path, monkeypatch):
    fates = [
        Damaged("disk I/O error"),
        Unavailable("disk I/O error"),
        Unavailable("again"),
        Served(),
    ]

    async def is_sound(_):
        return True

    def opened(*_):
        raise fates.pop(0)

    monkeypatch.setattr(node, "StorageNode", opened)
    monkeypatch.setattr(node, "_proves_sound", is_sound)
    monkeypatch.setattr(node, "RETRY_S", 0)
    site = make_site(tmp_path / "cluster", storage=2)
    with pytest.raises(Served):
        await node.run(site, "s1", site.data("s1"))
