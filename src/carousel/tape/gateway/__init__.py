"""The gateway to a site's own tape system. It reaches the site through an `adapter`."""
