"""What a worker has cached before a restore is nothing to the restored catalog."""

from carousel.coordinator.leader import _add_names
from carousel.core.catalog import records as r
from carousel.protocol.base import first_id
from carousel.protocol.worker import Assign, Attempt, Input
from tests.support.core import Harness


def test_a_restore_gives_every_file_a_new_edition():
    core = Harness()
    core.submit("reco", [[0]])

    def sent(edition):
        wanted = Input(0, 1, "s1", 10, True, "", edition)
        _add_names(core.catalog, [(1, Assign([Attempt(1, 0, 0, 1, 0, [wanted])]))])
        return wanted.edition

    before = {sent(0), sent(first_id(1) + 5)}
    core.catalog.apply(r.RestoredFromBackup(0, first_id(9)))
    assert sent(0) == sent(0) not in before
    assert sent(first_id(9) + 5) not in {sent(0), *before}  # it has been corrected since
