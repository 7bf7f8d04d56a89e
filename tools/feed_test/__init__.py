"""A consumer rebuilds every tenant from the two change feeds. See docs/guides/change-feeds.md."""
