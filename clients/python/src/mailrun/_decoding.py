"""Converts parsed JSON to a declared type. It never invents or drops a value."""

import base64
import copy
import dataclasses
import math
import re
import types
import typing
from collections.abc import Callable
from datetime import date, datetime
from decimal import ROUND_HALF_EVEN, Context, Decimal
from enum import Enum, EnumMeta, auto
from typing import Any, Literal, NamedTuple, NewType
from uuid import UUID

from mailrun._encoding import FieldError, get_field_types, get_json_name
from mailrun._nanosecond_datetime import NanosecondDatetime
from mailrun._unions import require_no_dropped_field


class UnknownFields(Enum):
    REFUSE = auto()
    IGNORE_IF_NULL = auto()
    IGNORE = auto()


class Rules(NamedTuple):
    unknown_fields: UnknownFields
    is_lenient: bool
    """Whether to accept what release 0.4.0 accepted, although that changes the value."""
    selections: dict[tuple[object, int, UnknownFields], "_Selection | FieldError"]
    """The outcomes within one payload, by union and `id` of the node. Without them, each member of
    a recursive union would try all members at each level below it."""


class _Selection(NamedTuple):
    """How to decode a node of a union. A value is not shared, as a constructor may change it."""

    member_index: int
    unknown_fields: UnknownFields


Decoder = Callable[[Any, Rules], Any]
"""Takes JSON whose fractions are `Decimal`s."""

# `fromisoformat` also drops digits, completes a date, and takes "12:00.5" for 12:00:00.5.
_EXACT_DATETIME = re.compile(
    r"[\dW-]{7,10}[Tt ]\d\d(:?\d\d(:?\d\d([.,]\d{1,6}(?P<extra_digits>\d{0,2}[1-9])?0*)?)?)?"
    r"(Z| ?[+-]\d\d(:?\d\d(:?\d\d([.,]\d{1,6}0*)?)?)?)?"
)
_JSON_TYPE_NAMES = {
    type(None): "null",
    bool: "a boolean",
    int: "an integer",
    Decimal: "a fraction",
    str: "a string",
    list: "an array",
    dict: "an object",
}
_STRING_PARSERS: dict[object, Callable[[str], object]] = {
    datetime: datetime.fromisoformat,
    date: date.fromisoformat,
    UUID: UUID,
    bytes: lambda text: base64.b64decode(text, validate=True),
}


def create_decoder(value_type: Any, dataclass_decoders: dict[type, Decoder]) -> Decoder:
    """Raises `TypeError` for an unsupported type. `dataclass_decoders` ends recursive types."""
    origin = typing.get_origin(value_type) or value_type
    arguments = typing.get_args(value_type)
    if origin is Any or origin is object:
        return lambda node, _: convert_untyped(node)
    if origin is None or origin in (type(None), bool, int, str):
        json_type = type(None) if origin is None else origin
        return lambda node, _: node if type(node) is json_type else _require_type(node, json_type)
    if origin is float:
        return _decode_float
    if origin is datetime:
        return _decode_datetime
    if origin is Decimal:
        return lambda node, _: Decimal(_require_type(node, Decimal, int))
    if origin in _STRING_PARSERS:
        return lambda node, _: _parse_string(node, origin)
    if origin is Literal:
        return _create_choice_decoder(arguments)
    if isinstance(origin, type) and issubclass(origin, Enum):
        return _create_choice_decoder(tuple(origin))
    if isinstance(origin, NewType):
        return create_decoder(origin.__supertype__, dataclass_decoders)
    if isinstance(origin, type) and dataclasses.is_dataclass(origin):
        return dataclass_decoders.get(origin) or _create_class_decoder(origin, dataclass_decoders)
    if origin is typing.Annotated:
        return create_decoder(arguments[0], dataclass_decoders)
    if origin in (list, tuple, dict, typing.Union, types.UnionType):
        members = [create_decoder(a, dataclass_decoders) for a in arguments if a is not Ellipsis]
        members = members or [create_decoder(Any, dataclass_decoders)]
        if origin is dict:
            return _create_dict_decoder(arguments[0] if arguments else str, members[-1])
        if origin is tuple and arguments and arguments[-1] is not Ellipsis:
            return _create_tuple_decoder(members)
        if origin in (list, tuple):
            return _create_sequence_decoder(origin, members[0])
        return _create_union_decoder(arguments, members)
    raise TypeError(f"{value_type!r} is not a supported type of a value")


