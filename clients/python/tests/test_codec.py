import copy
import pickle
import threading
from collections import OrderedDict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from datetime import UTC, date, datetime
from decimal import Decimal
from enum import Enum
from functools import cached_property
from http import HTTPStatus
from typing import Any, Literal, NewType
from uuid import UUID, uuid4
from zoneinfo import ZoneInfo

import pytest

from mailrun import EventKey, PayloadDecodeError, PayloadEncodeError
from mailrun._codec import Codec, encode_untyped, get_codec
from mailrun._times import to_epoch_millis, to_millis

OrderId = NewType("OrderId", str)


class Color(Enum):
    RED = "red"


@dataclass
class Payment:
    cents: int
    note: str | None
    paid_on: date = field(default=date(2030, 1, 1), metadata={"json": "paidOn"})

    def __post_init__(self) -> None:
        if self.cents < 0:
            raise ValueError("negative")


@dataclass
class Tree:
    children: list["Tree"]


@dataclass
class Card:
    kind: Literal["card"]


@dataclass
class Cash:
    kind: str


@dataclass(eq=False)
class Doubling:
    number: int

    def __post_init__(self) -> None:
        self.number *= 2


@dataclass
class Refund(Payment):
    pass


@pytest.mark.parametrize(
    ("value_type", "value", "text"),
    [
        (Payment, Payment(9, "ü"), '{"cents":9,"note":"ü","paidOn":"2030-01-01"}'),
        (Tree, Tree([Tree([])]), '{"children":[{"children":[]}]}'),
        (Decimal, Decimal("0.10000000000000000000010"), "0.10000000000000000000010"),
        (float, 0.1, "0.1"),
        (int, 2**70, str(2**70)),
        (str, '\ud800"', '"\\ud800\\""'),
        (datetime, datetime(2030, 1, 2, tzinfo=UTC), '"2030-01-02T00:00:00+00:00"'),
        (UUID, UUID(int=1), '"00000000-0000-0000-0000-000000000001"'),
        (dict[int, Color], {-1: Color.RED}, '{"-1":"red"}'),
        (tuple[OrderId, bool, bytes], ("a", True, b"\xff"), '["a",true,"/w=="]'),
        (tuple[int, ...], (1, 2), "[1,2]"),
        (Card | Cash | None, Cash("coins"), '{"kind":"coins"}'),
        (int | str | None, None, "null"),
        (bytes | None, b"\xff", '"/w=="'),
        (float | int, 3, "3"),
        (float | int, 3.0, "3.0"),
        (Decimal | int, 3, "3"),
        (Any, {"a": [1.5, None, Decimal("1e-400")]}, '{"a":[1.5,null,1E-400]}'),
    ],
)
def test_value_round_trips(value_type: object, value: object, text: str) -> None:
    codec = get_codec(value_type)
    assert codec.encode(value) == text
    assert repr(codec.decode(text, is_strict=True)) == repr(value)


@pytest.mark.parametrize(
    ("value_type", "text", "message"),
    [
        (Payment, '{"cents": 9.5}', "field /cents: expected an integer, but got a fraction"),
        (Payment, '{"cents": "9"}', "field /cents: expected an integer, but got a string"),
        (Payment, '{"cents": true}', "field /cents: expected an integer, but got a boolean"),
        (Payment, "{}", "field /cents: it is missing"),
        (Payment, "", "expected an object, but got null"),
        (Payment, '{"cents": 1, "cents": 2}', "a key twice"),
        (Payment, '{"cents": 1} 2', "not valid JSON"),
        (Payment, '{"cents": -1}', "negative"),
        (list[Payment], '[{"cents": 1, "paidOn": "x"}]', "field /0/paidOn"),
        (float, "NaN", "not a number"),
        (float, "1e999", "cannot hold"),
        (float, str(2**53 + 1), "cannot hold"),
        (Decimal, "1e" + "9" * 30, "not valid JSON"),
        pytest.param(Any, "[" * 100_000, "not valid JSON", id="deep"),
        (Literal[1], "true", "expected one of"),
        (dict[int, int], '{"01": 1}', "not an integer"),
        (tuple[int, int], "[1]", "expected 2 elements"),
        (Card | Cash, '{"kind": "card"}', "several members"),
        (Card | Cash, "1", "no member"),
    ],
)
def test_decoding_names_the_cause(value_type: object, text: str, message: str) -> None:
    with pytest.raises(PayloadDecodeError, match=message):
        get_codec(value_type).decode(text, is_strict=False)


def test_only_a_recorded_value_must_not_have_unknown_fields() -> None:
    text = '\ufeff{"cents": 1, "channel": "app"}\r\n'
    assert get_codec(Payment).decode(text, is_strict=False) == Payment(1, None)
    with pytest.raises(PayloadDecodeError, match="no field 'channel'"):
        get_codec(Payment).decode(text, is_strict=True)


@pytest.mark.parametrize(
    ("value_type", "value", "message"),
    [
        (Any, {"a": (1, 2)}, "field /a: tuple decodes as another list"),
        (Any, Payment(1, None), "Payment decodes as another dict"),
        (Any, [{1}], "field /0: set is not a supported type"),
        (Payment, Refund(1, None), "Refund decodes as another Payment"),
        (Doubling, Doubling(1), "field /number"),
        (float, float("inf"), "no number inf"),
        (int, "1", "expected an integer"),
        (bytes, "text", "it is str"),
    ],
)
def test_value_that_would_change_is_refused(value_type: object, value: Any, message: str) -> None:
    with pytest.raises(PayloadEncodeError, match=message):
        get_codec(value_type).encode(value)


