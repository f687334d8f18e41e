"""The marker known_bug(name, reason), for a test that shows an open bug of the README.

The test must fail with an AssertionError whose message matches the regular expression reason. It is then
reported as an expected failure. If it passes, or fails in any other way, the test run fails.
With is_intermittent=True it may also pass: the machine's speed or a race decides whether the bug shows.
"""

import re


def apply_known_bug_marker(item, call, report):
    """Rewrites the outcome in report, which belongs to the phase call of the test item."""
    marker = item.get_closest_marker("known_bug")
    if not marker or call.when != "call":
        return
    name, reason = marker.args
    if report.passed and marker.kwargs.get("is_intermittent"):
        report.wasxfail = name
    elif report.passed:
        report.outcome = "failed"
        report.longrepr = f"the test of the known bug {name} passed; remove the marker if the bug is fixed"
    elif call.excinfo.errisinstance(AssertionError) and re.search(reason, str(call.excinfo.value)):
        report.outcome = "skipped"
        report.wasxfail = name
