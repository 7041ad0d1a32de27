"""Compares a value with its decoded copy."""

import dataclasses
import functools
import typing
from datetime import datetime
from decimal import Decimal
from enum import Enum
from typing import Any, Literal, NewType

from mailrun._encoding import FieldError, get_field_types

_SCALAR_TYPES = frozenset((type(None), bool, int, float, str))


def compare_values(expected: Any, actual: Any, declared_type: Any, is_lenient: bool) -> None:
    """Raises `FieldError` if they differ. It does not rely on `==`, which may omit fields.

    `declared_type` is the nearest enclosing annotation. With `is_lenient`, as in release 0.4.0,
    neither the types of equal values nor attributes that are not fields are compared.
    """
    if type(expected) is type(actual) and type(actual) in _SCALAR_TYPES and expected == actual:
        return
    members: list[tuple[str | int, Any, Any, Any]] = []
    if type(expected) is type(actual) and dataclasses.is_dataclass(expected):
        members = [
            (name, getattr(expected, name), getattr(actual, name), field_type)
            for name, field_type in get_field_types(typing.cast(Any, type(expected))).items()
        ]
    elif (
        isinstance(actual, dict) and isinstance(expected, dict) and actual.keys() == expected.keys()
    ):
        members = [(key, expected[key], actual[key], declared_type) for key in actual]
    elif (
        type(actual) in (list, tuple)
        and isinstance(expected, type(actual))
        and len(expected) == len(actual)
    ):
        members = [(i, expected[i], item, declared_type) for i, item in enumerate(actual)]
    elif isinstance(actual, datetime) and isinstance(expected, datetime):
        # Across zones, `==` is false for each time in an hour that a zone repeats or skips.
        compare_values(expected.isoformat(), actual.isoformat(), str, is_lenient)
    elif expected != actual or not (is_lenient or _keeps_type(expected, actual, declared_type)):
        raise FieldError(f"{type(expected).__name__} decodes as another {type(actual).__name__}")
    for segment, expected_member, actual_member, member_type in members:
        try:
            compare_values(expected_member, actual_member, member_type, is_lenient)
        except FieldError as error:
            error.prepend_path(segment)
            raise
    if not is_lenient and hasattr(expected, "__dict__") and not isinstance(expected, Enum):
        _compare_attributes(expected, actual, {member[0] for member in members})


def _keeps_type(expected: object, actual: object, declared_type: Any) -> bool:
    """Returns whether the equal values have one type, or `declared_type` names the conversion."""
    if type(expected) is type(actual):
        return True
    if type(expected) is int:
        return type(actual) in (float, Decimal)
    if isinstance(expected, Enum):
        return _find_leaf_types(declared_type).isdisjoint((Any, object, type(expected)))
    return isinstance(expected, type(actual)) and not dataclasses.is_dataclass(expected)


def _find_leaf_types(declared_type: Any) -> set[object]:
    if isinstance(declared_type, NewType):
        return _find_leaf_types(declared_type.__supertype__)
    arguments, origin = typing.get_args(declared_type), typing.get_origin(declared_type)
    if origin is Literal:
        return {type(argument) for argument in arguments}
    if not arguments:
        return {Any if (origin or declared_type) in (list, tuple, dict) else declared_type}
    arguments = arguments[:1] if origin is typing.Annotated else arguments
    return set().union(*map(_find_leaf_types, arguments))


def _compare_attributes(expected: object, actual: object, field_names: set[str | int]) -> None:
    """JSON omits an attribute that is not a field, so the constructor must compute it again."""
    for name, value in vars(expected).items():
        if name in field_names or name.startswith("__") or _is_transient(expected, name, value):
            continue
        # An array's `!=` returns an array, which decides nothing.
        if not hasattr(actual, name) or (getattr(actual, name) != value) is True:
            raise FieldError(
                f"the attribute {name!r} of {type(expected).__name__} would be lost; declare it as"
                " a field, or compute it in a functools.cached_property"
            )


def _is_transient(owner: object, name: str, value: object) -> bool:
    """Returns whether it is a cache, or an object without a value, such as a lock."""
    return isinstance(getattr(type(owner), name, None), functools.cached_property) or (
        type(value).__eq__ is object.__eq__ and value is not None and not isinstance(value, Enum)
    )
