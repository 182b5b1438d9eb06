"""A restore revokes every named token."""

import time

from carousel.client import Client
from tests.support.clusters import Shell


def test_the_revocations_bear_the_time_of_the_restore(tmp_path):
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 1)
    with carousel.cluster() as local, Client(carousel.site) as client:
        carousel("token", "create", "ada", "--role", "owner", "--to", "ada")
        carousel("backup", "catalog.tar")
        local.stop("c1")
        began = time.time()
        carousel("restore", "catalog.tar", "--yes")
        ended = time.time()
        local.start()
        local.wait_ready()
        assert began <= client.people()[0].revoked_at <= ended
