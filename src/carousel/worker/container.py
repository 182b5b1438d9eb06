"""Runs a campaign's commands inside its `container`, under Apptainer."""

import os
from collections.abc import Mapping

from msgspec.structs import replace

from carousel.worker.orders import Order

PASSED_IN = "APPTAINERENV_"  # before the name of a variable that is to be set inside
SOFTWARE = "/cvmfs"


def outside(pilots: Mapping[str, str], inside: Mapping[str, str]) -> dict[str, str]:
    """Return Apptainer's own environment, by which the command gets the variables `inside`."""
    passed = {x if x.startswith("APPTAINER") else PASSED_IN + x: inside[x] for x in inside}
    return {**pilots, **passed}


class Container:
    def __init__(self, image: str, home: str | None, may_use_setuid: bool) -> None:
        self._image = image
        # Without the first, a shell would expand the variables' values, and so run a task's name.
        self._options = ["--no-eval", "--cleanenv", "--no-home"]
        self._options += ["--userns"] * (not may_use_setuid)
        self._options += [f"--home={home}"] * bool(home)  # it refuses that variable
        self._options += [_mount(SOFTWARE)] * os.path.isdir(SOFTWARE)

    def around(self, order: Order, scratch: str) -> Order:
        """Return the order that runs this one inside, with each path as it is outside."""
        options = [*self._options, *["--nv"] * order.has_gpus, _mount(scratch), "--pwd", order.cwd]
        env = {x if x == "PATH" else PASSED_IN + x: value for x, value in order.env.items()}
        argv = ["apptainer", "--quiet", "exec", *options, self._image, *order.argv]
        return replace(order, argv=argv, env=env)


def _mount(path: str) -> str:
    quoted = path.replace('"', '""')
    return f'--mount=type=bind,"source={quoted}","destination={quoted}"'
