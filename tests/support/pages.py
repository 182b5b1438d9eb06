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

# The share of a canvas that has the colour of a variable in style.css.
SHARE_OF_COLOUR = """
const [canvas, colour] = [document.querySelector(arguments[0]), ink(arguments[1])];
const probe = el("canvas").getContext("2d");
probe.fillStyle = colour;
probe.fillRect(0, 0, 1, 1);
const wanted = probe.getImageData(0, 0, 1, 1).data;
const copy = new OffscreenCanvas(canvas.width, canvas.height).getContext("2d");
copy.drawImage(canvas, 0, 0);
const {data} = copy.getImageData(0, 0, canvas.width, canvas.height);
let hits = 0;
for (let i = 0; i < data.length; i += 4)
  hits += data[i + 3] > 128 && [0, 1, 2].every((c) => Math.abs(data[i + c] - wanted[c]) < 4);
return hits / (data.length / 4);
"""


@pytest.fixture
def served(site):
    """The page behind the real token check, with answers that a test may change."""
    status = views.status()
    state = SimpleNamespace(
        status=status,
        cartridges=views.cartridge_map(),
        history=views.history(status.campaigns),
        failures=[],
        found=None,  # the status for a request with a query, if it differs
        asked=[],  # the query of each request for the status
        token=security.token(site, "viewer"),
    )

    async def answer(request):
        if state.status is None:
            raise Unavailable("there is no leader")
        view = request.path.rpartition("/")[2]
        if view == "status":
            state.asked.append(dict(request.query))
            view = "found" if request.query and state.found else view
        return web.Response(body=msgspec.json.encode(getattr(state, view)))

    app = http.application(site, lambda r: list(ROLES) if "/v1/" in r.path else http.PUBLIC)
    app.add_routes([web.get("/v1/{view:.*}", answer)])
    page.add_to(app, dict)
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


def share(browser, selector, colour):
    return browser.execute_script(SHARE_OF_COLOUR, selector, colour)


def open_page(browser, served):
    browser.get(f"{served.url}#token={served.token}")
    shows(browser, "tiles", "Busy slots")
