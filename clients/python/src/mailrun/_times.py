"""Conversions between Python's times and the milliseconds of the protocols."""

from datetime import UTC, datetime, timedelta

Duration = timedelta | float
"""A `timedelta`, or seconds."""

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MILLISECOND = timedelta(milliseconds=1)


def to_millis(duration: Duration) -> int:
    """Rounds up, so that no wait ends early."""
    delta = duration if isinstance(duration, timedelta) else timedelta(seconds=duration)
    return -(delta // -_MILLISECOND)


def to_seconds(duration: Duration) -> float:
    return to_millis(duration) / 1000


def to_epoch_millis(time: datetime) -> int:
    if time.utcoffset() is None:
        raise ValueError(f"the datetime {time.isoformat()} must have a time zone")
    return to_millis(time - _EPOCH)


def from_epoch_millis(millis: int) -> datetime:
    return _EPOCH + millis * _MILLISECOND
