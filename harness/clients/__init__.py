"""Holdfast's own HTTP API, as a client sees it, and the record of what was sent and got."""
