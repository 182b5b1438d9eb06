"""The check on people's sign-ins, which `people.py` records."""

from collections.abc import Iterator

from checker.history import History

# The first words of a refusal, and of the browser's own error when no server answers.
REFUSED, UNANSWERED = "Not signed in: ", "No answer: "


def signs_in(h: History) -> Iterator[str]:
    for row in h.rows["sign_in"]:
        faults = h.during(row["asked"], row["at"], "coordinator", "majority", "service")
        step, said = row["step"], row["said"]
        if step == "stranger":
            is_right = "no group of" in said or (faults and said.startswith((REFUSED, UNANSWERED)))
        elif step == "revoked":
            is_right = said.startswith("Forbidden")
        elif step == "browser":
            is_right = not said or (faults and said.startswith((REFUSED, UNANSWERED)))
        elif step == "login":  # which knows only one coordinator's address
            is_struck = any(fault.node == row["node"] for fault in faults)
            is_right = not said or (is_struck and said.startswith("Unavailable"))
        else:
            is_right = not said
        if not is_right:
            yield f"{row['name']}'s step {step} at {row['at']} gave: {said[:300] or 'success'}"
