"""Dashboard tiles at high rates: the best rate, what overload leaves of it, and recovery from big failures."""
