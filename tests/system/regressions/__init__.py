"""One module for each reported bug, by component. See docs/testing.md."""
