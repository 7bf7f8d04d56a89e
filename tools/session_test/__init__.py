"""Compares seeded client sessions on a cluster with the same sessions on stock SQLite."""
