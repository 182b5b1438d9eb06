# Outputs on tape were called lost after their dataset was renamed

Found by a model tester, on real processes.

**How it showed.** They waited under `{dataset}/{output_id}/{file}` with no copy on the nodes, and `inventory correct` renamed the dataset.

**Cause.** They were looked for only under the present name.

**Fix.** `Datasets` keeps its earlier tables, and every search tries each former name. The manifest gets the one that was found. The tables come from replaying the inventory, so stored catalogs have them too.

**Test.** `test_an_output_is_found_under_its_datasets_former_name` in tests/storage/export/test_archive.py, and `test_an_output_with_no_copy_is_awaited_where_it_went_before_its_dataset_was_renamed` in tests/core/outputs/test_archiving.py.

**Cost, and what else was considered.** A field each in `Parcel` and `Arrival`, and one table of ranges for each renaming. An output that still has a copy is written again under the new name, and its first files stay.
