import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from conformance import Fixture, load_cases, matches_pattern, open_fixture, run_case

HOST_COMMAND = [sys.executable, str(Path(__file__).with_name("conformance_host.py"))]
CASES = load_cases()


@pytest.fixture(scope="module")
def shared_fixture(cluster: None) -> Iterator[Fixture]:
    with open_fixture(HOST_COMMAND) as fixture:
        yield fixture


@pytest.mark.parametrize("name", CASES)
def test_case(name: str, shared_fixture: Fixture) -> None:
    run_case(CASES[name], HOST_COMMAND, shared_fixture)


@pytest.mark.parametrize(
    ("pattern", "actual"),
    [([1], [1, 2]), ({"a": 1}, {"a": 2}), ({"a": None}, {"a": 0}), (1, True), ("*a*", "b")],
)
def test_patterns_detect_differences(pattern: object, actual: object) -> None:
    assert not matches_pattern(pattern, actual)
