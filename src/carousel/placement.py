"""Where the files of an output go in a folder or a bucket, by a template such as {task}/{file}."""

import hashlib
import re
from pathlib import PurePosixPath

from carousel.errors import BadInput

FIELDS = ("campaign", "task", "file", "input_dir", "input_name", "input_stem")
MAX_NAME_BYTES = 255

_FIELD = re.compile(r"\{([^{}]*)\}")
_UNSAFE = re.compile(r"[%/\\\x00-\x1f\x7f]|^\.")


class Placement:
    """`{file}` is a file's path inside its output, and `{input_...}` are of the first input."""

    def __init__(self, template: str) -> None:
        self._template = template
        used = set(_FIELD.findall(template))
        if unknown := used - set(FIELDS):
            known = ", ".join(f"{{{field}}}" for field in FIELDS)
            raise BadInput(f"the path {template!r} has {{{min(unknown)}}}; it may use {known}")
        if template.startswith("/") or ".." in template.split("/") or not used:
            raise BadInput(
                f"the path {template!r} must be relative, and have a field like {{file}}"
            )
        self.needs_input = any(field.startswith("input") for field in used)
        # Otherwise two files may get the same path, and the caller has to watch for that.
        self.distinct = "{task}" in template.split("/") and template.endswith("/{file}")

    def path(self, campaign: str, task: str, file: str, first_input: str = "") -> PurePosixPath:
        """Relative, and never outside the folder, whatever the names are."""
        source = PurePosixPath(first_input)
        values = {
            "campaign": campaign,
            "task": _one_name(task),
            "file": file,
            "input_dir": str(source.parent),
            "input_name": source.name,
            "input_stem": source.stem,
        }
        filled = _FIELD.sub(lambda match: values[match[1]], self._template)
        names = ["%2E." if name == ".." else name for name in filled.split("/")]
        return PurePosixPath(*(_shortened(name) for name in names))


def _one_name(text: str) -> str:
    """Different texts give different names, none of them hidden or special."""
    return _UNSAFE.sub(lambda match: f"%{ord(match[0]):02X}", text)


def _shortened(name: str) -> str:
    encoded = name.encode()
    if len(encoded) <= MAX_NAME_BYTES:
        return name
    digest = hashlib.sha256(encoded).hexdigest()[:32]
    return f"{encoded[: MAX_NAME_BYTES - len(digest) - 1].decode(errors='ignore')}~{digest}"
