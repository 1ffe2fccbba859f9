"""The main job on many mounts and machines. See docs/fleet-benchmark.md."""
