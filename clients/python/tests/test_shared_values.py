"""The cases of clients/value-cases.json, which the Java SDK runs too."""

import json
import re
from dataclasses import dataclass, field
from datetime import UTC, date, datetime
from decimal import Decimal
from enum import StrEnum
from pathlib import Path
from typing import Any, Literal

import pytest

from mailrun import PayloadDecodeError, PayloadEncodeError
from mailrun._codec import encode_untyped, get_codec

CASES = json.loads((Path(__file__).parents[2] / "value-cases.json").read_bytes())


class Color(StrEnum):
    RED = "RED"


@dataclass
class Payment:
    cents: int
    note: str | None


@dataclass
class Paid:
    kind: Literal["paid"]
    id: str
    cents: int


@dataclass
class Voided:
    kind: Literal["voided"]
    id: str


@dataclass
class Parcel:
    grams: int

    def __post_init__(self) -> None:
        self.grams += 200


@dataclass
class Country:
    code: str

    def __post_init__(self) -> None:
        self.code = self.code.upper()


@dataclass
class Entity:
    id: str
    parcel: Parcel | None = field(compare=False)


@dataclass
class Customer(Entity):
    pass


@dataclass
class Order:
    owner: Entity


@dataclass
class Row:
    content: Any


TYPES = {
    "boolean": bool,
    "double": float,
    "decimal": Decimal,
    "date": date,
    "time": datetime,
    "untyped": Any,
    "map by integer": dict[int, int],
    "list of Payment": list[Payment],
    "Color": Color,
    "Payment": Payment,
    "Outcome": Paid | Voided,
}
VALUES = {
    "constructor changes a field": Parcel(1000),
    "constructor changes an element": [{"a": Parcel(1000)}],
    "subclass in a field": Order(Customer("c", None)),
    "equality omits a changed field": Entity("e", Parcel(1000)),
    "decimal in an untyped field": Row(Decimal("57.50")),
    "constant in an untyped field": Row(Color.RED),
    "time in an untyped field": Row(datetime(2030, 1, 1, tzinfo=UTC)),
    "integer key in an untyped field": Row({1: "a"}),
    "two keys with one name": {1: "a", "1": "b"},
    "constructor normalizes a field": Country("de"),
    "JSON types in an untyped field": Row({"a": [1, 1.5, True, "b"]}),
}


@pytest.mark.parametrize("name", CASES["decoding"])
def test_decoding(name: str) -> None:
    case = CASES["decoding"][name]
    codec, is_strict = get_codec(TYPES[case["type"]]), case.get("recorded", False)
    if "error" in case:
        with pytest.raises(PayloadDecodeError, match="Cannot decode.*" + re.escape(case["error"])):
            codec.decode(case["json"], is_strict=is_strict)
    else:
        assert codec.encode(codec.decode(case["json"], is_strict=is_strict)) == case["value"]


@pytest.mark.parametrize("is_sent", [False, True])
@pytest.mark.parametrize("name", CASES["encoding"])
def test_encoding(name: str, is_sent: bool) -> None:
    """Python also refuses to send the values that are `recordedOnly`."""
    value = VALUES[name]
    codec = get_codec(list[dict[str, Parcel]] if type(value) is list else type(value))
    encode = encode_untyped if is_sent else codec.encode
    if CASES["encoding"][name]["refused"]:
        with pytest.raises(PayloadEncodeError):
            encode(value)
    else:
        assert codec.decode(encode(value), is_strict=True) == value