@pytest.mark.parametrize(
    ("month", "day", "fold", "offset"), [(10, 27, 0, 2), (10, 27, 1, 1), (3, 31, 0, 1)]
)
def test_time_in_a_repeated_or_skipped_hour_is_recorded(
    month: int, day: int, fold: int, offset: int
) -> None:
    time = datetime(2030, month, day, 2, 30, tzinfo=ZoneInfo("Europe/Berlin"), fold=fold)
    expected = f'["2030-{month:02}-{day}T02:30:00+0{offset}:00"]'
    assert get_codec(list[datetime]).encode([time]) == expected


def test_order_of_a_union_does_not_change_its_value() -> None:
    """Such unions are equal, so a process caches the codec of whichever it declares first."""
    value_types = (list[int] | list[float], list[float] | list[int])
    values = [Codec(value_type).decode("[3]", is_strict=True) for value_type in value_types]
    assert repr(values[0]) == repr(values[1])


def test_cyclic_value_is_refused() -> None:
    tree = Tree([])
    tree.children.append(tree)
    with pytest.raises(PayloadEncodeError, match="contains itself"):
        get_codec(Tree).encode(tree)


@pytest.mark.parametrize("value_type", [set[int], dict[float, int], list[complex], "Payment"])
def test_unsupported_type_is_refused_at_its_declaration(value_type: object) -> None:
    with pytest.raises(TypeError):
        EventKey("x", value_type)


def test_times_round_up_and_need_a_zone() -> None:
    assert [to_millis(seconds) for seconds in (0, 0.0001, 0.007, 2)] == [0, 1, 7, 2000]
    with pytest.raises(ValueError, match="time zone"):
        to_epoch_millis(datetime.fromisoformat("2030-01-01T00:00"))


@dataclass
class Paid:
    id: str
    cents: int
    currency: Literal["EUR"] = "EUR"


@dataclass
class Voided:
    id: str


@dataclass
class Envelope:
    content: Voided


@dataclass
class PaidEnvelope:
    content: Paid


@pytest.mark.parametrize(
    ("value_type", "text", "path"),
    [
        (Paid | Voided, '{"id": "p", "cents": "950"}', "/cents"),
        (Paid | Voided | None, '{"id": "p", "cents": null, "channel": "app"}', "/cents"),
        (Paid | Voided, '{"id": "p", "cents": 950, "currency": "USD"}', "/cents"),
        (list[Paid] | list[Voided], '[{"id": "p", "cents": 9.5}]', "/0/cents"),
        (Envelope | PaidEnvelope, '{"content": {"id": "p", "cents": 9.5}}', "/content/cents"),
    ],
)
def test_malformed_member_is_not_read_as_another(value_type: object, text: str, path: str) -> None:
    with pytest.raises(PayloadDecodeError, match=f"field {path}: it belongs to"):
        get_codec(value_type).decode(text, is_strict=False)


def test_union_ignores_a_field_of_no_member() -> None:
    text = '{"id": "p", "channel": "app"}'
    assert get_codec(Paid | Voided).decode(text, is_strict=False) == Voided("p")


@dataclass
class Account:
    id: str
    is_paid = False

    def __post_init__(self) -> None:
        self.lock = threading.Lock()
        self.label = self.id.upper()

    @cached_property
    def token(self) -> UUID:
        return uuid4()


def test_attribute_that_is_no_field_is_not_lost() -> None:
    account = Account("a")
    assert account.token
    assert get_codec(Account).encode(account) == '{"id":"a"}'
    account.is_paid = True
    with pytest.raises(PayloadEncodeError, match="'is_paid' of Account would be lost"):
        get_codec(Account).encode(account)


@pytest.mark.parametrize(
    ("value_type", "value"),
    [
        (dict, {"price": Decimal("57.50")}),
        (dict, {"price": Decimal(58)}),
        (float, Decimal("57.5")),
        (int | Decimal, Decimal(58)),
        (Decimal | float, 57.5),
        (list, [HTTPStatus.OK]),
        (int | HTTPStatus, HTTPStatus.OK),
    ],
)
def test_equal_value_of_another_type_is_refused(value_type: object, value: object) -> None:
    with pytest.raises(PayloadEncodeError, match="decodes as another"):
        get_codec(value_type).encode(value)
    assert get_codec(value_type).encode(value, is_lenient=True)


@pytest.mark.parametrize(
    ("value_type", "value", "text"),
    [
        (float, 3, "3"),
        (Decimal, 3, "3"),
        (list[int], [HTTPStatus.OK], "[200]"),
        (dict, OrderedDict(a=1), '{"a":1}'),
    ],
)
def test_declared_conversion_is_permitted(value_type: object, value: object, text: str) -> None:
    assert get_codec(value_type).encode(value) == text


@pytest.mark.parametrize(
    "copy_value", [copy.copy, copy.deepcopy, lambda value: pickle.loads(pickle.dumps(value))]
)
def test_copy_of_a_time_keeps_its_nanoseconds(copy_value: Callable[[object], object]) -> None:
    codec, text = get_codec(datetime), '"2030-01-01T12:00:00.123456789+00:00"'
    time = codec.decode(text, is_strict=True)

    assert codec.encode(copy_value(time)) == codec.encode(time)
    assert "123456789" in codec.encode(time)


def test_dataclass_that_no_reader_can_declare_is_sent() -> None:
    @dataclass
    class Report:
        rows: Sequence[object]

    assert encode_untyped(Report([1])) == '{"rows":[1]}'
    with pytest.raises(PayloadEncodeError, match="field /rows/0/number"):
        encode_untyped(Report([Doubling(1)]))


def test_fields_with_one_json_name_are_refused() -> None:
    @dataclass
    class Price:
        cents: int
        amount: int = field(metadata={"json": "cents"})

    with pytest.raises(TypeError, match="same JSON name"):
        EventKey("x", Price)
