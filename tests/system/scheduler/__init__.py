"""`pytest --queue` runs the tests side by side, each in its own process. See docs/testing.md."""
