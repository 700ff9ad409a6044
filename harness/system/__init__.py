"""Processes, networks, terminals and HTTP on this machine. Nothing here knows Holdfast."""
