"""Converts parsed JSON to a declared type. It never invents or drops a value."""

import base64
import dataclasses
import math
import types
import typing
from collections.abc import Callable
from datetime import date, datetime
from decimal import Decimal
from enum import Enum
from typing import Any, Literal, NewType
from uuid import UUID

from mailrun._encoding import FieldError, get_json_name

Decoder = Callable[[Any, bool], Any]
"""Takes JSON whose fractions are `Decimal`s, and whether an unknown field is an error."""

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
        return lambda node, _: _require_type(node, json_type)
    if origin is float:
        return lambda node, _: _decode_float(node)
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


def _decode_float(node: Any) -> float:
    number = float(Decimal(_require_type(node, Decimal, int)))
    if not math.isfinite(number) or (type(node) is int and number != node):
        raise FieldError("a float cannot hold the number")
    return number


def _parse_string(node: Any, value_type: type) -> object:
    try:
        return _STRING_PARSERS[value_type](_require_type(node, str))
    except ValueError:
        raise FieldError(f"the string is not a valid {value_type.__name__}") from None


def _decode_member(decoder: Decoder, segment: str | int, node: Any, is_strict: bool) -> Any:
    try:
        return decoder(node, is_strict)
    except FieldError as error:
        error.prepend_path(segment)
        raise


def _create_choice_decoder(choices: tuple[Any, ...]) -> Decoder:
    values = [choice.value if isinstance(choice, Enum) else choice for choice in choices]

    def decode_choice(node: Any, _: bool) -> Any:
        actual = convert_untyped(node)
        for choice, value in zip(choices, values, strict=True):
            if type(actual) is type(value) and actual == value:
                return choice
        raise FieldError(f"expected one of {values}")

    return decode_choice


def _create_sequence_decoder(sequence_type: type, element: Decoder) -> Decoder:
    def decode_sequence(node: Any, is_strict: bool) -> Any:
        items = enumerate(_require_type(node, list))
        return sequence_type([_decode_member(element, i, item, is_strict) for i, item in items])

    return decode_sequence


def _create_tuple_decoder(members: list[Decoder]) -> Decoder:
    def decode_tuple(node: Any, is_strict: bool) -> Any:
        if len(_require_type(node, list)) != len(members):
            raise FieldError(f"expected {len(members)} elements, but got {len(node)}")
        return tuple(_decode_member(m, i, node[i], is_strict) for i, m in enumerate(members))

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

    return lambda node, is_strict: {
        decode_key(name): _decode_member(member, name, item, is_strict)
        for name, item in _require_type(node, dict).items()
    }


def _create_union_decoder(member_types: tuple[Any, ...], members: list[Decoder]) -> Decoder:
    is_optional = type(None) in member_types
    others = [m for t, m in zip(member_types, members, strict=True) if t is not type(None)]

    def find_values(node: Any, is_strict: bool) -> list[Any]:
        values = []
        for member in others:
            try:
                values.append(member(node, is_strict))
            except FieldError:
                continue
        return values

    def decode_union(node: Any, is_strict: bool) -> Any:
        if node is None and is_optional:
            return None
        if len(others) == 1:
            return others[0](node, is_strict)
        values = find_values(node, True) or ([] if is_strict else find_values(node, False))
        if not values:
            raise FieldError("the value fits no member of the union")
        if any(value != values[0] for value in values):
            raise FieldError("the value fits several members of the union; add a Literal field")
        if len(values) == 1:
            return values[0]
        # The order of the members must not decide: a cache takes `A | B` and `B | A` for one type.
        return min(values, key=lambda value: (type(value) is not type(node), repr(value)))

    return decode_union


def _is_optional(value_type: Any) -> bool:
    is_union = typing.get_origin(value_type) in (typing.Union, types.UnionType)
    return is_union and type(None) in typing.get_args(value_type)


def _create_class_decoder(cls: Any, dataclass_decoders: dict[type, Decoder]) -> Decoder:
    fields = {get_json_name(field): field for field in dataclasses.fields(cls)}
    members: dict[str, Decoder] = {}

    def decode_dataclass(node: Any, is_strict: bool) -> Any:
        _require_type(node, dict)
        if is_strict and not node.keys() <= fields.keys():
            raise FieldError(f"{cls.__name__} has no field {min(node.keys() - fields.keys())!r}")
        values = {}
        for name, field in fields.items():
            if name in node:
                values[field] = _decode_member(members[name], name, node[name], is_strict)
            elif field.init and field.default is field.default_factory is dataclasses.MISSING:
                if not _is_optional(hints[field.name]):
                    error = FieldError("it is missing")
                    error.prepend_path(name)
                    raise error
                values[field] = None
        try:
            instance = cls(**{field.name: value for field, value in values.items() if field.init})
        except (MemoryError, RecursionError):
            raise
        except Exception as error:
            raise FieldError(f"{cls.__name__} raised {error!r}") from error
        for field, value in values.items():
            if not field.init:
                object.__setattr__(instance, field.name, value)
        return instance

    dataclass_decoders[cls] = decode_dataclass
    try:
        hints = typing.get_type_hints(cls)
    except NameError as error:
        raise TypeError(f"an annotation of {cls.__name__} cannot be resolved: {error}") from None
    for name, field in fields.items():
        members[name] = create_decoder(hints[field.name], dataclass_decoders)
    return decode_dataclass
