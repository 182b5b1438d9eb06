"""The forms in which a task may write its counters."""

import pytest

from carousel.errors import BadInput
from carousel.protocol.counters import from_file


@pytest.mark.parametrize(
    "text",
    [
        "events 12\nweight 0.3\n",
        "\ufeffevents=12\r\n\r\n  weight = .1\r\nweight: 2e-1",
        "events\t+015\nweight 0.3\nevents -3.0",
        '{"events": 12,\n "weight": 0.3}\n',
    ],
)
def test_each_form_reads_alike(text):
    assert from_file(text.encode()) == '{"events":12,"weight":0.3}'


def test_no_digit_is_lost():
    assert from_file(b"x 1e30\nx 1e-30") == '{"x":1' + "0" * 30 + "." + "0" * 29 + "1}"


@pytest.mark.parametrize(
    "text",
    [
        *("events", "events ", "12", "12 events", "events 1,200", "events 1 2", "events nan"),
        *("events 1e999", "events 1_000", 'a"b 1', '{"a": null}', '{"a": true}', '{"a": NaN}'),
        *('{"a": {"b": 1}}', '{"a": 1}\n{"a": 2}', "\n".join(f"c{n} 1" for n in range(101))),
    ],
)
def test_anything_else_is_refused(text):
    with pytest.raises(BadInput):
        from_file(text.encode())
