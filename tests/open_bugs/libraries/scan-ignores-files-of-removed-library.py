"""East is closed: its files are copied to main, and it is taken out of cluster.toml. `scan --second-copies` of main exits 0,
reports nothing, and gives none of them its copy in main. So no campaign can read them.

Control: the same scan comes before east is taken out.
"""

import _kit as k
import rig


def scene(cluster, trigger):
    k.two_folders(cluster, k.made_up(3))
    cluster.run("up")
    cluster.run("inventory", "scan", cluster.folder / "mirror")
    scan = lambda: k.say(
        cluster, "inventory", "scan", cluster.folder / "archive", "--second-copies"
    )
    trigger or scan()
    cluster.run("down")
    settings = cluster.folder / "cluster/cluster.toml"
    settings.write_text(settings.read_text().partition("[library.east]")[0])
    cluster.run("up")
    trigger and scan()
    cluster.submit("reco")
    code, entry = k.wait(cluster, "reco", 35), k.entries(cluster)["/raw/f0000"]
    return (
        code
        and f"wait exits {code}; the copies are {entry['cartridge']} and {entry['second_cartridge']}"
    )


rig.main(scene)
