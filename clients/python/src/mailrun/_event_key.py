"""The typed name of an event."""

from typing import Any, Generic, TypeVar, overload

from mailrun._codec import get_codec

T = TypeVar("T")


class EventKey(Generic[T]):
    """An event name with the type of its payload. Senders and workflows share it as a constant.

    The type `None` ignores the payload, `bytes` takes it as it is, and `object` takes any JSON.
    """

    @overload
    def __init__(self: "EventKey[None]", name: str, payload_type: None) -> None: ...
    @overload
    def __init__(self, name: str, payload_type: type[T]) -> None: ...
    @overload
    def __init__(self: "EventKey[Any]", name: str, payload_type: object) -> None: ...
    def __init__(self, name: str, payload_type: object) -> None:
        self.name = name
        self._codec = get_codec(payload_type)
        self._reference: dict[str, str | int] = {"name": name}

    def __repr__(self) -> str:
        return f"EventKey({self.name!r})"
