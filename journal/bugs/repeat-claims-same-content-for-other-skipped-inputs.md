# A list with other unknown inputs passed for a repeat

Found by a model tester, on real processes.

**How it showed.** A list had gained two names that the inventory lacks. `submit --skip-unknown` answered "the same content", and that three tasks were left out. The books and `--remainder` had one.

**Cause.** Only the tasks that run were compared.

**Fix.** The skipped tasks are compared too, by name and inputs. Their table's bytes would not do, since it also has the list's file name and line numbers, which may change in a sound repeat. Six kinds of campaign that 0.4.0 took with `--skip-unknown` were still repeats after an upgrade and after a restart.

**Test.** `test_a_repeat_skips_the_same_tasks_wherever_they_are_listed` in tests/coordinator/test_resubmission.py.

**Cost.** A list from which the unknown names were taken out is no repeat either. A table in the early form, without its tasks' inputs, is not compared.
