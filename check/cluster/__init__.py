"""The machines under test, and the faults that they suffer."""
