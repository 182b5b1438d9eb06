# Open: `collect` stalls after a folder is replaced

Found by a model tester, on real processes.

**How it shows.** The cursor fails, and `collect` under `{dataset}` stalls, loudly.

**Cause, by reading.** `_folder_replaced` keeps the dead folder's manifest number. No fix has been tried.
