"""A search for scenarios that break a promise."""
