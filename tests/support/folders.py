"""Destination folders of a live cluster, and their outages."""

from tests.support.sites import eventually

RAW = {"datasets": ["raw"]}


def sh(script: str) -> list[str]:
    """In the output folder, with the input's name as $1."""
    return ["sh", "-ec", f'cd "$0"; {script}', "{output}", "{input_name}"]


def outage(carousel, name: str) -> str:
    """Its alarm, or nothing once all is delivered."""

    def look() -> list[str]:
        alarms = [a for a in carousel.client.status().alarms if f"deliveries of {name}" in a]
        return alarms or [""] * (carousel.client.campaign(name).state == "done")

    return eventually(look, 60)[0]
