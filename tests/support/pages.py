"""The page, served and opened in a browser."""

import asyncio
import threading
from types import SimpleNamespace

import msgspec
import pytest
from aiohttp import web
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import WebDriverWait

from carousel.config import ROLES
from carousel.errors import Unavailable
from carousel.net import http, security
from carousel.web import page
from tests.support import views


@pytest.fixture
def served(site):
    """The page behind the real token check, with answers that a test may change."""
    status = views.status()
    state = SimpleNamespace(
        status=status,
        cartridges=views.cartridge_map(),
        history=views.history(status.campaigns),
        token=security.token(site, "viewer"),
    )

    async def answer(request):
        if state.status is None:
            raise Unavailable("there is no leader")
        return web.Response(body=msgspec.json.encode(getattr(state, request.match_info["view"])))

    app = http.application(site, lambda r: list(ROLES) if "/v1/" in r.path else http.PUBLIC)
    app.add_routes([web.get("/v1/{view}", answer)])
    page.add_to(app, {})
    loop, runner = asyncio.new_event_loop(), web.AppRunner(app)
    loop.run_until_complete(runner.setup())
    loop.run_until_complete(web.TCPSite(runner, "127.0.0.1", 0).start())
    state.url = f"http://127.0.0.1:{runner.addresses[0][1]}/"
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    yield state
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.run_until_complete(runner.cleanup())
    loop.close()


def text(browser, name):
    return browser.find_element(By.ID, name).text


def shows(browser, name, words):
    WebDriverWait(browser, 60, 0.05).until(lambda _: words in text(browser, name), words)


def open_page(browser, served):
    browser.get(f"{served.url}#token={served.token}")
    shows(browser, "tiles", "Committed")
