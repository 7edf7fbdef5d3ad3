"""The binary stream's frames."""

import struct
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import TypeAlias

from . import _blocks, _conditions
from ._errors import Diverged, Rejected
from ._events import (
    Abandoned,
    Ahead,
    Arrival,
    Event,
    Fairness,
    Fork,
    Gap,
    Health,
    Heartbeat,
    KeyReplaced,
    Live,
    Order,
    Refusal,
    Restart,
    Silent,
)

MAX_ORDER_BYTES = 4096
_MAX_FRAME_BYTES = 1 << 20
_PREAMBLE = b"\xecEVC"
_VERSION = 1

_HELLO, _PUBLISH, _SUBSCRIBE_NOW, _SUBSCRIBE_FROM, _TERMS, _ASK_TIME, _HISTORY, _STEADY = range(0x01, 0x09)
_COPIES, _RETRY, _RETRY_AT = range(0x0A, 0x0D)
_WELCOME, _HEALTH, _HEARTBEAT, _INVALID, _CLOSED, _FULL, _TIME, _DIVERGED, _SKEW = range(0x10, 0x19)
_ACCEPTED, _CONFIRMED, _REFUSED, _EXPIRED, _FIRM, _UNKNOWN, _RETRY_REFUSED = range(0x20, 0x27)
_SUBSCRIBED, _ORDER, _LIVE, _GAP, _RESTART, _ABANDONED, _FORK, _SILENT, _KEY_REPLACED = range(0x30, 0x39)
_HASHED_ORDER, _AHEAD, _CONDITIONS, _FINAL = range(0x39, 0x3D)
_WRITER, _SELECT, _TAPE, _SNAPSHOT = 0x09, 0x0E, 0x0F, 0x54

_ARRIVALS = tuple(Arrival)
_REFUSALS = tuple(Refusal)
_CLOSE_REASONS = (
    "slow_reader",
    "shutting_down",
    "unauthorized",
    "version",
    "bad_stream",
    "other_venue",
    "forbidden",
    "tape_only",
)

_HEAD = struct.Struct("<IB")
_ORDER_HEAD = struct.Struct("<IBHQ16sQQB16s")
_BARE_ORDER = struct.Struct("<HQ16sQQB")
_LAST_ORDER = struct.Struct("<HQ16s")
_ACKNOWLEDGEMENT = struct.Struct("<16sQ")
_OUTCOMES = frozenset((_ACCEPTED, _CONFIRMED, _EXPIRED))
_POSITION = struct.Struct("<HQ")
_TERMS_HEAD = struct.Struct("<IBQ??")
# Looked up once, not for each order.
_ORDER_HEAD_BYTES, _order_head, _from_bytes = _ORDER_HEAD.size, _ORDER_HEAD.unpack_from, int.from_bytes
_OUTCOME_BYTES, _outcome = _ACKNOWLEDGEMENT.size + _HEAD.size, struct.Struct("<Ix16sQ").unpack_from


@dataclass(frozen=True)
class Welcome:
    node: int
    venue: str


@dataclass(slots=True)
class Acknowledgement:
    id: int
    sequence: int
    is_confirmed: bool
    has_expired: bool = False


@dataclass(slots=True)
class Refusing:
    id: int
    reason: Refusal


@dataclass(frozen=True)
class Unknown:
    """The order is on the tape, but the node cannot read its block to see whether it expired."""

    id: int


@dataclass(frozen=True)
class Subscribed:
    cursor: dict[int, int]


@dataclass(frozen=True)
class Final:
    """Of the orders that the subscriber has been shown, those before these positions are on the tape."""

    cursor: dict[int, int]


@dataclass(frozen=True)
class Firm:
    firm: int
    auction_ms: int


@dataclass(frozen=True)
class Time:
    asked_ns: int
    time_ns: int


@dataclass(frozen=True)
class Skew:
    skew_ns: int


@dataclass(frozen=True)
class Invalid:
    """The node does not know a request."""


@dataclass(frozen=True)
class Closed:
    reason: str
    diverged: int | None = None

    def error(self) -> Exception:
        if self.diverged is not None:
            return Diverged(self.diverged)
        detail = f"the node closed the connection: {self.reason}"
        if self.reason == "forbidden":
            detail += " (the token lacks a scope, or the writer's name is not among its `writers`)"
        if self.reason == "full":
            detail += " (the node, or this token, has all the connections that it may)"
        may_pass = self.reason in ("slow_reader", "shutting_down", "full")
        return (ConnectionError if may_pass else Rejected)(detail)


Message: TypeAlias = (
    Event
    | Welcome
    | Acknowledgement
    | Refusing
    | Unknown
    | Subscribed
    | Final
    | Firm
    | Time
    | Skew
    | Invalid
    | Closed
    | _blocks.TapeMessage
)


def _frame(kind: int, body: bytes) -> bytes:
    return _HEAD.pack(len(body) + 1, kind) + body


