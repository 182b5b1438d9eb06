# No file of over 8 MiB could be delivered to Azure

Found by a model, on the first run of `az://` against anything.

**How it showed.** The upload ended in a panic of the library: "Cannot start a runtime from within a runtime".

**Cause.** The last look at the path, which an earlier fix added unrun, called the library from inside its own call.

**Fix.** The look has a thread of its own.

**Test.** `tests/storage/export/test_export_late_writes.py`, with a stand-in. Small and large files, a repeat, a spoilt copy and a replacement were also run against Azurite.
