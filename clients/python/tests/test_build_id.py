"""The default build ID and the declared changes, for an application in site-packages."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

MAIN_SOURCE = """
import json, sys
sys.path.insert(0, sys.argv[1])
import orders
from mailrun._build_id import compute_build_id, list_change_ids
print(json.dumps([compute_build_id([orders.ship]), list_change_ids([orders.ship])]))
"""


def inspect_application(directory: Path, carriers_body: str) -> Any:
    packages = directory / "site-packages"
    packages.mkdir(parents=True)
    (packages / "orders.py").write_text(
        "import carriers\ndef ship(context): carriers.book(context)"
    )
    (packages / "carriers.py").write_text(f"RAIL = 'rail'\ndef book(context): {carriers_body}")
    return json.loads(subprocess.check_output([sys.executable, "-c", MAIN_SOURCE, packages]))


def test_build_id_changes_with_a_call_in_another_installed_module(tmp_path: Path) -> None:
    old_id, _ = inspect_application(tmp_path / "old", "pass")
    new_id, _ = inspect_application(tmp_path / "new", "context.get_version('rail', 1)")
    assert old_id != new_id


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("context.get_version()", []),
        ("context.get_version('sea', 1), context.retire_version(RAIL, 2)", ["rail", "sea"]),
        ("context.get_version(latest_version=1, change_id='air')", ["air"]),
        ("context.get_version(context.run_id, 1)", None),
        ("select = context.get_version; select('sea', 1)", None),
        ("context.get_version(*['sea', 1])", None),
        ("[context.get_version(RAIL, 1) for RAIL in 'ab']", None),
    ],
)
def test_change_ids_are_listed_only_if_all_are_constant(
    tmp_path: Path, body: str, expected: list[str] | None
) -> None:
    assert inspect_application(tmp_path, body)[1] == expected
