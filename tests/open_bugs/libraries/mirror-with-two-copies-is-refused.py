"""East keeps two copies of a file, and its listing says so with `copy`. With --second-copies it is refused as if it
contradicted itself. "Of a listing's copies of a file, the lowest two are kept."

Control: the listing has copy 1 alone.
"""

import _kit as k
import rig


def scene(cluster, trigger):
    k.two_folders(cluster, {"/raw/a": b"1234"})
    cluster.run("up")
    head = "file,size,cartridge,order,copy\n"
    cluster.run("inventory", "add", cluster.write("main.csv", head + "/raw/a,4,M1,1,1\n"))
    east = cluster.write("east.csv", head + "/raw/a,4,E1,1,1\n" + "/raw/a,4,E2,1,2\n" * trigger)
    done = cluster.run("inventory", "add", east, "--library", "east", "--second-copies", must=False)
    return done.returncode and done.stderr.strip()


rig.main(scene)
