"""Writes a value as JSON, by its class."""

import base64
import dataclasses
import functools
import math
import typing
from datetime import date
from decimal import Decimal
from enum import Enum
from json.encoder import encode_basestring, encode_basestring_ascii
from typing import Any
from uuid import UUID

from mailrun._errors import PayloadEncodeError
from mailrun._nanosecond_datetime import NanosecondDatetime


class FieldError(Exception):
    """A part of a value does not fit. Each enclosing container prepends to `path`."""

    def __init__(self, reason: str) -> None:
        super().__init__(reason)
        self.path = ""

    def prepend_path(self, segment: str | int) -> None:
        self.path = f"/{segment}{self.path}"

    def describe_error(self) -> str:
        return f"field {self.path}: {self}" if self.path else str(self)


def get_json_name(field: dataclasses.Field[Any]) -> str:
    return str(field.metadata.get("json", field.name))


@functools.lru_cache(maxsize=1024)
def get_field_types(cls: Any) -> dict[str, Any]:
    """Returns the annotations of a dataclass's fields by name, or raises `TypeError`."""
    try:
        hints = typing.get_type_hints(cls)
    except NameError as error:
        raise TypeError(f"an annotation of {cls.__name__} cannot be resolved: {error}") from None
    return {field.name: hints[field.name] for field in dataclasses.fields(cls)}


def encode_json(value: object) -> str:
    """Returns compact JSON, or raises `PayloadEncodeError`."""
    try:
        return _format_value(value)
    except FieldError as error:
        reason = error.describe_error()
    except RecursionError:
        reason = "it contains itself, or is nested too deeply"
    except ValueError as error:
        # An integer has more digits than `sys.get_int_max_str_digits()`.
        reason = str(error)
    raise PayloadEncodeError(f"Cannot encode {type(value).__name__}: {reason}")


def _format_value(value: object) -> str:
    match value:
        case None:
            return "null"
        case Enum():
            return _format_value(value.value)
        case str():
            return _format_string(value)
        case bool():
            return "true" if value else "false"
        case int():
            return int.__repr__(value)
        case float() if math.isfinite(value):
            return float.__repr__(value)
        case Decimal() if value.is_finite():
            return str(value)
        case float() | Decimal():
            raise FieldError(f"JSON has no number {value}")
        case list() | tuple():
            return f"[{','.join([_format_member(*member) for member in enumerate(value)])}]"
        case dict():
            return _format_object([(_format_key(key), item) for key, item in value.items()])
        case NanosecondDatetime():
            return f'"{value.format_exactly()}"'
        case date():
            return f'"{value.isoformat()}"'
        case UUID():
            return f'"{value}"'
        case bytes():
            return f'"{base64.b64encode(value).decode()}"'
        case _ if dataclasses.is_dataclass(value) and not isinstance(value, type):
            names = _list_field_names(typing.cast(Any, type(value)))
            return _format_object([(json_name, getattr(value, name)) for json_name, name in names])
    raise FieldError(f"{type(value).__name__} is not a supported type")


@functools.lru_cache(maxsize=1024)
def _list_field_names(cls: Any) -> list[tuple[str, str]]:
    """Returns the JSON name and the attribute name of each field of a dataclass."""
    return [(get_json_name(field), field.name) for field in dataclasses.fields(cls)]


def _format_string(text: str) -> str:
    try:
        text.encode()
    except UnicodeEncodeError:
        # UTF-8 cannot hold an unpaired surrogate, but an escape sequence can.
        return encode_basestring_ascii(text)
    return encode_basestring(text)


def _format_key(key: object) -> str:
    if isinstance(key, str):
        return key
    if type(key) is int:
        return str(key)
    raise FieldError(f"a key must be a str or an int, but is {type(key).__name__}")


def _format_object(members: list[tuple[str, object]]) -> str:
    texts = [f"{_format_string(name)}:{_format_member(name, item)}" for name, item in members]
    return f"{{{','.join(texts)}}}"


def _format_member(segment: str | int, value: object) -> str:
    try:
        return _format_value(value)
    except FieldError as error:
        error.prepend_path(segment)
        raise
