"""Helpers that the Python test suites share."""
