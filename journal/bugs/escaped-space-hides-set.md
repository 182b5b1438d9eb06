# A script's own `set +e` did not hold after an escaped space and a `#`

A model found it by reading [the fix for comments](sourced-function-ends-strictness.md), which had caused it.

**How it showed.** The sound `: a\ #b; set +e; false` failed.

**Cause.** The `#` followed a space, so the rest of the line passed for a comment. The `set +e` then counted as a sourced file's.

**Fix.** A `#` after an escaped space or line end begins no comment.

**Test.** A case of `test_a_failure_that_a_script_or_its_sourced_file_expects_is_none`.
