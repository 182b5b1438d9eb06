# In a script, a name that begins with `-` was taken as an option

**Found.** By a model tester. `sha256sum {input_name}` committed the checksum of no bytes for `-b`,
and a copyright notice for `--version`.

**Cause.** Only the start of a whole argument was guarded, and percent-encoding keeps `-`.

**Fix.** In a scripted command a leading `-` becomes `%2D`, in names and in the inputs' file names
alike.

**Test.** `tests/worker/test_wrong_bytes.py`, `test_a_name_is_no_option_in_a_script`. It failed
before the fix.

**Rerun.** The script holds, and so does its control.

**Cost.** Outputs that are named after such inputs begin with `%2D`.
