"""Evaluates packaging/alerts.yml with Prometheus's promtool."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml

RULES_PATH = Path(__file__).resolve().parents[2] / "packaging" / "alerts.yml"
RULES = yaml.safe_load(RULES_PATH.read_text())["groups"][0]["rules"]


def make_series(selector: str, instance: str, values: str) -> dict[str, str]:
    name, _, labels = selector.rstrip("}").partition("{")
    return {"series": f'{name}{{job="fleet",instance="{instance}",{labels}}}', "values": values}


def make_expectation(alerts: list[str], evaluation_time: str) -> list[dict[str, object]]:
    samples = [{"labels": f'{{alertname="{alert}"}}', "value": 1} for alert in alerts]
    return [{"expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
             "eval_time": evaluation_time, "exp_samples": samples}]


def run_promtool(*arguments: str | Path) -> str:
    if shutil.which("promtool") is None:
        pytest.skip("needs promtool, from the package prometheus")
    completed = subprocess.run(["promtool", *arguments], capture_output=True, text=True)
    assert completed.returncode == 0, completed.stdout + completed.stderr
    return completed.stdout


def check_rule_tests(directory: Path, interval: str, tests: list[dict[str, object]]) -> None:
    (directory / "tests.yml").write_text(json.dumps({
        "rule_files": [str(RULES_PATH)], "evaluation_interval": interval,
        "tests": [{"interval": interval, **test} for test in tests]}))
    assert "SUCCESS" in run_promtool("test", "rules", directory / "tests.yml")
