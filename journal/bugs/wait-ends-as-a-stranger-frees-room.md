# `wait` ended early, just as an unrelated campaign freed room

Found by a model tester, on real processes.

**How it showed.** A campaign and its `with_raw` step were `held` for a moment, and it then went from 76 to 97 tasks unaided. It was a regression of [this fix](wait-hangs-behind-held-tasks.md).

**Cause.** Both keep the same files, so their sum is bounded by the room in use that nobody else holds. That still had the files which were being deleted.

**Fix.** Several campaigns' held files are added up only on a site at rest. Otherwise the largest counts alone. Just to leave out the files being deleted was tried first, and the script still showed it in one run of two.

**Test.** `tests/core/views/test_awaited.py`: `files_that_are_being_deleted_do_not_count_as_kept_by_held_tasks`.

**Cost, and what else was considered.** If only several campaigns' held tasks together stop one, `wait` [goes on while other work runs](wait-hangs-on-a-busy-site.md).
