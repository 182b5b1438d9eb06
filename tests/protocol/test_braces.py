"""Which braces are placeholders, which are text, and which are refused."""

from pathlib import Path

import pytest

from carousel.errors import BadInput
from carousel.protocol import template
from carousel.protocol.braces import Scope

TABLE = Scope(columns=("first", "cut"), sent=("reco.py",))
FIELDS = {"first": "-5", "cut": "pt > 2/3", "dataset": "/Run/Muon"}


def fill(*words, scope=TABLE, required=(), **fields):
    template.check(words, required, scope)
    paths = [Path("/s/in/0/a")], Path("/s/inputs.json"), Path("/s/out")
    values = template.Values("reco", "7", 9, "/raw/a", *paths, FIELDS | fields)
    return template.Template(words, required, scope).fill(values)


@pytest.mark.parametrize(
    "word",
    [
        *("{input_dir}", "{revision}", "--skip={frist}", "{n}", "{file}", "{größe}"),
        *("{input-name}", "{task:04d}", "{input.stem}", "reco --skip {last} | sort"),
    ],
)
def test_an_unknown_placeholder_is_refused_and_its_double_is_the_text(word):
    doubled = word.replace("{", "{{").replace("}", "}}")
    key = doubled[doubled.index("{") : doubled.rindex("}") + 1]
    for command in (["x", word], ["{script}", f"true\nx {word}"], ["x", ">", word]):
        with pytest.raises(BadInput, match="there is no placeholder") as refusal:
            fill(*command)
        assert f"write {key} for the text itself" in str(refusal.value)
    assert fill("x", doubled).argv == ["x", word]


@pytest.mark.parametrize(
    "word",
    [
        *("{print}", "NR>1{print}", "/x/{next} {n++} END{exit}", "{print $1}", "{s+=$1}"),
        *('{"a": {"b": 1}}', "{}", "{a:.b}", "{{.Name}}", "a{3}", "a{{3}}", "[0-9]{2,4}"),
        *("echo ${first} ${x:-y} {a,b} {1..3} {a..z}; { true; }", "exec {fd}>log"),
        *("%{http_code}", r"\p{L}", "print $h{key}", "print(f'{x} {{y}}')", 'f"{last}"'),
    ],
)
def test_the_braces_of_other_languages_are_left_alone(word):
    assert fill("x", word).argv == ["x", word]


def test_a_column_goes_in_as_it_is_and_a_dataset_as_a_name():
    call = fill("x", "{first}", "--cut={cut}", "{sent}/reco.py", ">", "{dataset}.{first}")
    assert call.argv == ["x", "-5", "--cut=pt > 2/3", "/s/sent/reco.py"]
    assert call.stdout == "%2FRun%2FMuon.-5"
    assert fill("{script}", "x {first}").script == "x -5"


@pytest.mark.parametrize(
    ("words", "options", "cause"),
    [
        (("sh", "-c", "x {cut}"), {}, "CAROUSEL_COLUMN_cut"),
        (("x", ">", "{cut}"), {"cut": "../up"}, "not a file inside the output folder"),
        (("x", "{dataset}"), {"dataset": ""}, "has no dataset"),
        (("x", "{sent}/rec0.py"), {}, "not among those sent: reco.py"),
        (("x", "{sent}/reco.py"), {"scope": Scope()}, "no file is sent"),
        (("x", ">", "{sent}/reco.py"), {}, "not a file inside the output folder"),
    ],
)
def test_what_could_not_go_in_as_meant_is_refused(words, options, cause):
    with pytest.raises(BadInput, match=cause):
        fill(*words, **options)


@pytest.mark.parametrize(
    "line", ['x "$f" {first} "y"', "cut -f'{first}'", 'x "a.f" {first} "y"', r"printf 'a\t{first}'"]
)
def test_a_shells_words_do_not_pass_for_another_language(line):
    assert template.wanted_columns([line]) == ["first"]
    assert fill("{script}", line).script == line.replace("{first}", "-5")
    with pytest.raises(BadInput, match="there is no placeholder"):
        fill("{script}", line.replace("first", "frist"))


@pytest.mark.parametrize("word", ['f"{next}"', "$p{next}", "5%{next}", "{next}"])
def test_a_column_where_another_language_may_be_meant_is_refused(word):
    table, doubled = Scope(("next",)), word.replace("{next}", "{{next}}")
    assert template.wanted_columns([word]) == template.wanted_columns([doubled]) == ["next"]
    with pytest.raises(BadInput, match="may be the task table's column"):
        fill("x", word, scope=table)
    assert fill("x", doubled, scope=table).argv == ["x", word]


def test_each_way_to_name_a_column_keeps_it():
    words = ["{2theta} {run-id} a{3} {a..z} {{text}}", 'x "$CAROUSEL_COLUMN_first"']
    assert template.wanted_columns(words) == ["2theta", "run-id", "first"]


@pytest.mark.parametrize(
    "line",
    ["gzip -c ${input} > {output}/x", "x $first {first} --first", "x $CAROUSEL_COLUMN_last"],
)
def test_a_variable_that_would_be_empty_is_refused(line):
    with pytest.raises(BadInput, match="would be empty"):
        fill("{script}", line)


@pytest.mark.parametrize(
    "line",
    [
        *("input={input}; x ${input}", "for input in {inputs}; do x $input; done"),
        *("x ${input:?} ${other} $CAROUSEL_COLUMN_cut ${CAROUSEL_COLUMN_last:-0}", "x $inputdir"),
    ],
)
def test_a_variable_that_is_set_or_checked_is_accepted(line):
    assert fill("{script}", line).script


def test_a_script_has_todays_rules_in_a_campaign_of_an_earlier_release():
    assert fill("{script}", "x {dataset}", scope=Scope(lenient=True)).script == "x %2FRun%2FMuon"
    with pytest.raises(BadInput, match="there is no placeholder"):
        fill("{script}", "x {frist}", scope=Scope(lenient=True))


def test_a_command_of_an_earlier_release_runs_as_it_did():
    words = ["x", "{first}", "{{name}}", "{dataset}", "{data}", "{sent}", "{task:04d}"]
    assert fill(*words, "{{input}}", scope=Scope(lenient=True)).argv == [*words, "{input}"]


def test_a_variable_takes_no_placeholder():
    with pytest.raises(BadInput, match="`env` takes no placeholder"):
        template.as_setting("{sent}/lib")
    assert template.as_setting("{{task}} {levelname}") == "{task} {levelname}"
