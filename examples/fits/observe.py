#!/usr/bin/env python3
"""Make up a few nights of a CCD camera's raw frames, and its calibration file.

Usage: observe.py FOLDER [NIGHTS]

Each night gets a folder, and points at one field, whose true stars go to FOLDER-stars.csv.
"""

import sys
from pathlib import Path

import numpy as np
from astropy.io import fits

SIDE = 256
FRAMES_A_NIGHT = 8
EXPOSURE_S = 60.0
GAIN_E_PER_ADU = 2.0
READ_NOISE_ADU = 3.0
SKY_E_PER_S = 10.0
SEEING_SIGMA_PIXELS = 1.5
COSMIC_RAYS_A_FRAME = 20


def make_camera(draw: np.random.Generator) -> dict[str, np.ndarray]:
    y, x = np.indices((SIDE, SIDE)) - SIDE / 2
    dark = draw.exponential(0.05, (SIDE, SIDE))
    dark[draw.random((SIDE, SIDE)) < 0.001] = 40  # hot pixels
    flat = (1 - 0.3 * (x**2 + y**2) / (SIDE**2 / 2)) * draw.normal(1, 0.02, (SIDE, SIDE))
    bias = 1_000 + np.tile(draw.normal(0, 8, SIDE), (SIDE, 1))
    return {"BIAS": bias, "DARK": dark, "FLAT": flat}


def make_field(draw: np.random.Generator) -> tuple[list[tuple[int, int, float]], np.ndarray]:
    """Sixteen stars, well apart, and the electrons a second that fall on each pixel."""
    centres = range(32, SIDE, 64)
    stars = [
        (x + draw.integers(-20, 21), y + draw.integers(-20, 21), draw.uniform(300, 3_000))
        for x in centres
        for y in centres
    ]
    rows, columns = np.indices((SIDE, SIDE))
    light, spread = np.full((SIDE, SIDE), SKY_E_PER_S), 2 * SEEING_SIGMA_PIXELS**2
    for x, y, flux in stars:
        light += flux * np.exp(-((columns - x) ** 2 + (rows - y) ** 2) / spread) / (np.pi * spread)
    return stars, light


def expose(
    draw: np.random.Generator, camera: dict[str, np.ndarray], light: np.ndarray
) -> np.ndarray:
    electrons = draw.poisson((light * camera["FLAT"] + camera["DARK"]) * EXPOSURE_S)
    electrons[tuple(draw.integers(0, SIDE, (2, COSMIC_RAYS_A_FRAME)))] += 20_000
    counts = draw.normal(electrons / GAIN_E_PER_ADU + camera["BIAS"], READ_NOISE_ADU)
    return counts.round().clip(0, 65_535).astype(np.uint16)


def main(folder: Path, nights: int) -> None:
    draw = np.random.default_rng(1)
    camera = make_camera(draw)
    (folder / "calib").mkdir(parents=True)
    planes = [fits.ImageHDU(data.astype(np.float32), name=name) for name, data in camera.items()]
    fits.HDUList([fits.PrimaryHDU(), *planes]).writeto(folder / "calib" / "calibration.fits")
    truth = ["field,x,y,flux"]
    for night in range(1, nights + 1):
        stars, light = make_field(draw)
        field = f"night{night:02d}"
        truth += [f"{field},{x},{y},{flux:.1f}" for x, y, flux in stars]
        header = fits.Header({"OBJECT": field, "EXPTIME": EXPOSURE_S, "GAIN": GAIN_E_PER_ADU})
        (folder / field).mkdir()
        for frame in range(FRAMES_A_NIGHT):
            path = folder / field / f"{field}-{frame}.fits"
            fits.writeto(path, expose(draw, camera, light), header)
    Path(f"{folder}-stars.csv").write_text("\n".join(truth) + "\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else 8)
