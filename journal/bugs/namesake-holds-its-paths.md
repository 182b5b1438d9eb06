# A campaign that a restore forgot whole holds the plain paths of its namesake

**Cause.** A campaign that was submitted after the backup, and is submitted again, is a new campaign with manifests of its own. To it the old files are a stranger's,
so it takes no [detour](forgotten-file-holds-its-path.md), and ends `held` if its bytes differ. The old manifests are never told, either.
At a store that ignores conditions, a late write of the old campaign could replace a file of the new.

**Tried, on paper.** To give every later campaign of a restored cluster the detour would put all deliveries to such a store under `redone/` for good.
The evidence that is wanted is another folder under `.carousel-manifests/NAME/`, which takes a listing of folders at each kind of store. That is not built.

**Test.** `test_a_forgotten_step_that_is_submitted_again_ends_by_itself`, which is expected to fail.
