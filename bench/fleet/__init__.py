"""Thousands of workers on many machines. What runs on those needs only Python's own library and three programs."""
