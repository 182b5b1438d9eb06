# An owner who had left a group still wrote to that group's endpoint

Found by a model tester, on real processes, with the script `rights/removed-member-keeps-the-endpoint.py`.

**How it showed.** Her old campaign's file named the group. After her token was made again with no group, she amended it to the group's endpoint, and wrote any file there with a `redo`.

**Cause.** The check asked for the campaign's group, which falls back on the file's, and not for the caller's. `redo`, and an `amend` of the command, checked no endpoint at all.

**Fix.** `access.check_command` holds a campaign against the caller's present rights whenever a command gives it something new to run, another place, or a higher priority. It uses the same two checks as `submit`: of the group, and of each endpoint.

**Test.** `tests/coordinator/test_access.py`, `test_a_former_member_gets_nothing_new_from_the_group_that_her_file_names` and `test_new_outputs_for_an_endpoint_take_the_right_to_it`.

**What failed, and wrong guesses.** Asking for the caller's group cures the script alone. A campaign that delivered to the endpoint already could still be redone with any command. Checking every verb was rejected: `retry` and `resume` only finish work that was accepted.

**Cost.** Some redos and amendments that 0.4.0 allowed now take an operator: those of a campaign that was assigned to somebody who lacks the right to its group or endpoint.
