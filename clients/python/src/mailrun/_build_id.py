"""The default build ID of a worker."""

import hashlib
import inspect
import sys
import sysconfig
from collections.abc import Iterable
from pathlib import Path


def compute_build_id(handlers: Iterable[object]) -> str:
    """Returns a checksum of the application's code, which does not depend on its directory.

    It covers the packages of `handlers`, the loaded modules that are not installed libraries, and
    those of libraries that mention `WorkflowContext`.
    """
    paths = sysconfig.get_paths()
    required_files: set[Path] = set()
    for handler in handlers:
        module = inspect.getmodule(getattr(handler, "func", handler))
        name = module.__spec__.name if module and module.__spec__ else "__main__"
        package = sys.modules.get(name.partition(".")[0])
        for directory in getattr(package, "__path__", ()):
            required_files.update(Path(directory).rglob("*.py"))
        if module and getattr(module, "__file__", None):
            required_files.add(Path(str(module.__file__)))
    loaded_files = {
        Path(file)
        for module in list(sys.modules.values())
        if isinstance(file := getattr(module, "__dict__", {}).get("__file__"), str)
        and file.endswith(".py")
    }
    digests = set()
    for path in required_files | loaded_files:
        is_installed = not {"site-packages", "dist-packages"}.isdisjoint(path.parts)
        if not path.is_file() or (path.is_relative_to(paths["stdlib"]) and not is_installed):
            continue
        source = path.read_bytes()
        if path in required_files or not is_installed or b"WorkflowContext" in source:
            digests.add(hashlib.sha256(source).digest())
    return "python-" + hashlib.sha256(b"".join(sorted(digests))).hexdigest()[:16]