def hello(credential: str) -> bytes:
    return _PREAMBLE + _frame(_HELLO, _VERSION.to_bytes(2, "little") + credential.encode())


def publish(
    id: int, data: bytes, deadline_ns: int, follows: bool, is_retry: bool, conditions: bytes = b""
) -> bytes:
    terms = _TERMS_HEAD.pack(11 + len(conditions), _TERMS, deadline_ns, follows, is_retry)
    return b"".join((terms, conditions, _HEAD.pack(17 + len(data), _PUBLISH), id.to_bytes(16), data))


def turns_framer(head: bytes) -> Callable[[int, bytes, int, bool, int], bytes]:
    """As `publish` with conditions of `head` and then a turn's number, in a third of the time."""
    pack = struct.Struct(f"{_TERMS_HEAD.format}{len(head)}sQ{_HEAD.format[1:]}16s").pack
    length = 11 + len(head) + 8

    def frames(id: int, data: bytes, deadline_ns: int, follows: bool, turn: int) -> bytes:
        size, wide = 17 + len(data), id.to_bytes(16)
        return pack(length, _TERMS, deadline_ns, follows, False, head, turn, size, _PUBLISH, wide) + data

    return frames


def retry(first_sent_ns: int | None, node: int | None) -> bytes:
    """Tells when and where the next order was first sent, as far as its id does not."""
    when = b"" if first_sent_ns is None else max(0, first_sent_ns).to_bytes(8, "little")
    return _frame(_RETRY, when) if node is None else _frame(_RETRY_AT, node.to_bytes(2, "little") + when)


def steady() -> bytes:
    """Heartbeats and deadlines then go by a clock of the node's that nothing steps or slews."""
    return _frame(_STEADY, b"")


def history(venue: str, last: Mapping[int, tuple[int, bytes | None]]) -> bytes:
    orders = [_LAST_ORDER.pack(publisher, *order) for publisher, order in last.items() if order[1]]
    return _frame(_HISTORY, b"".join((len(orders).to_bytes(4, "little"), *orders, venue.encode())))


def subscribe(cursor: Mapping[int, int] | None) -> bytes:
    if cursor is None:
        return _frame(_SUBSCRIBE_NOW, b"")
    return _frame(_SUBSCRIBE_FROM, _pack_positions(cursor))


def copies(unknown: Mapping[int, int]) -> bytes:
    return _frame(_COPIES, _pack_positions(unknown))


def _pack_positions(cursor: Mapping[int, int]) -> bytes:
    return b"".join(_POSITION.pack(*position) for position in cursor.items())


def tape(start: int | None) -> bytes:
    return _frame(_TAPE, b"" if start is None else start.to_bytes(8, "little"))


def checked_prefixes(prefixes: Iterable[bytes]) -> tuple[bytes, ...]:
    checked = tuple(prefixes)
    if len(checked) > 1024 or not all(type(it) is bytes and 0 < len(it) < 256 for it in checked):
        raise ValueError("prefixes is a list of up to 1024 `bytes`, each 1 to 255 long")
    return checked


def select(since_ns: int | None, prefixes: tuple[bytes, ...]) -> bytes:
    if since_ns is None and not prefixes:
        return b""
    since = 2**64 - 1 if since_ns is None else since_ns
    return _frame(_SELECT, since.to_bytes(8, "little") + b"".join(bytes([len(it)]) + it for it in prefixes))


def snapshot(engine: str, sha256: bytes) -> bytes:
    return _frame(_SNAPSHOT, sha256 + _conditions.encode_name(engine))


def writer(name: str, firm: int = 0, start: int | None = None) -> bytes:
    return _frame(
        _WRITER, _conditions.encode_name(name) + (b"" if start is None else _POSITION.pack(firm, start))
    )


def ask_time(now_ns: int) -> bytes:
    return _frame(_ASK_TIME, now_ns.to_bytes(8, "little"))


