# Bash 4.4 goes on after a loop's redirection has failed

**Found** by a model tester. `while read ...; done < absent` commits a table with only its heading. Bash 5.1 stops.

**Cause.** That Bash applies neither `-e` nor the `ERR` trap to a compound command's redirection.

**Tried.** It leaves `$?` at 1 and `PIPESTATUS` at 0, which a `DEBUG` trap can see. So does `!`: the trap caught the broken line, and failed three of four sound ones, such as `if ! true; then ...; else ...`.
Refusing that Bash outright would leave no `script` running on RHEL 8.

**Fix.** A script whose text has such a redirection begins by checking its Bash, which also works in a container. An old one ends there, and the attempt is the worker's trouble.
4.4.18 and 5.0.18 have the fault, and 5.1.16 and 5.2.15 do not. All four stop for `( )`, a function and a pipeline.

**Cost.** Such a script no longer runs on RHEL 8, even if its file is there, until it opens that with `exec`, as the message advises. The first advice was `( LOOP )`, which would have lost the loop's variables in silence.

**Left.** Sourced files are not searched. The worker cannot know them beforehand, and to refuse every script that sources one would stop the manual's own example.

**Tried for sourced files.** Neither way was kept.

- The tracer could watch for the shell's failed `open`. But under 4.4.18, `LOOP < absent` makes the same 11 further calls, and prints the same line, as the sound `LOOP < absent || true` and `if { :; } < absent`.
- The script's search could be run on each file as it is sourced. It passes the set-up files of conda, Lmod, ROOT and a virtual environment, and refuses `bash_completion`, which a site's profile commonly sources.
  Such a script would then never run on RHEL 8, for a file that its owner cannot edit.

**Test.** `tests/worker/test_bash_rules.py`, with an expected failure for what is left. They need `OLD_BASH`.
