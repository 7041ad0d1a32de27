"""The default build ID of a worker, and the changes for which its code contains a call."""

import ast
import hashlib
import inspect
import sys
import sysconfig
from collections.abc import Iterable
from pathlib import Path

_VERSION_METHODS = ("get_version", "retire_version")
_PACKAGE_DIRECTORY = Path(__file__).parent


def compute_build_id(handlers: Iterable[object]) -> str:
    """Returns a checksum of the application's code, which does not depend on its directory."""
    digests = {hashlib.sha256(source).digest() for source in _read_sources(handlers).values()}
    return "python-" + hashlib.sha256(b"".join(sorted(digests))).hexdigest()[:16]


def list_change_ids(handlers: Iterable[object]) -> list[str] | None:
    """Returns the IDs in the application's version calls, or None if it may have other ones."""
    handlers = list(handlers)
    sources = _read_sources(handlers)
    if any(_find_source_file(handler) not in sources for handler in handlers):
        return None
    change_ids = {
        change_id
        for path, source in sources.items()
        if path.parent != _PACKAGE_DIRECTORY
        for change_id in _find_change_ids(source)
    }
    return None if None in change_ids else sorted(map(str, change_ids))


def _read_sources(handlers: Iterable[object]) -> dict[Path, bytes]:
    """Reads the packages of `handlers`, and the loaded modules that may have workflow code.

    Of an installed library, those are the modules that mention `WorkflowContext` or have a version
    call.
    """
    required_files: set[Path] = set()
    for handler in handlers:
        module = inspect.getmodule(getattr(handler, "func", handler))
        name = module.__spec__.name if module and module.__spec__ else "__main__"
        package = sys.modules.get(name.partition(".")[0])
        for directory in getattr(package, "__path__", ()):
            required_files.update(Path(directory).rglob("*.py"))
        if source_file := _find_source_file(handler):
            required_files.add(source_file)
    loaded_files = {
        Path(file)
        for module in list(sys.modules.values())
        if isinstance(file := getattr(module, "__dict__", {}).get("__file__"), str)
        and file.endswith(".py")
    }
    standard_library = sysconfig.get_paths()["stdlib"]
    sources = {}
    for path in required_files | loaded_files:
        is_installed = not {"site-packages", "dist-packages"}.isdisjoint(path.parts)
        if not path.is_file() or (path.is_relative_to(standard_library) and not is_installed):
            continue
        source = path.read_bytes()
        if (
            path in required_files
            or not is_installed
            or b"WorkflowContext" in source
            or _find_change_ids(source)
        ):
            sources[path] = source
    return sources


def _find_source_file(handler: object) -> Path | None:
    file = getattr(inspect.getmodule(getattr(handler, "func", handler)), "__file__", None)
    return Path(file) if file else None


def _find_change_ids(source: bytes) -> set[str | None]:
    """Returns the change ID of each version call in `source`, or None where it is computed.

    Libraries have other methods named `get_version`, so only a call with two arguments counts.
    """
    if not any(f".{method}".encode() in source for method in _VERSION_METHODS):
        return set()
    try:
        tree = ast.parse(source)
    except (SyntaxError, ValueError):
        return set()
    constants = _find_constants(tree)
    calls = {node.func: node for node in ast.walk(tree) if isinstance(node, ast.Call)}
    change_ids: set[str | None] = set()
    for node in ast.walk(tree):
        if not isinstance(node, ast.Attribute) or node.attr not in _VERSION_METHODS:
            continue
        call = calls.get(node)
        if call is None or any(isinstance(argument, ast.Starred) for argument in call.args):
            change_ids.add(None)
        elif len(call.args) + len(call.keywords) == 2:
            keywords = [keyword.value for keyword in call.keywords if keyword.arg == "change_id"]
            for argument in call.args[:1] or keywords:
                name = argument.id if isinstance(argument, ast.Name) else ""
                change_ids.add(_get_text(argument) or constants.get(name))
    return change_ids


def _find_constants(tree: ast.Module) -> dict[str, str | None]:
    """Returns the values of the module's variables whose names are bound nowhere else."""
    bound_names = [
        node.arg if isinstance(node, ast.arg) else node.id
        for node in ast.walk(tree)
        if isinstance(node, ast.arg)
        or (isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store))
    ]
    return {
        target.id: _get_text(node.value)
        for node in tree.body
        if isinstance(node, ast.Assign | ast.AnnAssign)
        for target in (node.targets if isinstance(node, ast.Assign) else [node.target])
        if isinstance(target, ast.Name) and bound_names.count(target.id) == 1
    }


def _get_text(node: ast.expr | None) -> str | None:
    return node.value if isinstance(node, ast.Constant) and isinstance(node.value, str) else None
