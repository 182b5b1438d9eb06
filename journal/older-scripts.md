# The tests that stand for older scripts with no verdict

Some testers' scripts of earlier releases ask for a contract that was replaced, or cannot set their scenes up any more. A model read each beside its tests.
Four had none that was as strict, and got the ones marked *new*. One of those showed that [its bug had come back](bugs/conda-python-runs-no-hook.md). Paths are under `tests/`, and names lack their `test_`.

## The contract was replaced

Delivery is now [write-once](write-once.md). Where a script wanted a file replaced or removed, the test asks that the valid bytes stand, and that nothing else is lost.

| script | file | test |
| --- | --- | --- |
| k04-redo-removes-file-behind-link | `storage/export/test_folder.py` | `a_redo_and_collect_spare_the_files_of_another_campaign_behind_a_link` |
| respelt-destination-keeps-bad-files | `storage/export/test_folder.py` | `another_spelling_of_a_destination_is_the_same_place` |
| archived-object-holds-redo | `storage/export/test_folder.py` | `a_redo_is_delivered_though_the_store_refuses_to_read_the_old_files`, *new* |
| redo-removes-file-shared-meanwhile | `storage/export/test_folder.py` | `a_file_that_two_outputs_share_outlasts_their_redo_in_an_outage`, *new* |
| redo-removes-anothers-files | `core/outputs/test_collection.py` | `neither_a_redo_nor_its_collect_takes_the_files_of_another_owners_step`, *new* |
| redo-file-replaces-its-sibling | `storage/export/test_export_races.py` | `two_files_of_one_output_may_not_have_one_path` |
| replace-superseded-spares-wrong-files | `cli/test_settings_destinations.py` | `collect_leaves_just_the_files_that_stand` |
| paused-node-overwrites-fix, step-redo-overwritten-by-old-upload | `core/outputs/test_collection.py` | `a_redo_only_adds_files_and_the_manifests_say_which_stand`, `late_requests_make_no_superseded_output_stand_and_take_no_standing_one` |
| the same two, at the store | `storage/export/test_export_races.py` | `an_upload_under_a_nested_prefix_does_not_overwrite` |
| r08-restore-calls-delivered-lost | `core/outputs/test_recap.py` | `outputs_that_were_delivered_and_dropped_since_the_backup_are_not_lost` |
| r10-restore-forgets-redo | `coordinator/test_superseding_restored.py` | `outputs_that_a_forgotten_redo_superseded_are_not_handed_out` |
| locale-respells-output-names | `cli/test_locale.py` | `delivered_fetched_and_linked_names_are_utf_8` |
| edited-config-one-revision | `cli/test_send.py` | `an_edit_reaches_tasks_only_as_a_new_revision_through_redo_step_and_failover` |

The last asks for less than its script. It holds only for a file that the campaign sends, and the promises say that other files are in no revision.

## The scene is no longer set up

| script | file | test |
| --- | --- | --- |
| rolling-upgrade-kills-followers | `formats/test_schemas.py` | `no_shape_differs_from_a_release_with_the_same_version` |
| the three rotten-task-list scripts | `coordinator/test_tables_rot.py` | `what_the_catalog_has_loaded_does_not_change_with_the_disk`, `a_rotten_table_is_refused`, `a_rotten_copy_is_replaced_from_the_others` |
| refused-checkpoint-comes-to-life | `consensus/test_history_refused.py` | `a_refused_checkpoint_whose_files_are_gone_stops_no_start` |
| from-disk-too-many-files | `consensus/test_restore.py` | `a_backup_opens_one_bulk_file_at_a_time` |
| lone-needs-more-than-16-mb | `consensus/test_lone_marks.py` | `it_returns_at_16_mb_whatever_its_log` |
| commit-on-a-given-up-node-is-never-repaired | `core/outputs/test_repair.py` | `a_receipt_from_a_node_that_is_given_up_is_stale` |
| degraded-is-zero-with-most-nodes-gone | `core/outputs/test_repair.py` | `outputs_count_as_degraded_when_most_nodes_fall_silent` |
| drain-undo-counts-a-removed-copy | `core/outputs/test_repair.py` | `a_target_that_is_drained_and_undrained_in_mid_order_keeps_its_copies` |
| [hung-disk-stops-all-repair](bugs/hung-disk-stops-all-repair.md) | `core/outputs/test_repair.py` | `a_disk_that_hangs_in_a_drain_stops_neither_that_nor_a_repair` |
| one-stuck-unlink-hangs-submit | `storage/test_buffer_deletes.py` | `a_release_is_not_acknowledged_while_its_file_stays` |

An open campaign now grows by a piece of its own, and its old list is never written again. So rot has no way left to spread.

## They need another version

| script | file | test |
| --- | --- | --- |
| one-etcd-member-answers-before-fsync | `consensus/test_lone_marks.py` | `it_runs_no_etcd_whatever_the_file_says` |
| conda-python-stages-nothing | `test_style.py` | `nothing_calls_what_the_python_of_conda_forge_lacks`, *new* |
| token-lost-at-redirect, at the gateway | `tape/rest/test_adapter.py` | `the_token_follows_a_redirect_only_where_it_may` |
| the same, at a storage node | `tape/gateway/test_gateway.py` | `a_node_shows_the_token_to_the_server_that_a_door_names` |
