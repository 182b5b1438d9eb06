# A new hook missed the end of an idle campaign that was closed at once

**How it showed.** A model tester found it. No notice ever came.

**Cause.** A campaign with no unfinished task was taken to have ended.

**Fix.** An open one has not.

**Test.** In `tests/core/views/test_figures_endings.py`, `a_new_hook_hears_of_the_end_of_a_campaign_that_was_idle`. The
tester's script holds, with its trigger and without.

**Cost.** None.
