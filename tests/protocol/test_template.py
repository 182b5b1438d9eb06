from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from carousel.errors import BadInput
from carousel.protocol.template import Template
from tests.support.templates import fill


def test_placeholders():
    words = ["x", "{inputs}", "--dark={input1}", "{output}/{input_stem}.{task}", "{campaign}"]
    assert fill(words).argv == [
        *("x", "/s/in/0/a.fits", "/s/in/1/b.fits", "--dark=/s/in/1/b.fits", "/s/out/a.7", "reco")
    ]


def test_redirects_need_no_shell():
    call = fill(["gzip", "<", "{input}", ">", "{output}/{input_name}.gz"], ["{input_name}.gz"])
    assert (call.argv, call.stdin) == (["gzip"], "/s/in/0/a.fits")
    assert call.stdout == call.required[0] == "a.fits.gz"


def test_other_braces_are_left_alone():
    words = ["awk", "{print}", '{"a": {"b": 1}}', "${input}", "{}"]
    assert fill([*words, "{{input}}"]).argv == [*words, "{input}"]


@pytest.mark.parametrize(
    ("command", "required", "message"),
    [
        (["x", "{inptu}"], [], r"Write \{input\}"),
        (["x", "{OUTPUT}"], [], r"Write \{output\}"),
        (["x", "--in={inputs}"], [], "a word of its own"),
        (["x", ">", "../up"], [], "inside the output folder"),
        (["x", ">", "/etc/x"], [], "inside the output folder"),
        (["x", ">", "{input}.gz"], [], "inside the output folder"),
        (["x"], ["{output}"], "inside the output folder"),
        (["x\0"], [], "NUL"),
        ([""], [], "no program"),
    ],
)
def test_bad_commands_are_refused(command, required, message):
    with pytest.raises(BadInput, match=message):
        Template(command, required)


def test_a_script_keeps_the_letters_of_any_alphabet():
    """Encoded, a name of 43 Cyrillic letters would be too long for a file."""
    call = fill(["{script}", "x {input_name}"], name="/raw/Я+é=1\xa0 $;")
    assert call.script == "x Я+é=1%C2%A0%20%24%3B"


def test_a_task_with_too_few_inputs_is_told_so():
    with pytest.raises(BadInput, match="too few inputs"):
        fill(["x", "{input2}"])


@settings(derandomize=True, max_examples=300, deadline=None)
@given(st.text("./-@a '$;{}\0é", max_size=8))
def test_a_name_never_escapes_or_becomes_an_option(name):
    words = ["{task}", "{input_name}", "{input_stem}"]
    for placeholder in words:
        call = fill(["x", placeholder, ">", placeholder], task=name, name=name)
        assert not call.argv[1].startswith(("-", "@"))
        for path in (call.argv[1], call.stdout, Template(["x"], []).file_name(name)):
            assert Path("/nowhere", path).resolve().parent == Path("/nowhere")
