"""The parts of compare_drain.py."""
