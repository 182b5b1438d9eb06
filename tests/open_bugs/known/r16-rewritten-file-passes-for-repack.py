"""R16, I4: with no checksum, a file that was written anew at the same size passes for a repack.

Trigger (plain use, at a site with no checksums): the file is replaced, and the new listing is added.
Expected: a refusal or a warning, or the old output in `inventory outdated`.
Got: it is "moved". `outdated` has nothing, and `inventory correct` of the same row then changes nothing.
The control's listings have checksums.
"""

import sys
import zlib
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import _tape_site
import rig

OLD, NEW = b"old calibration", b"new calibration"


def scene(cluster, trigger):
    def listing(cartridge, body):
        checksum = "" if trigger else f"{zlib.adler32(body):08x}"
        return cluster.write(
            "listing.csv",
            f"file,cartridge,order,size,adler32\n/raw/a,{cartridge},1,15,{checksum}\n",
        )

    site = _tape_site.start(cluster, {"/raw/a": OLD})
    cluster.run("inventory", "add", listing("V1", OLD))
    cluster.submit("reco", rig.COPY, 'inputs.files = ["*"]', "--wait")
    site.files["/raw/a"] = NEW
    said = cluster.run("inventory", "add", listing("V2", NEW), must=False)
    if said.returncode or "checksum" in said.stdout + said.stderr:
        return None
    corrected = cluster.run("inventory", "correct", "listing.csv", "--yes").stdout.strip()
    outdated = cluster.run("inventory", "outdated", must=False).stdout.strip()
    return (
        "reco" not in outdated
        and f"add: {said.stdout.strip()!r}; correct: {corrected!r}; outdated: {outdated!r}"
    )


rig.main(scene)
