# With hpss.sh, a lost node's files were fetched again, and replaced under their tasks

A model tester showed this on real processes.

**Cause.** A copy counted only for the request that had fetched it.

**Fix.** A listed file is polled with no request. [One deleter for each copy](../one-deleter-for-each-copy.md) has the design.

**Test.** `tests/tape/test_commands.py::test_the_hpss_script_does_not_fetch_a_listed_file_again`.
