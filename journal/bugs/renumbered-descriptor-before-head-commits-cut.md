# A stage was excused though its program wrote to an inherited file under another number

Found by a model tester, on real processes.

**How it showed.** `exec 5> out; w() { prog 3>&5; }; w | head` committed a cut file.

**Cause.** The filter named the numbers that a process had at its birth.

**Fix.** At each exec in a stage, the numbers that such files now have are added.

**Test.** The script with `3>&5` in `tests/worker/test_roles.py`.
