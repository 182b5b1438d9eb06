"""Writes docs/alarms.md from the table of alarms: `python -m tests.support.alarm_page`."""

from pathlib import Path

from carousel.protocol.alarm_guides import GUIDES, URGENCY

PAGE = Path(__file__).parents[2] / "docs/alarms.md"
HEAD = """# Alarms

`carousel explain KIND` prints one row of this page.
[monitoring.md](monitoring.md#alarms) says where alarms are shown.
This page is generated from the product's table, by `python -m tests.support.alarm_page`.
"""


def text() -> str:
    parts = [HEAD]
    for severity, urgency in URGENCY.items():
        rows = [
            f"| `{kind}` | {it.subject} | {it.meaning} | {it.at_risk} | {it.cure} |\n"
            for kind, it in GUIDES.items()
            if it.severity == severity
        ]
        head = "| kind | subject | meaning | at risk | cure |\n| --- | --- | --- | --- | --- |\n"
        parts.append(f"## {severity.capitalize()}: {urgency}\n\n{head}{''.join(rows)}")
    return "\n".join(parts)


if __name__ == "__main__":
    PAGE.write_text(text())
