#!/usr/bin/env python3
"""The payloads. They know nothing of Tape Carousel: files in, files out.

Usage: reduce.py calibrate OUTPUT.fits FRAME CALIBRATION
       reduce.py photometry OUTPUT_FOLDER IMAGE...
       reduce.py check TRUE_STARS.csv CATALOGUE.csv...

$RELEASE picks the release of `calibrate`. That of 1.0 forgets the flat field.
"""

import csv
import os
import sys
from pathlib import Path

import numpy as np
from astropy.io import fits
from scipy import ndimage

DETECTION_SIGMAS = 15
APERTURE_PIXELS = 6
TOLERANCE = 0.05


def calibrate(output: str, frame: str, calibration: str) -> None:
    """Electrons a second, with bias, dark current and vignetting taken out."""
    counts, header = fits.getdata(frame, header=True)
    bias, dark, flat = (fits.getdata(calibration, name) for name in ("BIAS", "DARK", "FLAT"))
    header["BUNIT"] = "electron/s"
    rate = (counts - bias) * header["GAIN"] / header["EXPTIME"] - dark
    if os.environ.get("RELEASE") != "1.0":
        rate /= flat
    fits.writeto(output, rate.astype(np.float32), header, checksum=True)


def photometry(folder: str, *paths: str) -> None:
    """Stack a field's images by the median, which drops cosmic rays, and measure its stars."""
    images, headers = zip(*(fits.getdata(path, header=True) for path in paths), strict=True)
    (field,) = {header["OBJECT"] for header in headers}
    stack = np.median(images, axis=0)
    stack -= np.median(stack)
    smooth = ndimage.gaussian_filter(stack, 1.5)
    noise = 1.4826 * np.median(np.abs(smooth))
    peaks = (smooth == ndimage.maximum_filter(smooth, 9)) & (smooth > DETECTION_SIGMAS * noise)
    rows, columns = np.indices(stack.shape)
    lines = ["field,x,y,flux"]
    for y, x in np.argwhere(peaks):
        flux = stack[np.hypot(columns - x, rows - y) <= APERTURE_PIXELS].sum()
        lines.append(f"{field},{x},{y},{flux:.1f}")
    Path(folder, f"{field}.csv").write_text("\n".join(lines) + "\n")


def fluxes(path: str) -> dict[tuple[str, str, str], float]:
    rows = csv.DictReader(Path(path).read_text().splitlines())
    return {(row["field"], row["x"], row["y"]): float(row["flux"]) for row in rows}


def check(truth: str, *catalogues: str) -> None:
    """Exit with 1 unless each catalogue has all its field's stars, with the right fluxes."""
    wrong = 0
    for path in catalogues:
        found = fluxes(path)
        true = {star: flux for star, flux in fluxes(truth).items() if star[0] == Path(path).stem}
        off = max(abs(found.get(star, 0) / flux - 1) for star, flux in true.items())
        wrong += off > TOLERANCE or len(found) != len(true)
        print(f"{path}: {len(found)} stars, whose fluxes are off by up to {off:.0%}")
    sys.exit(bool(wrong))


if __name__ == "__main__":
    {"calibrate": calibrate, "photometry": photometry, "check": check}[sys.argv[1]](*sys.argv[2:])
