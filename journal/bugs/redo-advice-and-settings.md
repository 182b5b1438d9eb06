# One redo's leave to discard files passed to later ones, and two pieces of advice did not help

**Found** by model testers, as leads from reading the code.

- A linked campaign that made an input again took all the settings of the newest redo that had made one. So `discard_unread`
  on that redo let files of other tasks go. It and `intermediate` now hold only if the campaign that is redone has them too.
  The other settings go with the command that needs them. Test: `tests/core/campaigns/test_redo_settings.py`.
- For a shared file that was given up, `why` advised `retry STEP.shared`, which takes no abandoned task without its name, and
  none of a cancelled campaign. It now names the tasks, or the redo, or only `cancel`. Test: `tests/core/steps/test_shared_files.py`,
  `the_advice_for_a_copy_that_was_given_up_works`.
- The refusal of a redo that needs two commands advised amending the root. By the code, that changes nothing if the root has that
  command already. It now advises amending one of the two to the other's. Only the words changed.

Both tests fail without the fix. It cost nothing.

Two leads were left as they are. A sample retries temporary exit codes for as long as it takes, with an alarm, as the manual says of
any campaign. An open campaign's waiting task whose file is retired is held once it is let in, with that reason, and loses nothing.