def convert_untyped(node: Any) -> Any:
    """Makes each fraction a `float`, unless that would round it."""
    if type(node) is Decimal:
        number = float(node)
        return number if Decimal(repr(number)) == node else node
    if type(node) is list:
        return [convert_untyped(item) for item in node]
    if type(node) is dict:
        return {name: convert_untyped(item) for name, item in node.items()}
    return node


def _require_type(node: Any, *json_types: type) -> Any:
    if type(node) not in json_types:
        expected, actual = _JSON_TYPE_NAMES[json_types[0]], _JSON_TYPE_NAMES[type(node)]
        raise FieldError(f"expected {expected}, but got {actual}")
    return node


def _decode_float(node: Any, rules: Rules) -> float:
    number = float(Decimal(_require_type(node, Decimal, int)))
    if type(node) is int:
        is_accepted = Decimal.from_float(number) == node
    else:
        is_accepted = math.isfinite(number) and (rules.is_lenient or _has_same_digits(node, number))
    if not is_accepted:
        raise FieldError("a float cannot hold the number")
    return number


def _has_same_digits(written: Decimal, number: float) -> bool:
    """Accepts the shortest decimal of `number`, and its exact value at any precision."""
    if Decimal(repr(number)) == written:
        return True
    context = Context(prec=len(written.as_tuple().digits), rounding=ROUND_HALF_EVEN, traps=[])
    return context.create_decimal_from_float(number) == written


def _decode_datetime(node: Any, rules: Rules) -> object:
    value = _parse_string(node, datetime)
    match = _EXACT_DATETIME.fullmatch(node)
    if match and match["extra_digits"]:
        return NanosecondDatetime.parse_text(node, match["extra_digits"])
    if not match and not rules.is_lenient:
        raise FieldError("a datetime must have a date and a time, with at most nanoseconds")
    return value


def _parse_string(node: Any, value_type: type) -> object:
    try:
        return _STRING_PARSERS[value_type](_require_type(node, str))
    except ValueError:
        raise FieldError(f"the string is not a valid {value_type.__name__}") from None


def _decode_member(decoder: Decoder, segment: str | int, node: Any, rules: Rules) -> Any:
    try:
        return decoder(node, rules)
    except FieldError as error:
        error.prepend_path(segment)
        raise


def _create_choice_decoder(choices: tuple[Any, ...]) -> Decoder:
    values = [choice.value if isinstance(choice, Enum) else choice for choice in choices]

    def decode_choice(node: Any, _: Rules) -> Any:
        actual = convert_untyped(node)
        for choice, value in zip(choices, values, strict=True):
            if type(actual) is type(value) and actual == value:
                return choice
        raise FieldError(f"expected one of {values}")

    return decode_choice


def _create_sequence_decoder(sequence_type: type, element: Decoder) -> Decoder:
    def decode_sequence(node: Any, rules: Rules) -> Any:
        items = enumerate(_require_type(node, list))
        return sequence_type([_decode_member(element, i, item, rules) for i, item in items])

    return decode_sequence


def _create_tuple_decoder(members: list[Decoder]) -> Decoder:
    def decode_tuple(node: Any, rules: Rules) -> Any:
        if len(_require_type(node, list)) != len(members):
            raise FieldError(f"expected {len(members)} elements, but got {len(node)}")
        return tuple(_decode_member(m, i, node[i], rules) for i, m in enumerate(members))

    return decode_tuple


def _create_dict_decoder(key_type: Any, member: Decoder) -> Decoder:
    if key_type not in (str, int):
        raise TypeError(f"the keys of a dict must be str or int, but are {key_type!r}")

    def decode_key(name: str) -> str | int:
        if key_type is str:
            return name
        if not name.removeprefix("-").isdecimal() or str(int(name)) != name:
            raise FieldError("a key is not an integer")
        return int(name)

    return lambda node, rules: {
        decode_key(name): _decode_member(member, name, item, rules)
        for name, item in _require_type(node, dict).items()
    }


