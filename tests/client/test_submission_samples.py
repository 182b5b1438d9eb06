"""A sample shows its first failure, whatever its campaign would do about it."""

from carousel.client.submission import as_sample
from carousel.protocol.commands import CampaignSpec


def test_no_failure_of_a_sample_is_tried_again():
    spec = CampaignSpec(name="reco", command=["false"], retries=3, temporary_exit_codes=[1])
    sample = as_sample(spec, (), 1)
    assert (sample.retries, sample.temporary_exit_codes) == (0, [])
