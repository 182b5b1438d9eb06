"""A site fails any call in any way. Its pins stay within bounds, and every sound file comes."""

import pytest

from tests.trials import gateways

ONCE_FAILED = [5, 30, 37, 40, 85, 96, 480, 585, 1273, 6214]


@pytest.mark.parametrize("seed", sorted({*range(40), *ONCE_FAILED}))
def test_the_gateway_keeps_its_promises(seed):
    gateways.run(seed)
