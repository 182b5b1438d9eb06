# The page had six small faults

**How it showed.** A model tester found it. A backtick in a name garbled its alarm. A ninth campaign's bar looked
full. A long name was cut off on a phone. Two counts of open campaigns differed. It offered coordinators that were
down. A very long token hid the form.

**Cause.** Commands were found by splitting the text; one grey served twice; the cell did not wrap; one count
included redos; the notice claimed what it could not know; a header has a limit.

**Fix.** Commands come from the alarm's own list, commits are green past the palette, the cell wraps, neither count
includes redos, the notice is reworded, and such a token is refused.

**Test.** In `tests/web/test_page_figures.py`, `a_backtick_in_a_name_is_shown_and_makes_no_command`. The four
tests after it cover the others, but for the wording. The tester left steps, and no script.

**Cost.** None.
