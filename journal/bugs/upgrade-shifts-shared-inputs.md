# After the upgrade, a running `with_raw` step got another file as `{input3}`

Found by a model tester, on real processes, before any release had it.

**How it showed.** A step that 0.4.0 had accepted repeated a raw file in `shared`. Its later tasks had other inputs in those places, under the same revision.

**Cause.** The fix for [a file that came twice](raw-step-gets-shared-file-twice.md) applied to stored steps too. The wrong guess was that a shifted place would always fail loudly.

**Fix.** `Declared.shares_once` marks the steps to which it applies.

**Test.** `test_a_step_that_an_earlier_release_accepted_keeps_its_inputs_in_their_places`, in `tests/core/steps/test_raw_outputs.py`.

**Cost.** One field in a record.
