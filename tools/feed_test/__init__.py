"""A consumer rebuilds every tenant from the two change feeds. See docs/change-feeds.md."""
