"""The parts of the command-line contract that need no cluster."""

import json
import re
import shlex
from pathlib import Path

import pytest

from harness.programs import Cli, run_program

cli = Cli()


def list_subcommands(*command):
    section = cli.run_text(*command, "--help").stdout.split("Subcommands:\n")[1].split("\n\n")[0]
    return re.findall(r"^  ([a-z-]+)", section, re.MULTILINE)


def test_version_and_help_are_json_with_the_flag():
    assert cli.run_text("--version").stdout == f"handoff {cli.run_json('--version')['version']}\n"
    assert "--incoming" in cli.run_json("disk", "attach", "--help")["help"]


@pytest.mark.parametrize("noun", ["image", "disk", "vm", "host", "drain", "migration", "storage"])
def test_every_example_in_the_help_is_valid_usage(noun, tmp_path):
    verbs = list_subcommands(noun)
    assert {"list", "show", "delete"} <= set(verbs)
    config_path = tmp_path / "missing.toml"
    for verb in verbs:
        examples = re.findall(r"^  handoff (.*)", cli.run_text(noun, verb, "--help").stdout, re.MULTILINE)
        assert examples
        for example in examples:
            assert str(config_path) in Cli(config_path).run_text(*shlex.split(example), exit_code=1).stderr


@pytest.mark.parametrize("arguments, expected_text", [
    ("", "subcommand"),
    ("disk", "subcommand"),
    ("volume list", "volume"),
    ("disk list --colour", "--colour"),
    ("disk show a b", "b"),
    ("disk attach a", "--host"),
    ("disk attach a --host h --incoming --takeover", "exclude"),
    ("disk create a", "--size"),
    ("disk create a --size 1G --size 2G", "--size"),
    ("host drain", "--selector"),
    ("host drain a --timeout 5", "--timeout"),
    ("host drain a --timeout 99999d", "--timeout"),
    ("host drain a --selector rack", "KEY=VALUE"),
    ("host drain --selector rack=a,rack=b", "repeats a key"),
    ("rollout start , --exec true", "HOST: the list is empty"),
    ("rollout start [] --exec true", "HOST: the list is empty"),
    ("host drain a --max-per-source 0", "minimum"),
    ("drain show 18446744073709551616", "integer"),
    ("image import a file --format iso", "qcow2"),
    ("vm create a --disk d --driver xen", "workload|qemu"),
    ("vm create a --disk d --driver workload --kernel k", "--kernel"),
    ("vm create a --disk d --driver workload --workload rate=1", "rate"),
    ("vm create a --disk d --driver workload --workload read-share=nan", "nan"),
    ("vm console a --follow", "--json"),
    ("cluster up", "--dir"),
    ("cluster up --dir /dev/null/a --storage 2", "minimum of 3"),
    ("cluster up --dir /dev/null/a --hosts -1", "--hosts"),
    ("cluster up --dir /dev/null/a --node-option shards=1", "NODE:KEY=VALUE"),
])
def test_usage_errors_exit_with_2(arguments, expected_text, tmp_path):
    assert expected_text in Cli(tmp_path / "unread.toml").expect_error(*arguments.split(), exit_code=2)


@pytest.mark.parametrize("name", ["", "../a", "a/b", "a b", "a,b", ".a", "a\nb", "é", "\udcff", "a" * 64])
def test_bad_names_are_usage_errors(name):
    assert cli.expect_error("disk", "create", name, "--size", "1M", exit_code=2).startswith("NAME: ")


@pytest.mark.parametrize("size", ["", "0", "-1M", "1X", "M", "17T", "1e9", "99999999999999999999G"])
def test_bad_sizes_are_usage_errors(size):
    assert cli.expect_error("disk", "create", "a", "--size", size, exit_code=2).startswith("--size: ")


@pytest.mark.parametrize("option", ["--kernel", "--initrd"])
def test_an_empty_boot_file_path_is_a_usage_error(option):
    message = cli.expect_error("vm", "create", "a", "--disk", "d", "--driver", "qemu", option, "",
                               exit_code=2)
    assert message == f"{option}: the path is empty"


def test_config_comes_from_any_position_or_else_from_the_environment(tmp_path):
    assert "HANDOFF_CONFIG" in cli.expect_error("disk", "list", exit_code=2)
    environment = {"HANDOFF_CONFIG": tmp_path / "variable.toml"}
    assert "variable.toml" in cli.run_text("disk", "list", exit_code=1, environment=environment).stderr
    result = cli.run_text("--config", "", "disk", "list", exit_code=2, environment=environment)
    assert "--config: the path is empty" in result.stderr
    words = ["host", "drain", "a", "b"]
    for index in range(len(words) + 1):
        result = cli.run_text(*words[:index], "--json", "--config", tmp_path / "option.toml", *words[index:],
                              exit_code=1, environment=environment)
        assert "option.toml" in json.loads(result.stdout)["error"]["message"]


@pytest.mark.parametrize("text, expected_text", [
    ("", ":1: controllers"),
    ("controllers = [", ":1:"),
    ('controllers = ["no-port"]', ":1: controllers"),
    ('controllers = ["unix:{directory}/api"]\ncontrolers = 1', ":2: unknown key"),
    ('controllers = ["unix:{directory}/api"]\ntls_ca = "ca.crt"', ":1: tls_cert"),
])
def test_config_errors_name_the_file_and_line(text, expected_text, tmp_path):
    config_path = tmp_path / "config.toml"
    config_path.write_text(text.format(directory=tmp_path))
    assert f"{config_path}{expected_text}" in Cli(config_path).expect_error("disk", "list")


@pytest.mark.parametrize("line, expected_words", [
    ("handoff di", ["disk"]),
    ("handoff --config file --json host un", ["uncordon"]),
    ("handoff disk attach data --in", ["--incoming"]),
    ("handoff image import name ", []),
])
def test_bash_completion(line, expected_words):
    words = line.split(" ")
    script = cli.run_text("completion", "bash").stdout
    script += f'COMP_WORDS=({shlex.join(words)}); COMP_CWORD={len(words) - 1}\n'
    script += '_handoff; echo "${COMPREPLY[@]}"'
    assert run_program("bash", "-c", script).stdout.split() == expected_words


def test_the_version_is_that_of_the_latest_section_of_the_changelog():
    changelog = (Path(__file__).parents[3] / "CHANGELOG.md").read_text()
    assert re.search(r"^## (.*)", changelog, re.MULTILINE)[1] == cli.run_json("--version")["version"]
