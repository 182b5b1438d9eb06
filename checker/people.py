"""People who sign in at a real OpenID Connect issuer, again and again, and use their tokens."""

import http.client
import random
import shutil
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from carousel.client import Client, login
from carousel.config import Site
from carousel.errors import CarouselError
from carousel.protocol.commands import RevokeToken
from checker import access
from checker.lab import Lab
from checker.sign_ins import UNANSWERED
from tests.support import issuers

MEMBERS, STRANGER, GROUP = ("ann", "bob"), "eve", "/helix"
CAMPAIGN = "for-people"  # whose outputs they fetch
REVOKED_SHARE = 0.25
THINKING_S = 1  # at most, before each click
BROWSER_S = 60


class People:
    def __init__(self, lab: Lab, issuer: issuers.Issuer) -> None:
        self._lab, self.issuer, self.over = lab, issuer, threading.Event()

    def register(self) -> None:
        """Tell the issuer of everyone. It forgets them at each start."""
        for name in (*MEMBERS, STRANGER):
            self.issuer.add(f"id-{name}", name, GROUP if name in MEMBERS else "/others")

    def act(self, name: str, draw: random.Random) -> None:
        """Sign in at any coordinator. Then use the latest token, also if that sign-in failed."""
        lab, urls = self._lab, access.urls(self._lab.cluster)
        folder, authority = lab.cluster.parent / name, lab.cluster / "secrets/ca.pem"

        def use() -> str:
            shutil.rmtree(fetched := folder.with_suffix(".out"), ignore_errors=True)
            with Client(folder) as client:
                answer = client.fetch(CAMPAIGN, fetched)
            return "" if answer.files and not answer.failed else repr(answer)

        def paste(url: str, token: str) -> str:
            session = login(url, folder, authority, lambda _: token)
            return "" if (session.name, session.role) == (name, "reader") else repr(session)

        while not self.over.wait(draw.random() * THINKING_S):
            node, asked = draw.choice(list(urls)), lab.recorder.now()
            page = self._browse(f"{urls[node]}/login?for=command", name, draw)
            is_in = page.startswith(f"You are {name}, ")
            step = "stranger" if name == STRANGER else "browser"
            self._note(name, step, node, asked, "" if is_in else page)
            if is_in:
                time.sleep(draw.random() * THINKING_S)
                self._try(name, "login", node, paste, urls[node], page.split()[-1])
            if folder.exists():
                self._try(name, "use", node, use)
                if draw.random() < REVOKED_SHARE:
                    lab.client.command(RevokeToken(name=name))
                    self._try(name, "revoked", node, use)
                    shutil.rmtree(folder)

    def _browse(self, link: str, name: str, draw: random.Random) -> str:
        trust = urllib.request.HTTPSHandler(context=access.tls(self._lab.cluster))
        browser = urllib.request.build_opener(urllib.request.HTTPCookieProcessor(), trust)
        try:
            answer = None
            while True:  # after a change of leader, the issuer's form comes again
                with browser.open(link, answer, BROWSER_S) as page:
                    if not page.url.startswith(self.issuer.url):
                        return page.read().decode()
                link, answer = page.url, f"sub=id-{name}".encode()
                time.sleep(draw.random() * THINKING_S)
        except urllib.error.HTTPError as error:
            with error:
                is_issuers = error.url.startswith(self.issuer.url)
                return UNANSWERED * is_issuers + error.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return f"{UNANSWERED}{error!r}"

    def _try(self, name: str, step: str, node: str, do: Callable[..., str], *args: str) -> None:
        asked = self._lab.recorder.now()
        try:
            said = do(*args)
        except CarouselError as error:
            said = repr(error)
        self._note(name, step, node, asked, said)

    def _note(self, name: str, step: str, node: str, asked: float, said: str) -> None:
        self._lab.recorder.add("sign_in", name=name, step=step, node=node, asked=asked, said=said)


@contextmanager
def signing_in(lab: Lab, seed: int) -> Iterator[People]:
    """Set sign-in up on the running cluster, as the manual says, and keep people at it."""
    lab.owner.submit(CAMPAIGN, {str(number): [number] for number in (1, 2, 3)}, 0.1)
    lab.client.wait(CAMPAIGN)
    everyone = (*MEMBERS, STRANGER)
    with ExitStack() as stack:
        people = People(lab, issuer := stack.enter_context(issuers.running()))
        people.register()
        for folder in (lab.cluster, *(machine.cluster for machine in lab.of("coordinator"))):
            issuers.give_secret(Site(folder))
            with (folder / "cluster.toml").open("a") as file:
                file.write(f'\n[login]\nissuer = "{issuer.url}"\nclient_id = "carousel"\n')
                file.write(f'groups."{GROUP}".role = "reader"\n')
        pool = stack.enter_context(ThreadPoolExecutor(len(everyone)))
        stack.callback(people.over.set)
        acts = [pool.submit(people.act, it, random.Random(f"{seed} {it}")) for it in everyone]
        yield people
    for act in acts:
        act.result()
