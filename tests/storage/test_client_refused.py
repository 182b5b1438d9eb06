"""A caller whose token a storage node no longer takes."""

from unittest.mock import Mock

import pytest

from carousel.errors import Forbidden
from carousel.storage.client import StorageClient
from tests.support.expected_failures import known


@known("journal/bugs/pilot-outlives-its-token.md")
async def test_a_refused_transfer_has_the_node_probed(site):
    """Only a failed probe tells the leader, which then gives the pilot no more tasks."""
    async with StorageClient(site, "worker") as client:
        client.lookout.worry = Mock()
        with pytest.raises(Forbidden), client._watched("s1"):
            raise Forbidden("the token has expired")
        client.lookout.worry.assert_called_with("s1")
