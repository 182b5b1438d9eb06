import pytest

from tests.support.browser import launch


@pytest.fixture(scope="session")
def chromium():
    with launch() or pytest.skip("needs Debian's chromium and chromium-driver") as browser:
        yield browser


@pytest.fixture
def browser(chromium):
    """Fails the test if a script throws, or if the page breaks its own security policy."""
    yield chromium
    faults = [entry for entry in chromium.get_log("browser") if entry["source"] != "network"]
    chromium.get("about:blank")
    assert faults == []
