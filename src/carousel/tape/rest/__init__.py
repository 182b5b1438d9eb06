"""The WLCG Tape REST API: a gateway to a site, and the simulated library as such a site."""
