"""Signing in with a browser. The issuer vouches for a person, who gets a named token that expires.

The token goes to the page, or is shown for `carousel login`. So no link that a stranger sends can
bring the stranger a token, and the browser may be on any machine.
"""

import asyncio
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any, NoReturn, get_args

from aiohttp import web

from carousel.common.units import moment
from carousel.config import FILE_NAME, Grant, Login, Site
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.leader import Leader
from carousel.core.people import logins
from carousel.errors import BadInput, CarouselError, Forbidden, NotFound, Unavailable
from carousel.net import http, security
from carousel.protocol.commands import PersonRole
from carousel.protocol.people import CALLBACK_PATH, LOGIN_PATH, Session

if TYPE_CHECKING:
    from carousel.coordinator.issuer import Issuer

COOKIE, COOKIE_AGE_S = "carousel-login", 600
SIGN_INS_PER_S = 20
EXPIRE_EVERY_S = 2
_HEADERS = {"Cache-Control": "no-store", "Referrer-Policy": "no-referrer"}


class Logins:
    def __init__(
        self,
        site: Site,
        name: str,
        leading: Callable[[], LeaderContext | None],
        leader: Callable[[], str | None],
    ) -> None:
        self._site, self._name, self._leading, self._leader = site, name, leading, leader
        self._rate = http.RateLimit("sign-ins", SIGN_INS_PER_S)

    def routes(self) -> list[web.RouteDef]:
        return [web.get(path, self._handle) for path in (LOGIN_PATH, CALLBACK_PATH)]

    async def _handle(self, request: web.Request) -> web.Response:
        """A person reads the answer, so an error is plain text."""
        try:
            self._rate.take()
            if (login := self._site.reread().login) is None:
                raise NotFound(f"{FILE_NAME} has no [login], so ask an operator for a token")
            step = self._begin if request.path == LOGIN_PATH else self._finish
            response = await step(request, login)
        except CarouselError as error:
            response = web.Response(status=error.http_status, text=f"Not signed in: {error}.\n")
        response.headers.update(_HEADERS | {"X-Content-Type-Options": "nosniff"})
        return response

    async def _begin(self, request: web.Request, login: Login) -> web.Response:
        purpose = "command" if request.query.get("for") == "command" else "page"
        # The cookie must be set under the host name to which the issuer will return the browser.
        if not (self._leading() and "at_leader" in request.query):
            return self._to_the_leader(purpose)
        issuer = await asyncio.to_thread(self._issuer, login)
        begun = await issuer.begin(self._callback)
        response = _redirect(begun["url"])
        response.set_cookie(
            COOKIE,
            ".".join([purpose, begun["state"], begun["nonce"], begun["code_verifier"]]),
            max_age=COOKIE_AGE_S,
            path=LOGIN_PATH,
            secure=self._site.cluster.tls,
            httponly=True,
            samesite="Lax",
        )
        return response

    async def _finish(self, request: web.Request, login: Login) -> web.Response:
        query = request.query
        match request.cookies.get(COOKIE, "").split("."):
            case [purpose, state, nonce, verifier] if state and state == query.get("state"):
                pass
            case _ if "error" not in query:
                raise BadInput("this sign-in began elsewhere, or over 10 minutes ago: begin again")
        if "error" in query or "code" not in query:
            raise Forbidden(f"the issuer has refused ({query.get('error', 'no code')[:100]!r})")
        if (leading := self._leading()) is None:
            return self._to_the_leader(purpose)
        issuer = await asyncio.to_thread(self._issuer, login)
        claims = await issuer.claims(self._callback, query["code"], verifier, nonce)
        token = security.new_personal_token()
        command = _sign_in(login, claims, token, leading.leader.now())
        await leading.leader.ask(leading.engine.command, command, None)
        response = _redirect(f"/#token={token}") if purpose == "page" else _shown(command, token)
        response.del_cookie(COOKIE, path=LOGIN_PATH)
        return response

    def _issuer(self, login: Login) -> "Issuer":
        """Call this in a thread: the import takes 0.2 s, and the system's authorities 0.05 s."""
        from carousel.coordinator.issuer import Issuer

        return Issuer(self._site, login)

    @property
    def _callback(self) -> str:
        return self._site.url(self._site.coordinator(self._name)) + CALLBACK_PATH

    def _to_the_leader(self, purpose: str) -> web.Response:
        leader = self._name if self._leading() else self._leader()
        if leader is None or (leader == self._name and not self._leading()):
            raise Unavailable("the cluster has no leader just now: load this page again")
        url = self._site.url(self._site.coordinator(leader))
        return _redirect(f"{url}{LOGIN_PATH}?for={purpose}&at_leader")


def _sign_in(login: Login, claims: Mapping[str, Any], token: str, now: float) -> logins.SignIn:
    if not isinstance(name := claims.get(login.name_claim), str):
        raise Forbidden(
            f"the issuer's ID token has no {login.name_claim!r}. An operator must change "
            "`name_claim` or `scopes` in [login]"
        )
    grant = _grant(login, name, claims.get(login.groups_claim))
    return logins.SignIn(
        name=name,
        subject=f"{claims['iss']} {claims['sub']}",
        role=grant.role,
        group=grant.group,
        sha256=security.digest(token),
        expires_at=now + login.lifetime_s,
    )


def _grant(login: Login, name: str, groups: object) -> Grant:
    """Return the highest role that the groups give. Of equal ones, the first in the file counts."""
    theirs = groups if isinstance(groups, list) else [] if groups is None else [groups]
    grants = [grant for group, grant in login.groups.items() if group in theirs]
    if not grants:
        raise Forbidden(
            f"no group of {name} has a role here. The issuer's {login.groups_claim!r} gives "
            f"{', '.join(map(str, theirs)) or 'none'}. Ask an operator to add one to [login.groups]"
        )
    return max(grants, key=lambda grant: get_args(PersonRole).index(grant.role))


def _redirect(url: str) -> web.Response:
    return web.Response(status=303, headers={"Location": url})


def _shown(signed: logins.SignIn, token: str) -> web.Response:
    return web.Response(
        text=f"You are {signed.name}, with the role {signed.role}, until "
        f"{moment(signed.expires_at)}.\nPaste this token where `carousel login` asks for it. "
        f"Give it to nobody else.\n\n{token}\n"
    )


async def session(leading: LeaderContext, request: web.Request) -> Session:
    """Return who holds the request's named token, and the files that their folder needs."""
    people, site = leading.catalog.site.people, leading.site
    if (token := people.tokens.get(security.digest(http.token_of(request)))) is None:
        raise BadInput("this is a role's token, and not a person's: sign in with a browser")
    return Session(
        name=token.name,
        role=token.role,
        group=people.groups.get(token.name) or None,
        expires_at=token.expires_at,
        cluster_toml=(site.folder / FILE_NAME).read_text("utf-8-sig"),
        authority=security.authority_files(site, security.AUTHORITY).certificate.read_text(),
    )


async def end_expired(leader: Leader) -> NoReturn:
    while True:
        await asyncio.sleep(EXPIRE_EVERY_S)
        if logins.expired(leader.catalog, leader.now()):
            leader.feed(lambda now: leader.engine.at(now).tokens.end_expired())
