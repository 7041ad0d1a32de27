"""The cost of a recursive union, counted in calls."""

import json
import sys
from dataclasses import dataclass
from typing import Any, Literal

import pytest

from mailrun import PayloadDecodeError
from mailrun._codec import get_codec

DEPTH = 40
MAX_CALL_COUNT = 1_000_000


@dataclass
class Condition:
    name: str


@dataclass
class And:
    left: "And | Or | Condition"
    kind: Literal["and"] = "and"


@dataclass
class Or:
    left: "And | Or | Condition"
    kind: Literal["or"] = "or"


@dataclass
class Discount:
    """No Literal excludes it, and its constructor changes its field before it refuses."""

    left: "Discount | Surcharge | Condition"
    cents: int

    def __post_init__(self) -> None:
        if self.cents > 0:
            if isinstance(self.left, Condition):
                self.left.name = "changed"
            raise ValueError("cents must not be positive")


@dataclass
class Surcharge:
    left: "Discount | Surcharge | Condition"
    cents: int


@dataclass
class Parcel:
    kind: Literal["parcel"]


@dataclass
class Box:
    kind: Literal["box"]
    items: "list[Pallet | Box | Parcel]"


@dataclass
class Pallet:
    kind: Literal["pallet"]
    items: "list[Pallet | Box | Parcel]"


def decode_chain(value_type: Any, fields: dict[str, Any], leaf: dict[str, Any]) -> Any:
    """Decodes `leaf` inside `DEPTH` objects with `fields`."""
    node = leaf
    for _ in range(DEPTH):
        node = {"left": node, **fields}
    return decode_node(value_type, node)


def decode_node(value_type: Any, node: dict[str, Any]) -> Any:
    """Fails the test above `MAX_CALL_COUNT`."""
    call_count = 0

    def count_call(_frame: object, event: str, _argument: object) -> None:
        nonlocal call_count
        call_count += event == "call"
        if call_count > MAX_CALL_COUNT:
            pytest.fail(f"decoding takes over {MAX_CALL_COUNT} calls")

    sys.setprofile(count_call)
    try:
        return get_codec(value_type).decode(json.dumps(node), is_strict=False)
    finally:
        sys.setprofile(None)


CHAINS = pytest.mark.parametrize(
    ("value_type", "fields", "member"),
    [
        (And | Or | Condition, {"kind": "or"}, Or),
        (Discount | Surcharge | Condition, {"cents": 1}, Surcharge),
    ],
)


@CHAINS
@pytest.mark.parametrize("unknown_fields", [{}, {"note": 1}])
def test_decodes_a_chain(
    value_type: Any, fields: dict[str, Any], member: type, unknown_fields: dict[str, int]
) -> None:
    value = decode_chain(value_type, fields, {"name": "a", **unknown_fields})

    for _ in range(DEPTH):
        assert type(value) is member
        value = vars(value)["left"]
    assert value == Condition("a")


@CHAINS
def test_refuses_a_chain_with_a_malformed_leaf(
    value_type: Any, fields: dict[str, Any], member: type
) -> None:
    with pytest.raises(PayloadDecodeError, match="fits no member"):
        decode_chain(value_type, fields, {"name": 1})


def test_literals_exclude_members_without_a_search_for_dropped_fields() -> None:
    items: list[dict[str, Any]] = [{"kind": "parcel", "note": ""}] * 500
    for _ in range(DEPTH):
        items = [{"kind": "box", "items": items}]

    value = decode_node(Box, items[0])

    for _ in range(DEPTH - 1):
        (value,) = value.items
    assert value == Box("box", [Parcel("parcel")] * 500)
