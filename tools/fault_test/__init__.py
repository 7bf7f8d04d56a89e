"""A black-box fault test: see docs/guarantees.md."""
