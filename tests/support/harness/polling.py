import time


def wait_until(condition, description, timeout_seconds=120, interval_seconds=0.05):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out after {timeout_seconds} s waiting until {description}"
        time.sleep(interval_seconds)
    return value
