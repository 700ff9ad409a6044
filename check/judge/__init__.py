"""The checkers, which hold a record against each promise."""
