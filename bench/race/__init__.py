"""Races of single queries against other engines and builds, by time and by CPU."""
