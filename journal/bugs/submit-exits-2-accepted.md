# `submit --skip-unknown` exited 2 for a campaign that was accepted

**Found** by a model tester, on real processes. The leader was lost before the client had the list of unknown
inputs.

**Cause.** That download came after the change, and its error was passed on as a refusal.

**Fix.** A list that cannot be had or written is reported in the answer, and the exit status says whether the
campaign was accepted. Submitting again writes the list.

**Test.** `tests/coordinator/test_changes.py`,
`test_an_accepted_campaign_is_no_error_for_want_of_its_unknown_list`. It fails on e457525.

**Rerun.** The script holds, with its trigger and in its control.

**Cost.** None.

**On the way.** Repeating the submission by itself was not chosen: it would not help with a full disk, and a
pattern may match more files by then.
