"""Runs a campaign's commands inside its `container`, under Apptainer."""

import contextlib
import hashlib
import os
from collections.abc import Mapping

from msgspec.structs import replace

from carousel.worker.orders import Order

PASSED_IN = "APPTAINERENV_"  # before the name of a variable that is to be set inside
SOFTWARE = "/cvmfs"
HEADER_BYTES = 4_096  # of an image's file, with its id and the time of its build


def outside(pilots: Mapping[str, str], inside: Mapping[str, str]) -> dict[str, str]:
    """Return Apptainer's own environment, by which the command gets the variables `inside`."""
    passed = {x if x.startswith("APPTAINER") else PASSED_IN + x: inside[x] for x in inside}
    return {**pilots, **passed}


class Container:
    def __init__(self, image: str, home: str | None, may_use_setuid: bool) -> None:
        self._image = image
        self.build = ""  # of the image, when a command last started in it
        # Without the first, a shell would expand the variables' values, and so run a task's name.
        self._options = ["--no-eval", "--cleanenv", "--no-home"]
        self._options += ["--userns"] * (not may_use_setuid)
        self._options += [f"--home={home}"] * bool(home)  # it refuses that variable
        self._options += [_mount(SOFTWARE)] * os.path.isdir(SOFTWARE)

    def around(self, order: Order, scratch: str) -> Order:
        """Return the order that runs this one inside, with each path as it is outside."""
        self.build = build_of(self._image)
        options = [*self._options, *["--nv"] * order.has_gpus, _mount(scratch), "--pwd", order.cwd]
        env = {x if x == "PATH" else PASSED_IN + x: value for x, value in order.env.items()}
        argv = ["apptainer", "--quiet", "exec", *options, self._image, *order.argv]
        return replace(order, argv=argv, env=env)


def build_of(image: str) -> str:
    """Return what differs once an image is built anew, and not between its copies, if a folder's
    copy keeps its time. It is empty for a URL, and for an image that Apptainer will not find.
    """
    with contextlib.suppress(OSError):
        if os.path.isdir(image):
            return f"folder of {int(os.stat(image).st_mtime)}"
        with open(image, "rb") as file:
            header = hashlib.sha256(file.read(HEADER_BYTES)).hexdigest()[:16]
            return f"{header} of {os.fstat(file.fileno()).st_size}"
    return ""


def _mount(path: str) -> str:
    quoted = path.replace('"', '""')
    return f'--mount=type=bind,"source={quoted}","destination={quoted}"'
