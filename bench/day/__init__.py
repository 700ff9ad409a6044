"""The day of a fleet that follows its load."""
