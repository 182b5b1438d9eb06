"""The client of XRootD's protocol, for the gateway, for scans and for deliveries.

A token travels only over a TLS connection that our own context has checked, to a host that
`token_hosts` allows. No program or library of XRootD gets a token. See journal/xrootd-client.md.
"""
