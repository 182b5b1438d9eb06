"""What the manual links to, and the files, tests and options that it names, all exist."""

import re
from pathlib import Path
from typing import get_args

import pytest
import typer

from carousel.cli.main import build
from carousel.protocol.commands import Amend, AnyCommand, DestinationChange
from tests.support import reference_pages

ROOT = Path(__file__).parent.parent
GUIDES = [ROOT / name / "README.md" for name in ("src", "checker", "tests/trials", "bench/fleet")]
MANUAL = [*ROOT.glob("docs/**/*.md"), *GUIDES, *ROOT.glob("examples/*/README.md")]
PAGES = [*ROOT.glob("*.md"), *ROOT.glob("changelog/*.md"), *MANUAL]
JOURNAL = list(ROOT.glob("journal/**/*.md"))
BASELINE = "84f9ff9"


def each(pages: list[Path]) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("page", sorted(pages), ids=lambda p: str(p.relative_to(ROOT)))


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_lead_somewhere():
    broken = []
    for page in PAGES + JOURNAL:
        for name, anchor in re.findall(r"]\(([^):#]*)(?:#([^)]*))?\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {name}#{anchor}")
    assert broken == []


@each(PAGES)
def test_named_files_exist(page):
    named = re.findall(r"(?<![\w/])(?:bench|tests|deploy|scripts)/[\w/.-]*\w", page.read_text())
    assert [name for name in named if not (ROOT / name).exists()] == []


@each(PAGES)
def test_commands_have_the_options_that_they_are_given(page):
    top, unknown = typer.main.get_command(build()), []
    text = page.read_text().replace("\\\n", " ")
    for line in re.findall(r"(?:^|`|\$ )\s*carousel ([a-z][^`#\n]*)", text, re.MULTILINE):
        command, words = top, line.partition(" -- ")[0].split()
        while words and hasattr(command, "commands"):
            command = command.commands[words.pop(0)]
        known = {name for p in command.params for name in (*p.opts, *p.secondary_opts)}
        unknown += [(line, word) for word in words if word.startswith("--") and word not in known]
    assert unknown == []


def test_the_tests_that_hold_the_promises_exist():
    rows = re.findall(
        r"\| `(\S+\.py)` \| `(\w+)` \|", (ROOT / "docs/internals/testing.md").read_text()
    )
    assert rows
    for file, name in rows:
        assert f"def test_{name}(" in (ROOT / "tests" / file).read_text(), (file, name)


@each(MANUAL)
def test_the_manual_cites_no_revision_but_the_baseline(page):
    cited = re.findall(r"\b(?=\d*[a-f])(?=[a-f]*\d)(?:[\da-f]{7}|[\da-f]{40})\b", page.read_text())
    assert set(cited) <= {BASELINE}


@each([ROOT / "journal/README.md", ROOT / "journal/bugs/README.md"])
def test_the_journals_index_has_one_line_for_each_entry(page):
    listed = re.findall(r"^\| \[[^]]+]\(([^)]+)\) \|", page.read_text(), re.MULTILINE)
    assert sorted(listed) == sorted(
        entry.name for entry in page.parent.glob("*.md") if entry != page
    )


@pytest.mark.parametrize("command", get_args(AnyCommand), ids=lambda it: it.__name__)
def test_the_api_page_has_every_command_with_its_fields(command):
    lines = (ROOT / "docs/reference/http.md").read_text().partition("## Commands")[2].splitlines()
    (row,) = [it for it in lines if it[:1] == "|" and f"`{command.__name__}`" in it.split("|")[1]]
    fields = {*command.__struct_fields__, *DestinationChange.__struct_fields__ * (command is Amend)}
    assert fields - {"dry_run", "replace_superseded"} <= set(re.findall(r"`(\w+)`", row))


def test_the_generated_pages_are_current():
    for path, text in reference_pages.pages().items():
        assert path.read_text() == text, "run scripts/write-reference"


def test_the_index_lists_every_page():
    index = ROOT / "docs/README.md"
    listed = {index.parent / name for name in re.findall(r"]\(([^)#]*)\)", index.read_text())}
    assert listed | {index} == set(ROOT.glob("docs/**/*.md"))
