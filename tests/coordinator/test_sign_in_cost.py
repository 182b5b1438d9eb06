"""Anyone may begin a sign-in, so its slow parts must not hold the leader's loop."""

import ssl
import threading
from types import SimpleNamespace

from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from carousel.config import Login
from carousel.coordinator.login import Logins
from carousel.net import ports
from carousel.site import init


async def test_the_issuers_authorities_are_loaded_in_another_thread(site, monkeypatch):
    threads, load = [], ssl.create_default_context

    def noting(**options):
        threads.append(threading.current_thread())
        return load(**options)

    absent = Login(issuer=f"http://127.0.0.1:{ports.free_port()}", client_id="carousel", groups={})
    init.save(site.folder, replace(site.cluster, login=absent))
    monkeypatch.setattr(ssl, "create_default_context", noting)
    begin, _ = Logins(site, "c1", SimpleNamespace, lambda: "c1").routes()
    answer = await begin.handler(make_mocked_request("GET", "/login?at_leader"))
    assert "does not answer as an issuer does" in answer.text
    assert threads and threading.current_thread() not in threads
