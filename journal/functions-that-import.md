# A library that a call imports is part of the import

**Problem.** `map` over 24 small NetCDF files took 17 s on two slots with xarray, and 1 s with h5py. Every task got a new Python, and nothing said why.

A function's process is kept only if [its exit would have nothing to finish](calls-of-a-function.md). What the function's module left as it loaded was excused. But `map` unpickles the function inside each call,
and xarray loads its back ends at the first `open_dataset`. So three things from those imports passed for the task's unfinished work:

| left | by |
| --- | --- |
| a generator that counts, and one inside `with` that keeps a file of certificates | NumPy's f2py and certifi |
| the dataset's `CachingFileManager`, which has `__del__` | Dask keeps the `ImportError` of an optional import. Its traceback holds every frame that was running, and so the caller's variables |
| the open input, if the function has no `with` | the same frames |

A second call in the same process left none of them. But no process reached its second call.

| option | |
| --- | --- |
| A list of harmless classes | It grows with each release of each library |
| Excuse generators that have no `finally` or `with` | It misses certifi's generator, and the file manager |
| Let the next process import beforehand what the first call imported | A function that sets a variable and then imports would behave differently in its later tasks |
| **Note what each import makes, and clear the frames that have ended** | chosen |

The process wraps the function through which Python loads a module. Unfinished objects, daemon threads and variables that appear during the outermost load are the import's.
The variables matter: netCDF4 sets `HDF5_PLUGIN_PATH` as it loads, and a kept process would have lost that after its first call.
A sent module gets no such excuse, and nor does an import while a thread of the call runs, since either may begin the task's own work.

If unfinished objects remain after a call, the frames that have ended are cleared, and garbage is collected again. Finalizers then run while the output is still the task's, as they would at an exit.

| 24 files, two slots, two runs each on a busy VM | 0.5.0 | now |
| --- | --- | --- |
| `xr.open_dataset(path).tas.mean()` | 16.9 and 16.6 s, in 24 processes | 2.0 and 1.6 s, in 2 |
| h5py | 0.8 and 1.0 s | 1.0 and 1.1 s |
| with `chunks={}`, one run | | 17.0 s, in 24, and a warning |
| the same with Dask's synchronous scheduler, one run | | 1.7 s, in 2 |

A call that has imported costs one full collection, 0.1 s with xarray. These runs used xarray 2026.9. The back ends netCDF4, h5netcdf and SciPy keep their process, and so does `to_netcdf`.

**Not cured.** Dask's pool of threads and Zarr's event loop still end the process. A pool's thread that has just taken a job looks the same as an idle one, so only a barrier through the pool would prove it idle.

**Saying why.** The process names the first cause that it finds. That goes to the task's log, and once to the worker's. `map` gets it after the result's pickle, in the same file, and warns if most tasks had one.
A file of its own would have become an input of any step that reads the results. The process cannot print the cause itself, since a call may have put an output in place of standard error.
