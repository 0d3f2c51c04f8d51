"""Overloads seeders with real processes, and measures what still plays."""
