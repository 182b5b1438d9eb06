# Open: a loop that writes through an inherited descriptor is excused before `| head`

Found by a model tester, on real processes.

`exec 3>out; LOOP | head` commits a cut file. It looks like the sound `yes | head >&3`, and no fix has been tried. A test in tests/worker/test_bash_rules.py is expected to fail.
