"""A made-up freight company: its tables, its queries, and their right answers."""
