# Retiring a corrected file outdated the outputs of its new content

A model tester found it at 71371ca5. They were neither fetched nor delivered, and could not be redone.

**Cause.** A retirement overwrites the file's mark of correction. To keep older outputs outdated, the file was noted as differing, which outdates all its readers. That also befell a file that had never changed, if its reader had another outdated output.

**Fix.** `Files.changed_at` gives the mark from before the retirement, which the catalog already kept. Only a file that a scan had found changed stays noted as differing. A file that an earlier release noted so stays noted, and `--accept` frees its outputs.

**Test.** `tests/cli/test_inventory_changed_files.py`, `test_retiring_a_file_outdates_no_output_of_its_last_content`.
