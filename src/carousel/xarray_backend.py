"""Lets xarray open what `fsspec.open_files("carousel://...")` gives, with no `with` block.

xarray takes no unopened fsspec file by itself. It imports this module whenever it looks for an
engine, so the module stands outside `client`, which is slow to import.
"""

from typing import Any

import xarray
from xarray.backends import BackendEntrypoint


class CarouselBackend(BackendEntrypoint):  # type: ignore[misc]
    description = "Recalls a file from tape, and opens it with the engine that fits it"
    open_dataset_parameters = (
        *("filename_or_obj", "drop_variables"),
        # `decode_cf=False` turns off only the decoders that an engine lists.
        *("mask_and_scale", "decode_times", "decode_timedelta", "use_cftime"),
        *("concat_characters", "decode_coords"),
    )

    def guess_can_open(self, filename_or_obj: Any) -> bool:
        is_ours = getattr(getattr(filename_or_obj, "fs", None), "protocol", None) == "carousel"
        return is_ours and not filename_or_obj.compression

    def open_dataset(self, filename_or_obj: Any, **options: Any) -> Any:
        path = filename_or_obj.fs.local_path(filename_or_obj.path)
        return xarray.open_dataset(path, cache=False, **options)