def decode(stream: bytes) -> tuple[list[Message], bytes]:
    """The messages that are whole, and the bytes after them. Frames of unknown types are skipped."""
    messages: list[Message] = []
    start, size = 0, len(stream)
    try:
        while size - start >= _HEAD.size:
            # Nearly every frame is an order or an acknowledgement, and one call reads either.
            kind = stream[start + 4]
            if kind in _OUTCOMES and size - start >= _OUTCOME_BYTES:
                length, id, sequence = _outcome(stream, start)
                if length == _OUTCOME_BYTES - 4:
                    messages.append(
                        Acknowledgement(_from_bytes(id), sequence, kind != _ACCEPTED, kind == _EXPIRED)
                    )
                    start += _OUTCOME_BYTES
                    continue
            elif kind == _HASHED_ORDER and size - start >= _ORDER_HEAD_BYTES:
                length, kind, publisher, sequence, id, instant_ns, arrived_ns, code, batch = _order_head(
                    stream, start
                )
                if start + _ORDER_HEAD_BYTES <= (end := start + 4 + length) <= size:
                    id, data = _from_bytes(id), stream[start + _ORDER_HEAD_BYTES : end]
                    messages.append(
                        Order(
                            publisher,
                            sequence,
                            id,
                            instant_ns,
                            arrived_ns,
                            _ARRIVALS[code],
                            data,
                            False,
                            batch,
                        )
                    )
                    start = end
                    continue
            length, kind = _HEAD.unpack_from(stream, start)
            if not 0 < length <= _MAX_FRAME_BYTES:
                raise ValueError(f"a frame of {length} bytes")
            end = start + 4 + length
            if end > size:
                break
            if kind == _CONDITIONS:
                # They are those of the next frame's order, so they wait for it.
                after = end + 4 + _from_bytes(stream[end : end + 4], "little")
                if after > size:
                    break
                messages.append(_decode_conditional(stream[start + _HEAD.size : end], stream[end:after]))
                end = after
            elif message := _decode_other(kind, stream[start + _HEAD.size : end]):
                messages.append(message)
            start = end
    except (struct.error, IndexError, ValueError) as error:
        raise Rejected(f"the node's answer makes no sense: {error}") from error
    return messages, stream[start:]


def _decode_conditional(conditions: bytes, frame: bytes) -> Order:
    [order], _ = decode(frame)
    if not isinstance(order, Order):
        raise ValueError("conditions have no order")
    order.expired = bool(conditions[0])
    order.expires_ns, order.writer, end = _conditions.decode(conditions, 1)
    if order.writer:
        [firm] = struct.unpack_from("<H", conditions, end)
        order.firm = firm
        if rest := conditions[end + 2 :]:
            [count] = struct.unpack_from("<I", rest)
            order.other_firms = struct.unpack_from(f"<4x{count}H", rest)
            if any(rest[4 + 2 * count :][:1]):  # The firm is in doubt.
                order.firm, order.other_firms = None, (firm, *order.other_firms)
    return order


def _decode_other(kind: int, body: bytes) -> Message | None:
    if kind in _OUTCOMES:
        id, sequence = _ACKNOWLEDGEMENT.unpack_from(body)
        return Acknowledgement(int.from_bytes(id), sequence, kind != _ACCEPTED, kind == _EXPIRED)
    if kind == _ORDER:
        publisher, sequence, id, instant_ns, arrived_ns, code = _BARE_ORDER.unpack_from(body)
        data = body[_BARE_ORDER.size :]
        return Order(publisher, sequence, int.from_bytes(id), instant_ns, arrived_ns, _ARRIVALS[code], data)
    if kind == _HASHED_ORDER:
        raise ValueError("an order is cut short")
    if kind in (_REFUSED, _RETRY_REFUSED):
        return Refusing(int.from_bytes(body[:16]), _REFUSALS[body[16] - 1])
    if kind == _UNKNOWN:
        return Unknown(int.from_bytes(body[:16]))
    if kind == _WELCOME:
        return Welcome(struct.unpack_from("<2xH", body)[0], body[4:].decode())
    if kind == _HEALTH:
        refusal, fairness, *flags = struct.unpack_from("<BB4?", body)
        return Health((None, *_REFUSALS)[refusal], tuple(Fairness)[fairness], *flags)
    if kind == _HEARTBEAT:
        return Heartbeat(*struct.unpack_from("<Q", body))
    if kind == _TIME:
        return Time(*struct.unpack_from("<QQ", body))
    if kind == _FIRM:
        return Firm(*struct.unpack_from("<HH", body))
    if kind == _SKEW:
        return Skew(*struct.unpack_from("<q", body))
    if kind == _CLOSED:
        return Closed(_CLOSE_REASONS[body[0]])
    if kind == _INVALID:
        return Invalid()
    if kind == _FULL:
        return Closed("full")
    if kind == _DIVERGED:
        (publisher,) = struct.unpack_from("<H", body)
        return Closed(
            f"diverged, since it has another order of node {publisher} than the last one read", publisher
        )
    if kind in (_SUBSCRIBED, _FINAL):
        return (Final if kind == _FINAL else Subscribed)(dict(_POSITION.iter_unpack(body)))
    if kind == _LIVE:
        return Live()
    if kind in (_GAP, _ABANDONED):
        return (Gap if kind == _GAP else Abandoned)(*struct.unpack_from("<HQQ", body))
    if kind == _RESTART:
        return Restart(*_POSITION.unpack_from(body))
    if kind == _FORK:
        publisher, equivocated = struct.unpack_from("<H?", body)
        return Fork(publisher, equivocated, body[3:])
    if kind == _KEY_REPLACED:
        return KeyReplaced(*struct.unpack_from("<HQI", body))
    if kind == _AHEAD:
        return Ahead(*struct.unpack_from("<HQQ", body))
    if kind in _blocks.KINDS:
        return _blocks.decode(kind, body)
    if kind == _SILENT:
        return Silent(*struct.unpack_from("<HI", body))
    return None
