"""Fills a command in for one made-up attempt."""

from pathlib import Path

from carousel.protocol.template import Template, Values


def fill(command, required=(), task="7", name="/raw/run1/a.fits"):
    inputs = [Path("/s/in/0/a.fits"), Path("/s/in/1/b.fits")]
    values = Values("reco", task, 9, name, inputs, Path("/s/inputs.json"), Path("/s/out"))
    return Template(command, required).fill(values)
