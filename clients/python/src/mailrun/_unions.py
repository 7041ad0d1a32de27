"""Finds the fields that one member of a union would ignore although another declares them."""

import dataclasses
import types
import typing
from dataclasses import dataclass, field
from enum import Enum
from typing import Any, Literal, NewType

from mailrun._encoding import FieldError, get_field_types, get_json_name

Path = tuple[str | int, ...]


@dataclass
class _Coverage:
    """How the dataclasses of one type treat the members of a JSON value."""

    declared_paths: set[Path] = field(default_factory=set)
    unknown_paths: set[Path] = field(default_factory=set)
    visited_unions: dict[tuple[int, int], object] = field(default_factory=dict)
    """The types by `id` of type and node. Several members of a recursive union lead to each."""
    mismatched_literal_paths: set[Path] = field(default_factory=set)


def require_no_dropped_field(node: Any, selected_type: Any, member_types: tuple[Any, ...]) -> None:
    """Raises `FieldError` if `node` may be a malformed value of a member other than the selected.

    A `Literal` field excludes a member only if the selected one declares that field too.
    """
    other_types = _list_possible_members(node, selected_type, member_types)
    if not other_types:
        return
    selected = _compute_coverage(selected_type, node)
    for member_type in other_types:
        other = _compute_coverage(member_type, node)
        dropped_paths = other.declared_paths & (selected.unknown_paths - selected.declared_paths)
        if dropped_paths and other.mismatched_literal_paths.isdisjoint(selected.declared_paths):
            error = FieldError(
                f"it belongs to {getattr(member_type, '__name__', member_type)}, a member of the"
                " union that the value does not fit; correct the value, or add a Literal field"
            )
            for segment in reversed(min(dropped_paths, key=str)):
                error.prepend_path(segment)
            raise error


def _list_possible_members(
    node: Any, selected_type: Any, member_types: tuple[Any, ...]
) -> list[Any]:
    """Returns the other members that no `Literal` of `node` excludes. It reads no subtree."""
    items = node.items() if type(node) is dict else ()
    scalars = {name: item for name, item in items if type(item) not in (dict, list)}
    declared_paths = _compute_coverage(selected_type, scalars).declared_paths
    return [
        member
        for member in member_types
        if member is not selected_type
        and declared_paths.isdisjoint(_compute_coverage(member, scalars).mismatched_literal_paths)
    ]


def _compute_coverage(value_type: Any, node: Any) -> _Coverage:
    coverage = _Coverage()
    _add_paths(value_type, node, (), coverage)
    return coverage


def _add_paths(value_type: Any, node: Any, path: Path, coverage: _Coverage) -> None:
    origin, arguments = typing.get_origin(value_type) or value_type, typing.get_args(value_type)
    if origin is Literal:
        if node not in [
            choice.value if isinstance(choice, Enum) else choice for choice in arguments
        ]:
            coverage.mismatched_literal_paths.add(path)
    elif isinstance(origin, NewType):
        _add_paths(origin.__supertype__, node, path, coverage)
    elif origin is typing.Annotated:
        _add_paths(arguments[0], node, path, coverage)
    elif origin in (typing.Union, types.UnionType):
        key = (id(value_type), id(node))
        # Equal scalars can be one object, and have no members.
        if type(node) not in (dict, list) or key in coverage.visited_unions:
            return
        coverage.visited_unions[key] = value_type
        # A Literal inside a nested union excludes only a member of that union.
        nested = _Coverage(coverage.declared_paths, coverage.unknown_paths, coverage.visited_unions)
        for argument in arguments:
            _add_paths(argument, node, path, nested)
    elif origin in (list, tuple) and arguments and type(node) is list:
        is_uniform = origin is list or arguments[-1] is Ellipsis
        item_types = arguments[:1] * len(node) if is_uniform else arguments
        for index, (item_type, item) in enumerate(zip(item_types, node, strict=False)):
            _add_paths(item_type, item, (*path, index), coverage)
    elif origin is dict and arguments and type(node) is dict:
        for name, item in node.items():
            _add_paths(arguments[1], item, (*path, name), coverage)
    elif dataclasses.is_dataclass(origin) and type(node) is dict:
        hints = get_field_types(typing.cast(Any, origin))
        field_types = {get_json_name(f): hints[f.name] for f in dataclasses.fields(origin)}
        for name, item in node.items():
            if name in field_types:
                coverage.declared_paths.add((*path, name))
                _add_paths(field_types[name], item, (*path, name), coverage)
            else:
                coverage.unknown_paths.add((*path, name))
