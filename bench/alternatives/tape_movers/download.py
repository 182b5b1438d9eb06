"""A large file's download from the site, on a blocking socket.

Through the event loop each byte is copied again and again, and changes threads. Here the thread
that sends it on reads it, into one buffer.
"""

import ssl
import urllib.request
from email.message import Message
from http.client import HTTPException, HTTPMessage, HTTPResponse
from typing import IO
from urllib.error import HTTPError

from yarl import URL

SILENCE_S = 300


class SourceBroke(Exception):
    """A download failed. Not a CarouselError, so that it is never put down to a storage node."""

    def __init__(self, detail: str, status: int = 0) -> None:
        super().__init__(detail)
        self.status = status  # the site's, if it answered


class _Redirects(urllib.request.HTTPRedirectHandler):
    def redirect_request(
        self,
        req: urllib.request.Request,
        fp: IO[bytes],
        code: int,
        msg: str,
        headers: HTTPMessage,
        newurl: str,
    ) -> urllib.request.Request | None:
        """The token is for the site's own host and port alone."""
        onward = super().redirect_request(req, fp, code, msg, headers, newurl)
        if onward and URL(newurl).origin() != URL(req.full_url).origin():
            onward.remove_header("Authorization")
        return onward


class Download:
    """Every call blocks, and raises SourceBroke. No error names the address of a redirect, which
    can carry a secret.
    """

    def __init__(self, url: URL, headers: dict[str, str], context: ssl.SSLContext) -> None:
        self._url = url
        opener = urllib.request.OpenerDirector()  # `build_opener` would add proxies and FTP
        for handler in (
            urllib.request.HTTPHandler(),
            urllib.request.HTTPSHandler(context=context),
            urllib.request.UnknownHandler(),
            urllib.request.HTTPErrorProcessor(),
            urllib.request.HTTPDefaultErrorHandler(),
            _Redirects(),
        ):
            opener.add_handler(handler)
        try:
            request = urllib.request.Request(str(url), headers=headers)
            self._response: HTTPResponse = opener.open(request, timeout=SILENCE_S)
        except HTTPError as refusal:
            refusal.close()
            raise SourceBroke(f"GET {url} answered {refusal.code}", refusal.code) from None
        except (OSError, HTTPException, ValueError) as error:
            raise SourceBroke(f"GET {url} failed: {type(error).__name__}") from None
        if self._response.status != 200:
            self.close()
            status = self._response.status
            raise SourceBroke(f"GET {url} answered {status}", status)
        self.headers: Message = self._response.headers

    def read_into(self, space: memoryview) -> int:
        try:
            count = self._response.readinto(space)
        except (OSError, HTTPException) as error:
            raise SourceBroke(f"GET {self._url} broke off: {type(error).__name__}") from None
        if not count and self._response.length:
            raise SourceBroke(f"GET {self._url} broke off: the site hung up")
        return count

    def close(self) -> None:
        self._response.close()
