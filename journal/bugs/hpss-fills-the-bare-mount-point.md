# `hpss.sh` made its own guard folder on an unmounted scratch

Found by a model tester, on real processes.

**How it showed.** Recalls then went to the machine's own disk.

**Cause.** [A fetch that has lost its gate](late-hsi-replaces-corrected-copy.md) begins again, and made it with `mkdir -p`.

**Fix.** It uses plain `mkdir`, and makes the file's folders only once the draft is in the gate.

**Test.** `test_the_hpss_script_writes_nothing_once_its_scratch_is_unmounted`.
