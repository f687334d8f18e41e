"""The percentile of all benchmarks. It is the nearest rank, as in src/base/metrics/percentile.h."""

import math
from collections.abc import Collection
from fractions import Fraction


def get_percentile(values: Collection[float], percent: float) -> float:
    """Returns the smallest value that at least `percent` percent of `values` do not exceed."""
    # In floating point, a product such as 100 * 0.07 exceeds its integer.
    rank = math.ceil(Fraction(str(percent)) * len(values) / 100)
    return sorted(values)[max(rank, 1) - 1]
