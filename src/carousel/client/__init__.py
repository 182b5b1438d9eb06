"""The Python client: all that the command line does to a running cluster.

with Client("cluster") as client:
    name = client.submit("reco.toml").name
    client.wait([name])
    client.fetch(name, "results")
"""

from carousel.client.blocking import Client
from carousel.client.calls import AsyncClient
from carousel.client.reasons import because
from carousel.client.sign_in import login

__all__ = ["AsyncClient", "Client", "because", "login"]
