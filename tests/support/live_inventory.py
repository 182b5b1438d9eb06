"""Listings for a live cluster, and what it says of them."""

import csv

COPY = ["cat", "{inputs}", ">", "copy"]


def listing(carousel, rows):
    with open(carousel.folder / "listing.csv", "w") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(rows)
    return "listing.csv"
