# Superseded files at a route could not be collected once the main folder was replaced

Found by a model tester, on real processes.

**How it showed.** `collect` said that they stay where they went.

**Cause.** The new manifests did not list those outputs, so they passed for ones at an earlier destination.

**Fix.** A campaign that has lost a folder, and has never moved, collects its unlisted outputs too. Only paths with their ids are removed.

**Test.** tests/core/outputs/test_lookout.py, `test_files_at_a_route_are_collected_though_the_manifests_folder_was_replaced`.
