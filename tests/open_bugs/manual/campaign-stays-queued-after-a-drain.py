"""After one storage node of five is drained, a campaign with a shared file is accepted and stays queued, with an empty buffer.

`why` says that it "waits for the part of the buffer that is out of use", though none is, and gives no command. Any later submit
of a large campaign sets it going. The sizes are those of docs/production.md. With `--destroyed`, the node is stopped and declared
destroyed instead. The control has four nodes from the start, and so the same four shares of 1 MB.
"""

from _kit import campaign, option, rig, say

SHARED = 'script = "cp {input} {output}/o"', 'inputs.shared = ["/calib/flat"]'


def scene(cluster, trigger):
    for night in range(1, 9):
        for n in range(8):
            cluster.write(f"camera/night0{night}/f{n}", bytes(135_360))
    cluster.write("camera/calib/flat", bytes(806_400))
    cluster.run(
        "init",
        "--archive",
        "camera",
        "--cap",
        "4MB",
        "--node-buffer",
        "2MB",
        "--storage",
        4 + trigger,
        "--drives",
        24,
        "--port",
        0,
    )
    cluster.run("up")
    cluster.run("inventory", "scan", "camera")
    if trigger and option("destroyed"):
        cluster.run("down", "s4")
        rig.need(
            rig.until(
                lambda: not cluster.run("node", "destroyed", "s4", "--yes", must=False).returncode,
                20,
            ),
            "s4 stays",
        )
    elif trigger:
        cluster.run("node", "drain", "s4")
    say(
        cluster.run(
            "submit", campaign(cluster, "reco", *SHARED, 'inputs.datasets = ["night0[12]"]')
        )
    )
    if cluster.run("wait", "reco", "--timeout", "45s", must=False).returncode != 6:
        return None
    say(cluster.run("status", "--all"))
    row = cluster.books("reco")
    cluster.run("submit", campaign(cluster, "larger", *SHARED, 'inputs.datasets = ["night*"]'))
    freed = cluster.run("wait", "reco", "--timeout", "20s", must=False).returncode == 0
    return f"after 45 s it is {row['state']}, with {row['committed']} committed{'; another submit then lets it finish' * freed}: {row['why']['message']}"


rig.main(scene)
