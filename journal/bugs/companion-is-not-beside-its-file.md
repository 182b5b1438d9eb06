# An input's index or log was not beside it on the worker

**Found** by a model tester. SQLite did not find its write-ahead log, and a task committed 5 of 10 rows.

**Cause.** Each input had its own folder, so that equal names could not clash.

**Fix.** Inputs of one folder in the archive share a folder, for leases too. Only a name that is taken there gets its own.

**Test.** `test_inputs_of_one_folder_in_the_archive_lie_side_by_side`.

**Cost.** A command that lists its input's folder now sees the others. With `in_place`, a program that follows the link first still looks in the buffer.
