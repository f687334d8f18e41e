import html.parser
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

    def get_figure(self, label):
        return self.texts[self.texts.index(label) + 1]


def test_a_drain_report_has_the_charts_and_the_blockers(cluster, tmp_path):
    cluster.create_workload_vm("web", initial_dirty="2M")
    cluster.attach_new_disk("data", "host-1")
    arguments = ["host", "drain", "host-0", "host-1", "--pause-deadline", "10s", "--report"]
    assert "missing" in cluster.expect_error(*arguments, tmp_path / "missing/drain.html", exit_code=2)
    assert cluster.list_cordoned_hosts() == []

    cluster.run_json(*arguments, tmp_path / "drain.html", exit_code=1)
    report = Report(tmp_path / "drain.html")
    assert report.get_figure("Hosts safe to reboot") == "1 of 2" and report.tags.count("svg") == 4
    assert any(text.startswith("web to host-2: completed") for text in report.texts)
    assert any(text.startswith("disk data:") for text in report.texts)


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
    assert report.get_figure("Migrations done").endswith(f" of {migration_count}")
    assert report.get_figure("Hosts done") == "3 of 3"
    assert any(text.endswith(INJECTED_TEXT) for text in report.texts)
    assert any(text.startswith("host-2: command") for text in report.texts)


def test_a_benchmark_report_has_the_figures_of_the_result(tmp_path):
    scenario = Path(__file__).parents[2] / "scenarios/demo.toml"
    result = Cli().run_json("bench", "run", scenario, "--report", tmp_path / "bench.html", exit_code=None)
    report = Report(tmp_path / "bench.html")
    expected_figure = f"{result['migrations']['completed']} of {len(result['migration_list'])}"
    assert report.get_figure("Migrations done") == expected_figure
    assert report.get_figure("Violations") == "0" and report.tags.count("svg") == 4
