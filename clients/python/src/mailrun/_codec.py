"""Converts between values of a declared type and payloads."""

import base64
import dataclasses
import functools
import json
from collections.abc import Callable, Iterable
from decimal import Decimal
from typing import Any, NoReturn

from mailrun._comparison import compare_values
from mailrun._decoding import Rules, UnknownFields, create_decoder
from mailrun._encoding import FieldError, encode_json
from mailrun._errors import PayloadDecodeError, PayloadEncodeError

Payload = str | dict[str, str]
"""JSON text, or `base64` and `contentType`, as in the sidecar's protocol."""

BINARY_CONTENT_TYPE = "application/octet-stream"


class Codec:
    """The type `bytes` takes a payload as it is, and the type `None` ignores it.

    `is_lenient` selects the rules of release 0.4.0, under which some values changed. They serve
    only the replay of what that release has recorded.
    """

    def __init__(self, value_type: Any) -> None:
        self._type = None if value_type is type(None) else value_type
        self._type_name = value_type.__name__ if type(value_type) is type else str(value_type)
        self._decoder = create_decoder(value_type, {})

    def encode(self, value: object, is_lenient: bool = False) -> Payload:
        """Raises `PayloadEncodeError` unless the payload decodes to `value`."""
        if self._type is None:
            return "null"
        payload = encode_untyped(value) if self._type is bytes else encode_json(value)
        try:
            if self._type is bytes and not isinstance(value, bytes):
                raise FieldError(f"it is {type(value).__name__}")
            copy = self.decode(payload, is_strict=True, is_lenient=is_lenient)
            compare_values(value, copy, self._type, is_lenient)
        except FieldError as error:
            reason = error.describe_error()
        except PayloadDecodeError as error:
            reason = str(error)
        else:
            return payload
        raise PayloadEncodeError(f"The value cannot be recorded as {self._type_name}. {reason}")

    def decode(self, payload: Payload, *, is_strict: bool, is_lenient: bool = False) -> Any:
        """With `is_strict`, as for an input or a step's result, an unknown field must be null."""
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
        unknown_fields = UnknownFields.IGNORE_IF_NULL if is_strict else UnknownFields.IGNORE
        try:
            return self._decoder(node, Rules(unknown_fields, is_lenient, {}))
        except FieldError as error:
            self._raise_error(error.describe_error())
        except (ValueError, RecursionError) as error:
            self._raise_error(str(error))

    def _raise_error(self, reason: str) -> NoReturn:
        message = f"Cannot decode the payload as {self._type_name}: {reason}"
        raise PayloadDecodeError(message) from None


get_codec: Callable[[Any], Codec] = functools.lru_cache(maxsize=1024)(Codec)
"""Raises `TypeError` for an unsupported type."""


def encode_untyped(value: object, is_lenient: bool = False) -> Payload:
    """Encodes a value whose reader selects the type, which may be the value's own dataclass."""
    payload = encode_status(value, is_lenient)
    if not is_lenient:
        try:
            _check_dataclasses(value)
        except FieldError as error:
            message = f"Cannot encode {type(value).__name__}: {error.describe_error()}"
            raise PayloadEncodeError(message) from None
    return payload


def encode_status(value: object, is_lenient: bool = False) -> Payload:
    """Encodes a value that is read without a type."""
    if isinstance(value, bytes):
        return {"base64": base64.b64encode(value).decode(), "contentType": BINARY_CONTENT_TYPE}
    text = encode_json(value)
    if not is_lenient:
        try:
            # The keys 1 and "1" have one JSON name.
            _PARSER.decode(text)
        except ValueError as error:
            raise PayloadEncodeError(f"Cannot encode {type(value).__name__}: {error}") from None
    return text


def _check_dataclasses(value: Any) -> None:
    """Raises `FieldError` if a dataclass in `value` decodes as its class to another value."""
    members: Iterable[tuple[str | int, object]] = ()
    if isinstance(value, list | tuple):
        members = enumerate(value)
    elif isinstance(value, dict):
        members = value.items()
    elif dataclasses.is_dataclass(value):
        try:
            copy = get_codec(type(value)).decode(encode_json(value), is_strict=True)
        except (TypeError, PayloadDecodeError):
            # A reader of this class gets an error, but one of another type may be intended.
            members = [(f.name, getattr(value, f.name)) for f in dataclasses.fields(value)]
        else:
            compare_values(value, copy, type(value), is_lenient=False)
    for segment, member in members:
        try:
            _check_dataclasses(member)
        except FieldError as error:
            error.prepend_path(segment)
            raise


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
