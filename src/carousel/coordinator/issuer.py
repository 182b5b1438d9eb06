"""The site's OpenID Connect issuer, through Authlib: the code flow, with PKCE and a nonce."""

import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import httpx2
from authlib.common.errors import AuthlibBaseError
from authlib.integrations.base_client import BaseApp, FrameworkIntegration
from authlib.integrations.base_client.async_app import AsyncOAuth2Mixin
from authlib.integrations.base_client.async_openid import AsyncOpenIDMixin
from authlib.integrations.httpx_client import AsyncOAuth2Client

from carousel.config import Login, Site
from carousel.errors import Forbidden, Unavailable
from carousel.net import security

TIMEOUT_S = 10
# Authlib would take any that the issuer lists, even "none".
ALGORITHMS = [f"{family}{bits}" for family in ("RS", "PS", "ES") for bits in (256, 384, 512)]


class _App(AsyncOAuth2Mixin[Any], AsyncOpenIDMixin, BaseApp[Any]):
    client_cls = AsyncOAuth2Client


class Issuer:
    """For one request. Nothing is cached, so a key that the issuer has withdrawn is never used."""

    def __init__(self, site: Site, login: Login) -> None:
        self._login, secret = login, security.login_secret_path(site)
        authorities = login.authorities and site.folder / login.authorities
        self._app = _App(
            FrameworkIntegration("carousel"),
            client_id=login.client_id,
            client_secret=security.private(secret).read_text().strip() if secret.exists() else None,
            server_metadata_url=f"{login.issuer.rstrip('/')}/.well-known/openid-configuration",
            client_kwargs={
                "scope": " ".join(dict.fromkeys(["openid", *login.scopes])),
                "code_challenge_method": "S256",
                "timeout": TIMEOUT_S,
                "verify": ssl.create_default_context(cafile=authorities),
            },
        )

    async def begin(self, callback: str) -> dict[str, str]:
        """Return the `url` for the browser, with the `state`, `nonce` and `code_verifier`."""
        with self._explained():
            return await self._app.create_authorization_url(callback)

    async def claims(self, callback: str, code: str, verifier: str, nonce: str) -> dict[str, Any]:
        """Return the claims of the ID token that the code buys, once they are proven."""
        with self._explained():
            token = await self._app.fetch_access_token(callback, code=code, code_verifier=verifier)
            self._app.server_metadata["id_token_signing_alg_values_supported"] = ALGORITHMS
            required: Any = {
                "iss": {"essential": True, "value": self._app.server_metadata["issuer"]},
                "aud": {"essential": True, "value": self._login.client_id},
            }
            claims = await self._app.parse_id_token(token, nonce, required)
        if claims is None:
            raise Forbidden(f"{self._login.issuer} gave no ID token, so you are not signed in")
        return dict(claims)

    @contextmanager
    def _explained(self) -> Iterator[None]:
        issuer = self._login.issuer
        try:
            yield
        except AuthlibBaseError as error:
            raise Forbidden(f"the answer of {issuer} is refused ({error}): sign in again") from None
        except (httpx2.HTTPError, ValueError) as error:
            raise Unavailable(
                f"{issuer} does not answer as an issuer does ({type(error).__name__}). Try again "
                "later. Tokens from earlier sign-ins still work"
            ) from None
