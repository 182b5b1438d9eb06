#!/usr/bin/env python3
"""The payloads. They know nothing of Tape Carousel: files in, files out.

Usage: reduce.py calibrate OUTPUT.fits FRAME CALIBRATION
       reduce.py photometry OUTPUT.csv FRAME... CALIBRATION
"""

import sys
from pathlib import Path

import numpy as np
from astropy.io import fits
from scipy import ndimage

DETECTION_SIGMAS = 15
APERTURE_PIXELS = 6


def calibrated(frame: str, calibration: str) -> tuple[np.ndarray, fits.Header]:
    """Electrons a second, with bias, dark current and vignetting taken out."""
    counts, header = fits.getdata(frame, header=True)
    bias, dark, flat = (fits.getdata(calibration, name) for name in ("BIAS", "DARK", "FLAT"))
    header["BUNIT"] = "electron/s"
    rate = (counts - bias) * header["GAIN"] / header["EXPTIME"]
    return ((rate - dark) / flat).astype(np.float32), header


def calibrate(output: str, frame: str, calibration: str) -> None:
    fits.writeto(output, *calibrated(frame, calibration), checksum=True)


def photometry(output: str, *inputs: str) -> None:
    """Stack a field's frames by the median, which drops cosmic rays, and measure its stars."""
    images, headers = zip(*(calibrated(frame, inputs[-1]) for frame in inputs[:-1]), strict=True)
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
    Path(output).write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    {"calibrate": calibrate, "photometry": photometry}[sys.argv[1]](*sys.argv[2:])
