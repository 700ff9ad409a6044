"""What a client is told of a submission, and how many queries it becomes."""
