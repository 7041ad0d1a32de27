"""The token and CA certificate of a client or worker, with the defaults of the command line."""

import os
import re
from pathlib import Path

StrPath = str | os.PathLike[str]


def resolve_access_token(access_token: str | None) -> str:
    """Returns an empty string if there is no token."""
    source = "access_token"
    if access_token is None and os.environ.get("MAILRUN_TOKEN_FILE"):
        source = os.environ["MAILRUN_TOKEN_FILE"]
        data = Path(source).read_bytes()
        is_utf16 = data.startswith((b"\xff\xfe", b"\xfe\xff"))
        access_token = data.decode("utf-16" if is_utf16 else "utf-8-sig", errors="replace")
        if not access_token.strip():
            raise ValueError(f"{source}, the MAILRUN_TOKEN_FILE, is empty")
    elif access_token is None:
        source = "MAILRUN_TOKEN"
        access_token = os.environ.get(source, "")
    token = access_token.strip()
    if not re.fullmatch("[!-~]*", token):
        raise ValueError(f"{source} must hold exactly one token")
    return token


def resolve_ca_file(ca_file: StrPath | None) -> str | None:
    path = ca_file or os.environ.get("MAILRUN_CA_FILE")
    return os.path.abspath(path) if path else None


def split_list(values: str | list[str] | tuple[str, ...]) -> list[str]:
    """Accepts addresses or URLs as a list, or as one string with commas."""
    items = values.split(",") if isinstance(values, str) else values
    return [item.strip() for item in items if item.strip()]