def _create_union_decoder(member_types: tuple[Any, ...], members: list[Decoder]) -> Decoder:
    is_optional = type(None) in member_types
    others = {i: member for i, member in enumerate(members) if member_types[i] is not type(None)}

    def find_values(node: Any, rules: Rules) -> dict[int, Any]:
        values_by_index = {}
        for index, member in others.items():
            try:
                values_by_index[index] = member(node, rules)
            except FieldError:
                continue
        return values_by_index

    def select_member(
        node: Any, values_by_index: dict[int, Any], rules: Rules, is_exact_fit: bool
    ) -> int:
        if not values_by_index:
            raise FieldError("the value fits no member of the union")
        first_index, *other_indexes = values_by_index
        if not other_indexes:
            if not is_exact_fit and not rules.is_lenient:
                require_no_dropped_field(node, member_types[first_index], member_types)
            return first_index
        if any(values_by_index[index] != values_by_index[first_index] for index in other_indexes):
            raise FieldError("the value fits several members of the union; add a Literal field")
        # The order of the members must not decide: a cache takes `A | B` and `B | A` for one type.
        return min(
            values_by_index,
            key=lambda i: (type(values_by_index[i]) is not type(node), repr(values_by_index[i])),
        )

    def decode_union(node: Any, rules: Rules) -> Any:
        if node is None and is_optional:
            return None
        if len(others) == 1:
            return next(iter(others.values()))(node, rules)
        key = (decode_union, id(node), rules.unknown_fields)
        selection = rules.selections.get(key)
        if isinstance(selection, FieldError):
            raise copy.copy(selection)
        if selection is not None:
            member = others[selection.member_index]
            return member(node, rules._replace(unknown_fields=selection.unknown_fields))
        member_rules = rules._replace(unknown_fields=UnknownFields.REFUSE)
        values_by_index = find_values(node, member_rules)
        if not values_by_index and rules.unknown_fields is not UnknownFields.REFUSE:
            member_rules = rules
            values_by_index = find_values(node, member_rules)
        is_exact_fit = member_rules.unknown_fields is UnknownFields.REFUSE
        try:
            index = select_member(node, values_by_index, rules, is_exact_fit)
        except FieldError as error:
            rules.selections[key] = copy.copy(error)
            raise
        rules.selections[key] = _Selection(index, member_rules.unknown_fields)
        return values_by_index[index]

    return decode_union


def _is_optional(value_type: Any) -> bool:
    is_union = typing.get_origin(value_type) in (typing.Union, types.UnionType)
    return is_union and type(None) in typing.get_args(value_type)


def _is_choice(value_type: Any) -> bool:
    return typing.get_origin(value_type) is Literal or isinstance(value_type, EnumMeta)


def _create_class_decoder(cls: Any, dataclass_decoders: dict[type, Decoder]) -> Decoder:
    hints = get_field_types(cls)
    fields = {get_json_name(field): field for field in dataclasses.fields(cls)}
    if len(fields) < len(hints):
        raise TypeError(f"two fields of {cls.__name__} have the same JSON name")
    members: list[tuple[str, dataclasses.Field[Any], Decoder]] = []

    def decode_dataclass(node: Any, rules: Rules) -> Any:
        _require_type(node, dict)
        if not node.keys() <= fields.keys() and rules.unknown_fields is not UnknownFields.IGNORE:
            for name in sorted(node.keys() - fields.keys()):
                if node[name] is not None or rules.unknown_fields is UnknownFields.REFUSE:
                    raise FieldError(f"{cls.__name__} has no field {name!r}")
        arguments: dict[str, Any] = {}
        attributes: dict[str, Any] = {}
        for name, field, member in members:
            if name in node:
                values = arguments if field.init else attributes
                values[field.name] = _decode_member(member, name, node[name], rules)
            elif field.init and field.default is field.default_factory is dataclasses.MISSING:
                if not _is_optional(hints[field.name]):
                    error = FieldError("it is missing")
                    error.prepend_path(name)
                    raise error
                arguments[field.name] = None
        try:
            instance = cls(**arguments)
        except (MemoryError, RecursionError):
            raise
        except Exception as error:
            raise FieldError(f"{cls.__name__} raised {error!r}") from error
        for name, value in attributes.items():
            object.__setattr__(instance, name, value)
        return instance

    dataclass_decoders[cls] = decode_dataclass
    # A wrong member of a union then fails before it decodes its other fields.
    for name, field in sorted(fields.items(), key=lambda item: not _is_choice(hints[item[1].name])):
        members.append((name, field, create_decoder(hints[field.name], dataclass_decoders)))
    return decode_dataclass
