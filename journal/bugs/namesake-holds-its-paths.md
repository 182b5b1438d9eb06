# A campaign that a restore forgot whole holds the plain paths of its namesake

**Cause.** A campaign that was submitted after the backup, and is submitted again, is a new campaign with manifests of its own. To it the old files are a stranger's,
so it takes no [detour](forgotten-file-holds-its-path.md), and ends `held` if its bytes differ. The old manifests are never told, either.
At a store that ignores conditions, a late write of the old campaign could replace a file of the new.

**Tried, on paper.** To give every later campaign of a restored cluster the detour would put all deliveries to such a store under `redone/` for good.
A listing of the other folders under `.carousel-manifests/NAME/` would need a new call at each kind of store, and a right that S3 deliveries otherwise need only after a restore.

**Fix.** Opening a destination creates `.carousel-manifests/NAME/.first`, with the name of the campaign's own folder, before any file is sent. In a cluster that has
been restored, a campaign that finds another's name there counts as restored itself, and so has the detour. A late write of that file can only cause a needless detour.

**Seen.** On real processes, a relay before rclone held three `PUT`s of the forgotten campaign until its namesake was `done`. Before, all three dropped outputs' files then had the old bytes. Now they are whole, under `redone/`.

**Left.** The old manifests are not told, as they may be another cluster's. The claim is made at the destination, so it does not cover a route that two namesakes share from different destinations.

**Tests.** `test_a_forgotten_step_that_is_submitted_again_ends_by_itself`, and `test_a_node_tells_of_an_earlier_campaign_with_the_same_name`.
