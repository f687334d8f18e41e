"""Evaluates the packaged alert rules on a cluster's real metrics, held constant for an hour."""

import json
import re
from pathlib import Path

from harness.programs import run_program

RULES_PATH = Path(__file__).parents[3] / "packaging/prometheus/handoff-alerts.yml"


def list_alerts(cluster, overridden_samples=None):
    """Returns the firing alerts as sorted strings, each with the host, rollout and VM that it names."""
    samples = re.findall(r"^(\w+(?:\{.*\})?) (\S+)$", cluster.read_metrics("controller-0"), re.MULTILINE)
    samples = [(series, (overridden_samples or {}).get(series, value)) for series, value in samples]
    test_path = cluster.directory / "rules-test.json"
    test_path.write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [{
        "interval": "1m",
        "input_series": [{"series": series, "values": f"{value}+0x60"} for series, value in samples],
        "promql_expr_test": [{"expr": 'ALERTS{alertstate="firing"}', "eval_time": "1h"}]}]}))
    # promtool prints the samples because the test expects none.
    result = run_program("promtool", "test", "rules", test_path, exit_code=None)
    alerts = [" ".join(re.findall(r'\b(?:alertname|host|rollout|vm)="(.*?)"', labels))
              for labels in re.findall(r"\{(__name__.*?)\}", result.stdout + result.stderr)]
    # Every local cluster has this one.
    alerts.remove("HandoffTooFewStorageMachines")
    return sorted(alerts)
