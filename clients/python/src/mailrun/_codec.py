"""Converts between values of a declared type and payloads."""

import base64
import dataclasses
import functools
import json
from collections.abc import Callable
from datetime import datetime
from decimal import Decimal
from typing import Any, NoReturn

from mailrun._decoding import create_decoder
from mailrun._encoding import FieldError, encode_json
from mailrun._errors import PayloadDecodeError, PayloadEncodeError

Payload = str | dict[str, str]
"""JSON text, or `base64` and `contentType`, as in the sidecar's protocol."""

BINARY_CONTENT_TYPE = "application/octet-stream"


class Codec:
    """The type `bytes` takes a payload as it is, and the type `None` ignores it."""

    def __init__(self, value_type: Any) -> None:
        self._type = None if value_type is type(None) else value_type
        self._type_name = value_type.__name__ if type(value_type) is type else str(value_type)
        self._decoder = create_decoder(value_type, {})

    def encode(self, value: object) -> Payload:
        """Raises `PayloadEncodeError` unless the payload decodes to `value`."""
        if self._type is None:
            return "null"
        payload = encode_untyped(value) if self._type is bytes else encode_json(value)
        try:
            if self._type is bytes and not isinstance(value, bytes):
                raise FieldError(f"it is {type(value).__name__}")
            _compare_values(value, self.decode(payload, is_strict=True))
        except FieldError as error:
            reason = error.describe_error()
        except PayloadDecodeError as error:
            reason = str(error)
        else:
            return payload
        raise PayloadEncodeError(f"The value cannot be recorded as {self._type_name}. {reason}")

    def decode(self, payload: Payload, *, is_strict: bool) -> Any:
        """With `is_strict`, as for an input or a step's result, an unknown field is an error."""
        if self._type is None:
            return None
        data = payload if isinstance(payload, str) else base64.b64decode(payload["base64"])
        if self._type is bytes:
            return data.encode() if isinstance(data, str) else data
        try:
            text = (data if isinstance(data, str) else data.decode()).removeprefix("\ufeff")
            node = _PARSER.decode(text) if text else None
        except (ValueError, ArithmeticError, RecursionError) as error:
            self._raise_error(f"it is not valid JSON: {error}")
        return self.convert(node, is_strict=is_strict)

    def convert(self, node: Any, *, is_strict: bool) -> Any:
        """Converts JSON that was parsed with `parse_float=Decimal`."""
        if self._type is None:
            return None
        if self._type is bytes:
            return encode_json(node).encode()
        try:
            return self._decoder(node, is_strict)
        except FieldError as error:
            self._raise_error(error.describe_error())
        except (ValueError, RecursionError) as error:
            self._raise_error(str(error))

    def _raise_error(self, reason: str) -> NoReturn:
        message = f"Cannot decode the payload as {self._type_name}: {reason}"
        raise PayloadDecodeError(message) from None


get_codec: Callable[[Any], Codec] = functools.lru_cache(maxsize=1024)(Codec)
"""Raises `TypeError` for an unsupported type."""


def encode_untyped(value: object) -> Payload:
    """Encodes a value whose reader selects the type."""
    if isinstance(value, bytes):
        return {"base64": base64.b64encode(value).decode(), "contentType": BINARY_CONTENT_TYPE}
    return encode_json(value)


def _create_object(members: list[tuple[str, Any]]) -> dict[str, Any]:
    result = dict(members)
    if len(result) < len(members):
        raise ValueError("an object has a key twice")
    return result


def _reject_constant(name: str) -> NoReturn:
    raise ValueError(f"{name} is not a number")


_PARSER = json.JSONDecoder(
    parse_float=Decimal, parse_constant=_reject_constant, object_pairs_hook=_create_object
)


def _compare_values(expected: Any, actual: Any) -> None:
    """Compares dataclasses by all their fields, because `==` may omit some."""
    members: list[tuple[str | int, Any, Any]] = []
    if type(expected) is type(actual) and dataclasses.is_dataclass(expected):
        names = [field.name for field in dataclasses.fields(expected)]
        members = [(name, getattr(expected, name), getattr(actual, name)) for name in names]
    elif (
        isinstance(actual, dict) and isinstance(expected, dict) and actual.keys() == expected.keys()
    ):
        members = [(key, expected[key], actual[key]) for key in actual]
    elif (
        type(actual) in (list, tuple)
        and isinstance(expected, type(actual))
        and len(expected) == len(actual)
    ):
        members = [(index, expected[index], item) for index, item in enumerate(actual)]
    elif type(actual) is datetime and isinstance(expected, datetime):
        # Across zones, `==` is false for each time in an hour that a zone repeats or skips.
        _compare_values(expected.isoformat(), actual.isoformat())
    elif expected != actual:
        raise FieldError(f"{type(expected).__name__} decodes as another {type(actual).__name__}")
    for segment, expected_member, actual_member in members:
        try:
            _compare_values(expected_member, actual_member)
        except FieldError as error:
            error.prepend_path(segment)
            raise
