"""Reads WebDAV's listing of a folder as it arrives, since one folder may have a million files."""

import codecs
import contextlib
import email.utils
import re
from functools import partial
from typing import Any
from urllib.parse import unquote
from xml.etree import ElementTree

from carousel.errors import Unavailable
from carousel.storage import pull
from carousel.tape.gateway.adapter import Entry, NotDone, Page, Refused, ReplyLost

_CHECKSUMS = "{http://www.dcache.org/2013/webdav}Checksums"  # other servers say that they lack it
QUESTION = (
    b'<?xml version="1.0" encoding="utf-8"?><propfind xmlns="DAV:"><prop><resourcetype/>'
    b'<getcontentlength/><getlastmodified/><Checksums xmlns="http://www.dcache.org/2013/webdav"/>'
    b"</prop></propfind>"
)
# XRootD sends a name's bytes as they are. Those that XML cannot hold pass the parser in hex.
_NOT_XML = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f\x7f\ud800-\udfff\ufffe\uffff]")
_IN_HEX = re.compile(r"\x7f([0-9a-f]{4})")
# After a name with a line break, it gives each further member's facts in place of its name.
_FACTS = re.compile(r"/-?\d{9,} \d+ \d+ \d+( \d+ \d+ 0[0-7]+ \S+ \S+)?$")

plain = partial(unquote, errors="surrogateescape")


class Reader:
    """Turns the answer about a folder into pages, with names as the server spells them."""

    def __init__(self, path: str) -> None:
        self._parts, self._path = _parts(path), path
        self._parser: Any = ElementTree.XMLPullParser(["start", "end"])
        self._top: Any = None  # the outermost element
        self._decoder = codecs.getincrementaldecoder("utf-8")("surrogateescape")
        self._held: ElementTree.Element | None = None  # a member, until the next shows it sound
        self._is_garbled = False

    def feed(self, chunk: bytes) -> Page:
        """Return what this piece completes. An empty one is the answer's end."""
        page = Page([], [], [], [])
        text = _NOT_XML.sub(lambda it: f"\x7f{ord(it[0]):04x}", self._decoder.decode(chunk))
        try:
            self._parser.feed(text) if chunk else self._parser.close()
            for event, element in self._parser.read_events():
                self._top = element if self._top is None else self._top
                if self._top.tag != "{DAV:}multistatus":
                    raise ElementTree.ParseError("it is not WebDAV's")
                if event == "end" and element.tag == "{DAV:}response":
                    self._hold(page, element)
                    self._top.clear()
        except ElementTree.ParseError as error:
            raise ReplyLost(f"the listing of {self._path} makes no sense: {error}") from None
        if not chunk:
            self._hold(page, None)
        return page

    def _hold(self, page: Page, response: ElementTree.Element | None) -> None:
        if self._is_garbled:
            return
        if response is not None and _FACTS.search(response.findtext("{DAV:}href", "")):
            self._is_garbled = True
            page.failed.append(("", Refused("a name with a line break garbles its listing")))
        elif self._held is not None:
            self._add(page, self._held)
        self._held = response

    def _add(self, page: Page, response: ElementTree.Element) -> None:
        said = {it.tag: (it.text or "") for it in response.iter() if it.text or not len(it)}
        href = _IN_HEX.sub(lambda it: chr(int(it[1], 16)), said.get("{DAV:}href", ""))
        parts, size = _parts(href)[2 * href.startswith(("http://", "https://")) :], None
        is_folder = "{DAV:}collection" in said
        with contextlib.suppress(ValueError):
            size = int(said.get("{DAV:}getcontentlength", ""))
        failure = None if is_folder or size is not None else _failure(response)
        if self._is_ours(parts):
            if not is_folder:
                page.failed.append(("", failure or Refused("it is not a folder")))
        elif not self._is_ours(parts[:-1]):
            page.failed.append(("", Refused(f"its listing has {href!r}, which is not in it")))
        elif is_folder:
            page.folders.append(parts[-1])
        elif failure:
            page.failed.append((parts[-1], failure))
        elif size is None:
            page.skipped.append((parts[-1], "the site gives no size"))
        else:
            time = email.utils.parsedate_tz(said.get("{DAV:}getlastmodified"))
            modified_s = email.utils.mktime_tz(time) if time else 0
            adler32 = pull.adler32_in([said.get(_CHECKSUMS, "")])
            page.files.append(Entry(parts[-1], size, modified_s, adler32))

    def _is_ours(self, parts: list[str]) -> bool:
        same_depth = len(parts) == len(self._parts)
        return same_depth and self._parts in (parts, list(map(unquote, parts)))


def _failure(response: ElementTree.Element) -> NotDone | Refused | None:
    """Give the error that the site has for a member, unless that only says that it is absent."""
    for status in response.iter("{DAV:}status"):
        code = "".join((status.text or "").split()[1:2])
        detail = f"the site gives it the status {code}"
        if code.startswith("5") or code in ("401", "429"):
            return NotDone(Unavailable(detail))
        if not code.startswith("2") and code not in ("404", "410"):
            return Refused(detail)
    return None


def names_in(page: Page) -> list[str]:
    return [*(file.name for file in page.files), *page.folders]


def unquoted(page: Page) -> Page:
    files = [file._replace(name=plain(file.name)) for file in page.files]
    return page._replace(files=files, folders=list(map(plain, page.folders)))


def without(page: Page, names: set[str], why: str) -> Page:
    """Return the page with these files and folders skipped."""
    return page._replace(
        files=[file for file in page.files if file.name not in names],
        folders=[folder for folder in page.folders if folder not in names],
        skipped=[*page.skipped, *((name, why) for name in sorted(names))],
    )


def _parts(path: str) -> list[str]:
    return [part for part in path.split("/") if part]
