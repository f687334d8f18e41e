"""HANDOFF_SEED selects every seed of every test. seeds.h applies the same rule to the C++ tests."""

import os
import re


def get_seed():
    text = os.environ.get("HANDOFF_SEED", "1")
    if not re.fullmatch("[1-9][0-9]*", text):
        raise ValueError(f"HANDOFF_SEED must be a positive integer: value={text}")
    return int(text)


def list_seeds(seed_count):
    """Returns the seeds of a test with seed_count runs. Each value of HANDOFF_SEED gives different ones."""
    return list(range((get_seed() - 1) * seed_count + 1, get_seed() * seed_count + 1))
