"""East takes requests, but its robot is out of order, so no file comes. Every file is in a sound and idle `main` too. Those that
were ordered at east still wait for it after the time of 120 mounts (T10, T19). libraries.md says that such a library "keeps
its reads", but also that a file with a copy elsewhere is read from there.

Control: east is wholly down, which is the worse fault.
"""

import _kit as k
import rig

rig.main(
    lambda cluster, trigger: k.beside_east(
        cluster, stage_command=["true"], poll_command=k.always("waiting") if trigger else ["false"]
    )
)
