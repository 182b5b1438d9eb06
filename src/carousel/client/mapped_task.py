"""The module that `Client.map` sends to the workers, beside the pickled function and cloudpickle.

It runs under the task's own Python, and so imports nothing of Tape Carousel.
"""

import pickle
import sys
from pathlib import Path
from typing import Any

import cloudpickle

FUNCTION, RESULT = "function.pickle", "result.pickle"
PYTHON = f"{sys.version_info.major}.{sys.version_info.minor}"


def pack(function: Any) -> bytes:
    return pickle.dumps((PYTHON, cloudpickle.dumps(function)), protocol=4)


def unpack(sent: Path) -> Any:
    """Load the function anew, so that no task sees what an earlier one did to its globals."""
    python, function = pickle.loads((sent / FUNCTION).read_bytes())
    if python != PYTHON:  # its byte code could crash this one, or mean something else
        sys.exit(
            f"the function comes from Python {python}, and {sys.executable} is {PYTHON}: "
            "give `map` a `container`, or an `env` whose PATH leads to the same version"
        )
    return pickle.loads(function)


def run(task: Any) -> None:
    result = unpack(task.sent)(*task.inputs, **task.columns)
    with open(task.output / RESULT, "wb") as file:
        cloudpickle.dump(result, file)
