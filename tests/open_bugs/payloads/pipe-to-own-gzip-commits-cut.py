"""A stage that writes its output through a pipe to its own gzip is excused before `| head`. Control: `| tail`."""

import gzip

import _kit as k
import rig


def scene(c, trigger):
    k.start(c, {"a": b"".join(b"%d\n" % n for n in range(400_000))})
    script = """awk '{ print | "gzip > $CAROUSEL_OUTPUT/o"; print }' "$CAROUSEL_INPUT" | """
    k.submit(c, "x", script=script + ("head" if trigger else "tail"), retries=0)
    if k.until_judged(c, "x"):
        lines = gzip.decompress(k.fetched(c, "x")["0/o"]).count(b"\n")
        return lines != 400_000 and f"committed {lines} of 400000 lines"


rig.main(scene)
