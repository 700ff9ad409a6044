"""Cold queries: every byte comes from the store, and each time is set beside the floor that the hardware allows."""
