"""Carries the global settings of well-known libraries from the caller to its tasks.

A setting goes only if it is not the library's default, so a task imports no library needlessly.
"""

from __future__ import annotations

import contextlib
import importlib
import pickle
import pkgutil
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

_NUMPY_ERRORS = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_XARRAY = {"keep_attrs": "default", "arithmetic_join": "inner", "arithmetic_broadcast": True}
_DECIMAL = "prec", "rounding", "Emin", "Emax", "clamp", "traps"


class _Library(NamedTuple):
    changed: Callable[[Any], Any]  # gives the module's settings, or a false value for its defaults
    applying: Callable[[Any, Any], Any]  # gives a context manager for those


def _other_than(defaults: dict[str, Any], values: Any) -> dict[str, Any]:
    return {key: values[key] for key, it in defaults.items() if key in values and values[key] != it}


def _numpy_errors(numpy: Any) -> dict[str, str]:
    """The modes that call the caller's handler become errors, since the handler is not sent."""
    changed = _other_than(_NUMPY_ERRORS, numpy.geterr())
    return {key: "raise" if it in ("call", "log") else it for key, it in changed.items()}


def _decimal_context(decimal: Any) -> Any:
    its = decimal.getcontext()
    usual = decimal.Context(28, decimal.ROUND_HALF_EVEN, -999_999, 999_999)
    return any(getattr(its, key) != getattr(usual, key) for key in _DECIMAL) and its


def _pandas_options(pandas: Any) -> list[Any]:
    config = pandas._config.config
    values = {
        key: (config._get_root(key), it.defval)
        for key, it in config._registered_options.items()
        if key.startswith(("mode.", "future.", "compute."))
    }
    return [
        x
        for key, ((root, last), usual) in values.items()
        if root[last] != usual
        for x in (key, root[last])
    ]


def _cosmology(cosmology: Any) -> Any:
    its = cosmology.default_cosmology._value
    return its is not None and its != cosmology.Planck18 and [its]


def _warning_filters(_: Any) -> list[Any]:
    """Only a filter that raises an error changes a result. It may rest on the others' order."""
    filters = [
        (
            action,
            getattr(text, "pattern", text),
            f"{kind.__module__}:{kind.__qualname__}",
            where,
            line,
        )
        for action, text, kind, where, line in warnings.filters
        if isinstance(kind, type)
    ]
    return filters if any(it[0] == "error" for it in filters) else []


@contextlib.contextmanager
def _filtering(_: Any, filters: list[Any]) -> Iterator[None]:
    with warnings.catch_warnings():
        for action, text, kind, where, line in reversed(filters):
            if action == "error" or kind.partition(":")[0] in sys.modules:
                with contextlib.suppress(ImportError, AttributeError, ValueError):  # never raised
                    module = getattr(where, "pattern", where) or ""
                    category = pkgutil.resolve_name(kind)
                    warnings.filterwarnings(action, text or "", category, module, line)
        yield


_LIBRARIES = {
    "numpy": _Library(_numpy_errors, lambda numpy, it: numpy.errstate(**it)),
    "decimal": _Library(_decimal_context, lambda decimal, it: decimal.localcontext(it)),
    "pandas": _Library(_pandas_options, lambda pandas, it: pandas.option_context(*it)),
    "xarray": _Library(
        lambda xarray: _other_than(_XARRAY, xarray.get_options()),
        lambda xarray, it: xarray.set_options(**it),
    ),
    "astropy.cosmology": _Library(_cosmology, lambda its, it: its.default_cosmology.set(*it)),
    "warnings": _Library(_warning_filters, _filtering),
}


def changed() -> dict[str, bytes]:
    """Return the caller's settings, pickled for each library."""
    loaded = ((name, it) for name, it in _LIBRARIES.items() if name in sys.modules)
    return {
        name: pickle.dumps(its) for name, it in loaded if (its := it.changed(sys.modules[name]))
    }


def apply(settings: dict[str, bytes], until: contextlib.ExitStack) -> None:
    """A library that the task's Python lacks can change no result there, and is passed over."""
    for name, its in settings.items():
        try:
            module = importlib.import_module(name)
        except ImportError:
            continue
        until.enter_context(_LIBRARIES[name].applying(module, pickle.loads(its)))
