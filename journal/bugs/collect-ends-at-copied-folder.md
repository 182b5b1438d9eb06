# `collect` exited with 0 and removed nothing, at a folder that had been copied

Found by a model tester, on real processes.

**How it showed.** The copy lacked the mark, and the operator made a new one while `collect` waited.

**Cause.** A replacement forgot that the outputs were listed there, so they counted as gone.

**Fix.** Outputs that are being collected keep their listing. Their paths are their own, so removing what is absent does no harm.

**Test.** tests/core/outputs/test_lookout.py, `test_a_collect_goes_on_at_a_copy_of_its_folder`.
