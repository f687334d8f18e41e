"""Runs the built programs and local clusters for the pytest tests."""
