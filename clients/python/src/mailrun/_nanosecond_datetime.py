"""Carries the nanoseconds of a time that Java or Go wrote, so that encoding it loses none."""

from datetime import datetime
from typing import Any, SupportsIndex


class NanosecondDatetime(datetime):
    """Compares and computes as a `datetime`, in microseconds."""

    __slots__ = ("_extra_digits",)
    _extra_digits: str

    @classmethod
    def parse_text(cls, text: str, extra_digits: str) -> datetime:
        """`extra_digits` are the digits of the fraction in `text` that follow the sixth."""
        value = cls.fromisoformat(text)
        value._extra_digits = extra_digits.ljust(3, "0")
        return value

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        """Serves `copy`, `deepcopy`, `dataclasses.asdict` and `pickle`."""
        reduced = super().__reduce_ex__(protocol)
        return reduced[0], reduced[1], (None, {"_extra_digits": getattr(self, "_extra_digits", "")})

    def format_exactly(self) -> str:
        # A value that was computed from a decoded one has this class, but no extra digits.
        extra_digits = getattr(self, "_extra_digits", "")
        if not extra_digits:
            return self.isoformat()
        text = self.isoformat(timespec="microseconds")
        end_index = text.index(".") + 7
        return text[:end_index] + extra_digits + text[end_index:]
