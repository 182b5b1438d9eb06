"""Steps: campaigns that read the outputs of another, from the output area and with no tape."""
