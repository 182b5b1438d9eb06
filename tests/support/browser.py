"""Debian's Chromium, headless and kept off the network."""

import os
import shutil

from selenium import webdriver

FLAGS = (
    *("--headless", "--disable-gpu", "--no-first-run", "--window-size=1440,1300"),
    *("--disable-background-networking", "--disable-component-update", "--disable-sync"),
)
REDRAW_MS = (
    "const t = performance.now(); draw(); document.body.offsetHeight; return performance.now() - t"
)


def launch(*flags: str) -> webdriver.Chrome | None:
    """None unless the packages chromium and chromium-driver are installed."""
    program, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not program or not driver:
        return None
    options = webdriver.ChromeOptions()
    options.binary_location = program
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for flag in [*FLAGS, *flags, *["--no-sandbox"] * (os.geteuid() == 0)]:
        options.add_argument(flag)
    return webdriver.Chrome(options, webdriver.ChromeService(driver))
