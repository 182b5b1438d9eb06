"""East refuses releases, so its `staged_bytes` fill up. Every file is in a sound and idle `main` too, but the reads stay on order at
east, and `why` names no cause (T10, T19).

Control: releases work.
"""

import _kit as k
import rig

EAST = {"stage_command": ["true"], "poll_command": k.always("online"), "staged_bytes": 3000}
rig.main(
    lambda cluster, trigger: k.beside_east(
        cluster, release_command=["false" if trigger else "true"], **EAST
    )
)
