import html.parser
import re
from pathlib import Path

from harness.programs import Cli

INJECTED_TEXT = "<script>alert(1)</script><img src=x>&amp;\"'"


class Report(html.parser.HTMLParser):
    """Asserts that the page is well-formed and loads nothing."""

    def __init__(self, path):
        super().__init__()
        self.open_tags = []
        self.tags = []
        self.texts = []
        self.feed(path.read_text())
        assert not self.open_tags and "script" not in self.tags and "url(" not in path.read_text()

    def handle_starttag(self, tag, attributes):
        assert not {"src", "href"} & dict(attributes).keys()
        assert not any("nan" in value or "inf" in value for _, value in attributes)
        self.tags.append(tag)
        if tag != "meta":
            self.open_tags.append(tag)

    def handle_endtag(self, tag):
        assert self.open_tags.pop() == tag

    def handle_data(self, text):
        self.texts.append(text.strip())

    def get_metric(self, label):
        return self.texts[self.texts.index(label) + 1]


def test_a_drain_report_has_the_charts_and_the_blockers(cluster, tmp_path):
    cluster.create_workload_vm("web", initial_dirty="2M")
    cluster.attach_new_disk("data", "host-1")
    arguments = ["host", "drain", "host-0", "host-1", "--pause-deadline", "10s", "--report"]
    assert "missing" in cluster.expect_error(*arguments, tmp_path / "missing/drain.html", exit_code=2)
    assert cluster.list_cordoned_hosts() == []

    cluster.run_json(*arguments, tmp_path / "drain.html", exit_code=1)
    report = Report(tmp_path / "drain.html")
    assert report.get_metric("Hosts safe to reboot") == "1 of 2" and report.tags.count("svg") == 6
    assert (report.get_metric("VMs moved"), report.get_metric("RAM at the start")) == ("1 of 1", "1MiB")
    assert any(text.startswith("web to host-2: completed") for text in report.texts)
    assert any(text.startswith("disk data:") for text in report.texts)


def test_the_report_of_a_finished_drain_has_its_charts_after_a_controller_restart(cluster, tmp_path):
    cluster.create_workload_vm("web", initial_dirty="2M", precopy_duration="2s")
    drain = cluster.run_json("host", "drain", "host-0", "--pause-deadline", "10s",
                             "--report", tmp_path / "live.html")
    cluster.kill_nodes("controller-0")
    cluster.start()
    cluster.run_json("drain", "show", drain["id"], "--report", tmp_path / "stored.html")
    for report in Report(tmp_path / "live.html"), Report(tmp_path / "stored.html"):
        assert report.tags.count("svg") == 6 and "Nothing was recorded." not in report.texts
        # The label of the timeline's bar, and the row of the table.
        assert report.texts.count("web") == 2
        assert any(text.endswith(f"by {drain['requested_by']}") for text in report.texts)
        start_index, end_index = report.texts.index("Dirty bytes"), report.texts.index("Pause distribution")
        size_ticks = [text for text in report.texts[start_index:end_index] if text.endswith(("iB", "iB/s"))]
        assert size_ticks and all(re.fullmatch(r"\d+(\.(5|25|75))?.iB(/s)?", text) for text in size_ticks)


def test_a_rollout_report_has_every_attempt_and_shows_the_command_as_text(cluster, tmp_path):
    arguments = ["rollout", "--wait-for", "exit", "--exec", f"true # {INJECTED_TEXT}", "--log-dir", tmp_path,
                 "--pause-deadline", "10s"]
    cluster.create_workload_vm("web")
    cluster.attach_new_disk("data")
    cluster.run_json(*arguments, exit_code=1)
    cluster.run_json("disk", "detach", "data")
    cluster.run_json(*arguments, "--report", tmp_path / "rollout.html")
    report = Report(tmp_path / "rollout.html")
    migration_count = len(cluster.run_json("migration", "list")["migrations"])
    assert report.get_metric("Migrations done").endswith(f" of {migration_count}")
    assert report.get_metric("Hosts done") == "3 of 3"
    assert any(text.endswith(INJECTED_TEXT) for text in report.texts)
    assert any(text.startswith("host-2: command") for text in report.texts)


def test_a_benchmark_report_has_the_metrics_of_the_result(tmp_path):
    scenario = Path(__file__).parents[3] / "scenarios/demo.toml"
    result = Cli().run_json("bench", "run", scenario, "--report", tmp_path / "bench.html", exit_code=None)
    report = Report(tmp_path / "bench.html")
    expected_metric = f"{result['migrations']['completed']} of {len(result['migration_list'])}"
    assert report.get_metric("Migrations done") == expected_metric
    assert report.get_metric("Violations") == "0" and report.tags.count("svg") == 4
