"""Fleets whose workers have capped and uneven links, on one machine."""
