"""Records what clients send and get back, and checks it against docs/consistency.md.

The package needs only the standard library. In tests/system, run `python3 -m harness.history`.
"""
