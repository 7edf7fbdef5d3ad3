"""The traders' client for Evencast. Its classes reconnect without losing or doubling an order."""

from ._blocks import Block, Columns, Lapse, TapeOrder, TapeStopped
from ._conditions import Opening, Turn, Void
from ._errors import (
    Diverged,
    EvencastError,
    Expired,
    Fenced,
    LostOrders,
    NoEvidence,
    NotSent,
    OpeningUnknown,
    OutcomeUnknown,
    Refused,
    Rejected,
    TooOld,
)
from ._events import (
    Abandoned,
    Ahead,
    Arrival,
    Disconnected,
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
    Superseded,
)
from ._evidence import KeyEnded, SignedOrder, Verified, fetch_batch, fetch_roster, verify_batch
from ._members import ChangeKind, MemberChange, Membership, Seat
from ._pending import Pending
from ._publisher import Publisher
from ._roster import KeyEnd
from ._snapshot import Snapshot
from ._subscriber import Subscriber
from ._tape import Tape
from ._wire import MAX_ORDER_BYTES
from ._writer import Writer

__all__ = [
    "MAX_ORDER_BYTES",
    "Abandoned",
    "Ahead",
    "Arrival",
    "Block",
    "ChangeKind",
    "Columns",
    "LostOrders",
    "MemberChange",
    "Membership",
    "Seat",
    "Snapshot",
    "fetch_roster",
    "Disconnected",
    "Diverged",
    "EvencastError",
    "Event",
    "Expired",
    "Fairness",
    "Fenced",
    "Fork",
    "Gap",
    "Health",
    "Heartbeat",
    "KeyEnd",
    "KeyEnded",
    "KeyReplaced",
    "Lapse",
    "Live",
    "NoEvidence",
    "NotSent",
    "Opening",
    "OpeningUnknown",
    "Order",
    "OutcomeUnknown",
    "Pending",
    "Publisher",
    "Refusal",
    "Refused",
    "Rejected",
    "Restart",
    "SignedOrder",
    "Silent",
    "Subscriber",
    "Superseded",
    "Tape",
    "TapeOrder",
    "TapeStopped",
    "TooOld",
    "Turn",
    "Verified",
    "Void",
    "Writer",
    "fetch_batch",
    "verify_batch",
]
