"""The names and rows of the tape service's event logs.

Rows of the library, in full-scale seconds since the `origin` of their own log:

    origin       wall time, time scale
    mount        drive, cartridge, start
    unmount      drive, end
    read         drive, copy, file, start, end, aborted
    undelivered  copy

A row is written before any byte that it accounts for is sent. Behind the REST API the library
knows no copies or file ids, so its `read` has a serial number and a path. The gateway then adds

    copying      wall time, copy, file, path        its download is about to begin
    not_copied   copy                               the site sent nothing
    undelivered  copy
    data         the folder with its record of pins
"""

from carousel.protocol.tape import MAIN

LIBRARY_LOG, SITE_LOG, GATEWAY_LOG = "tape-library", "tape-site", "tape-gateway"


def log_of(library: str, kind: str) -> str:
    return kind if library == MAIN else f"library-{library}+{kind}"
