"""Decides who may ask a storage node for what."""

import msgspec

from carousel import protocol
from carousel.config import Site
from carousel.errors import BadInput, Forbidden, Unavailable, VersionMismatch
from carousel.net import renewal, security
from carousel.net.security import Access
from carousel.protocol.storage import OutputKey
from carousel.storage.readers import Readers
from carousel.transfer import wire

MAX_ID = 2**63 - 1

_READ_OUTPUTS = (wire.GetOutput, wire.CheckOutput)
_READ_ALL = (wire.GetCopy, wire.FindCopy, wire.CheckCopy, *_READ_OUTPUTS)
# The tape service and other storage nodes share the role `node`.
MAY_ASK: dict[Access, tuple[type, ...]] = {
    "node": (wire.PutCopy, wire.PullCopy, wire.DropPull, wire.PutTrust, *_READ_ALL),
    "worker": (wire.PutOutput, wire.HoldRoom, *_READ_ALL),
    "operator": (wire.GetCopy, wire.CheckCopy, *_READ_OUTPUTS),
    "reader": _READ_OUTPUTS,
}
MAY_ASK["worker"] += wire.GetCopies, wire.PutOutputs
_ALL_MAY_ASK = (wire.Probe, wire.IsBusy, wire.Lap, wire.Ping)


class Vetting:
    def __init__(self, site: Site, readers: Readers) -> None:
        self.stopping = False  # every request is then refused
        self._roles, self._readers = renewal.Roles(site), readers

    def check(self, request: wire.Request | wire.StreamRequest, role: Access) -> None:
        if self.stopping:
            raise Unavailable("the storage node is stopping")
        if not isinstance(request, (MAY_ASK.get(role, ()), _ALL_MAY_ASK)):
            raise Forbidden(f"the {role} token may not ask for {type(request).__name__}")
        if isinstance(request, wire.GetOutput) and role == "worker" and not request.sha256:
            raise Forbidden("the worker token reads only the outputs that are its tasks' inputs")
        for put in request.outputs if isinstance(request, wire.PutOutputs) else ():
            self.check(put, role)
        key: OutputKey | None = getattr(request, "key", None)
        if key and not 0 <= key.campaign | key.task | key.attempt <= MAX_ID:
            raise BadInput(f"{key} is out of range")

    def request_in(self, opening: wire.Opening) -> wire.StreamRequest:
        """Return the opening's request, if its token may make it."""
        role: Access | None = self._roles.of(opening.token)
        if opening.token.startswith(security.PERSONAL_PREFIX):
            role = self._readers.identify(opening.token).role
        if role is None:
            raise self._roles.refusal(opening.token)
        if opening.protocol != protocol.VERSION:
            raise VersionMismatch(
                f"the storage node speaks protocol {protocol.VERSION} and the caller "
                f"{opening.protocol}: upgrade the older"
            )
        try:
            request: wire.StreamRequest = wire.decode_stream_request(opening.request)
        except msgspec.DecodeError as error:
            raise BadInput(f"not a request: {error}") from None
        self.check(request, role)
        return request
