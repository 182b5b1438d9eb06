"""Operating errors: each has a stable code, and a message that says what to do next."""

from typing import ClassVar


class CarouselError(Exception):
    """Something a user or an operator can put right. Bugs raise other exceptions."""

    code: ClassVar[str] = "error"
    http_status: ClassVar[int] = 500


class Internal(CarouselError):
    """A bug, or damage, made one piece of work fail. The server's log has the traceback."""

    code, http_status = "internal", 500


class BadInput(CarouselError):
    """A file, an option or a request is wrong. Nothing was changed."""

    code, http_status = "bad_input", 400


class Forbidden(CarouselError):
    """The token is missing, wrong, or not allowed to do this."""

    code, http_status = "forbidden", 403


class NotFound(CarouselError):
    """No such campaign, task, file, cartridge, node or copy."""

    code, http_status = "not_found", 404


class Conflict(CarouselError):
    """The request is well formed, but clashes with what the cluster holds."""

    code, http_status = "conflict", 409


class TooLarge(CarouselError):
    """The request is past a stated limit of size."""

    code, http_status = "too_large", 413


class VersionMismatch(CarouselError):
    """A stored format or a peer's protocol is not one that this release knows."""

    code, http_status = "version_mismatch", 426


class TooFast(CarouselError):
    """The request is past a stated limit of rate."""

    code, http_status = "too_fast", 429


class Corrupt(CarouselError):
    """Bytes do not match their recorded size or checksum."""

    code, http_status = "corrupt", 502


class Unavailable(CarouselError):
    """No leader, no majority, or a node is out of reach. The same request may work later."""

    code, http_status = "unavailable", 503


class NoRoom(CarouselError):
    """A buffer share or an output area is full."""

    code, http_status = "no_room", 507


class Incomplete(CarouselError):
    """Some of a map's tasks have no result."""

    code = "incomplete"


def from_code(code: str, message: str) -> CarouselError:
    """Rebuild an error that crossed the network."""
    kinds = {kind.code: kind for kind in CarouselError.__subclasses__()}
    return kinds.get(code, CarouselError)(message)
