"""What the right answer is, and whether some rows are it."""
