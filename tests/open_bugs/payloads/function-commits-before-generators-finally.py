"""A function keeps a generator whose `finally` writes; a script's exit runs it, a function's call does not. Control: a local."""

import _kit as k
import rig


def scene(c, trigger):
    c.start(1, init=k.SMALL)
    c.write(
        "m.py",
        f"""
def sink(path):
    rows = []
    path.write_text("head ")
    try:
        while True: rows.append((yield))
    finally: path.write_text("head " + str(rows))
def run(task):
    {"global out" if trigger else "pass"}
    out = sink(task.output / "o"); next(out); out.send(1)
""",
    )
    k.submit(c, "x", function="m:run", send=["m.py"])
    rig.need(k.until_judged(c, "x"), "no commit")
    return (got := list(k.fetched(c, "x").values())) != [b"head [1]"] and f"committed {got}"


rig.main(scene)
