"""Which commands account for all the inputs of their tasks."""

import pytest

from carousel.errors import BadInput
from carousel.protocol.arity import Arity, Naming, check, check_outputs
from carousel.protocol.commands import Reading
from carousel.protocol.shell import SCRIPT
from carousel.protocol.worker import Input, OutputPart

SHARED, PAIRS, TABLE = Arity(followed=True), Arity(2, 2, True), Arity(2, 3)
FOURS, UNEVEN = Arity(4, 4, True, True), Arity(3, 4, True, True)
RAW = Reading(campaign="a", with_raw=True)
UNREAD, SHIFTED = "would pass for done unread", "may be the wrong file"


@pytest.mark.parametrize(
    ("script", "arity", "refusal"),
    [
        ("{input}", SHARED, None),
        ("{input} {input1}", SHARED, None),
        ("{input} {input1}", PAIRS, None),
        ("{input} {input0}", PAIRS, UNREAD),
        ("$CAROUSEL_INPUT", PAIRS, UNREAD),
        ("{input} $CAROUSEL_INPUTS_FILE", PAIRS, UNREAD),
        ("{input0} $CAROUSEL_INPUTS_FILE", PAIRS, None),
        ("{input}", TABLE, UNREAD),
        ("{input} {input1}", TABLE, UNREAD),
        ("{input0}", TABLE, None),
        ("{input1}", PAIRS, UNREAD),
        ("{input1} {input2}", TABLE, UNREAD),
        ("{input0} {input2}", TABLE, None),
        ("{input} {inputs}", TABLE, UNREAD),
        ("{input0} {inputs}", TABLE, None),
        ("{input} {input1}", FOURS, SHIFTED),
        ("{input0} {input1}", FOURS, SHIFTED),
        ("{inputs} {input1}", FOURS, SHIFTED),
        ("{input} {input4}", FOURS, UNREAD),
        ("{inputs} {input4}", FOURS, None),
        ("{inputs} {input4}", UNEVEN, SHIFTED),
        ("{input0} {input1}", Arity(1, 2, followed=True), SHIFTED),
        ("{input0} {input1}", Arity(2, 3, followed=True), None),
        ("{input0} {input3}", Arity.of_step(RAW, TABLE), SHIFTED),
        ("{input}", Arity.of_step(RAW, Arity()), UNREAD),
        ("{input} {input1}", Arity.of_step(RAW, Arity()), None),
        ("{input} {input1}", Arity.of_step(RAW, PAIRS), SHIFTED),
        ("{input} {input1}", Arity.of_step(Reading(campaign="a", group_by="all"), PAIRS), UNREAD),
        ("{input} {input1}", Arity.of_step(Reading(campaign="a", shared=["/b"]), PAIRS), None),
    ],
)
def test_a_command_is_refused_only_if_it_passes_over_or_mistakes_inputs(script, arity, refusal):
    if refusal is None:
        check(["cat", *script.split()], arity)
    else:
        with pytest.raises(BadInput, match=refusal):
            check(["cat", *script.split()], arity)


@pytest.mark.parametrize(
    "script",
    [
        "# was: cat {inputs}\ncat {input}",
        "echo reading {inputs}; cat {input}",
        "cat {input}  # isn't {input1} needed?",
        "cat {input1};# or {input0}",
        "echo ' # ' && cat {input}",
        "sed 's/ #.*//' {input} # and {input1}",
        "python -c 'read(\"{input}\")  # not {input1}'",
        "awk '\n{ print }' {input}  # isn't {input1} needed?",
        "cat <<E\nit's\nE\ncat {input}  # isn't {input1} needed?",
    ],
)
def test_a_mere_mention_of_other_inputs_is_no_excuse(script):
    with pytest.raises(BadInput, match=UNREAD):
        check([SCRIPT, script], PAIRS)


@pytest.mark.parametrize(
    "script",
    [
        "# was: cat {input}\ncat {inputs}",
        "echo $# {input0}",
        "sed 's/ #.*//' {input0} {input1}",
        'sed "s/ #.*//" {input} {input1}  # it\'s both',
        "x=\"$(sed 's/ #.*//' {input0} {input1})\"",
        r"sed s/\ #.*// {input0} {input1}",
        "# it's both\ngrep -E '(#|;)' {input0} {input1}",
    ],
)
def test_a_comment_does_not_get_a_sound_script_refused(script):
    check([SCRIPT, script], PAIRS)


@pytest.mark.parametrize(
    ("script", "sound", "refused"),
    [
        ("{input0} {input1}", "rp rps rpss", "rpp rpps rrp rs"),
        ("{input} {input1} {input2}", "rpp rps rpss rrp", "rppp rpps rrpp"),
        ("{input0} {input2}", "rpp rps", "rppp rpps"),
        ("{inputs} {input1}", "rp rps rrpp", "rpp"),
        ("{input0}", "rp rpp rs", ""),
        ("{input0} {inputs_file}", "rp rpps", ""),
    ],
)
def test_a_number_stands_for_one_kind_of_file_in_every_task_of_a_step(script, sound, refused):
    """A task has raw files, its parent's, and shared ones."""

    def judge(kinds):
        part = OutputPart(0, 0, 0, 0, b"", [], b"")
        inputs = [Input(0, 0, "", 1, x == "s", part=None if x == "r" else part) for x in kinds]
        check_outputs(Naming.of([SCRIPT, script]), inputs)

    for kinds in sound.split():
        judge(kinds)
    for kinds in refused.split():
        with pytest.raises(BadInput, match="the parent's files are"):
            judge(kinds)
