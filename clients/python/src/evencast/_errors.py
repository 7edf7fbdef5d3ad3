"""What can go wrong, beyond the `OSError` of a first connection that fails."""

from ._events import Abandoned, Gap, Refusal


class EvencastError(Exception):
    """The base of this package's errors."""


class Rejected(EvencastError):
    """The node will not serve this client, and connecting again would not help."""


class Diverged(Rejected):
    """The subscriber has read orders that do not stand here, and its cursor cannot say what to undo."""

    def __init__(self, publisher: int) -> None:
        super().__init__(publisher)
        self.publisher = publisher

    def __str__(self) -> str:
        return (
            f"diverged: the subscriber has read orders of node {self.publisher} that do not stand here, and"
            " its cursor cannot say what to undo; drop that node's orders from your state and its entries"
            " from the cursor, and resume"
        )


class LostOrders(EvencastError):
    """`Subscriber.orders` has come to orders that are missing, or that it gave and that will never count."""

    @property
    def event(self) -> Gap | Abandoned:
        event: Gap | Abandoned = self.args[0]
        return event

    def __str__(self) -> str:
        it = self.event
        fate = "may be missing" if isinstance(it, Gap) else "were abandoned, and will never count"
        return (
            f"node {it.publisher}'s orders from {it.start} up to {it.end} {fate}; to handle that, iterate"
            " over the subscriber itself, or else pass ignore_losses=True"
        )


class Refused(EvencastError):
    """The order was not published, and never will be."""

    def __init__(self, reason: Refusal) -> None:
        super().__init__(reason)
        self.reason = reason


class NotSent(EvencastError):
    """The node was not reached in time, or turned the client away. The order will never be published."""


class Expired(EvencastError):
    """The order is on the tape under this number, but too late to count."""

    def __init__(self, sequence: int) -> None:
        super().__init__(sequence)
        self.sequence = sequence

    def __str__(self) -> str:
        return f"the tape has it as sequence {self.sequence}, but too late to count"


class Fenced(EvencastError):
    """The writer has been opened again, or its lease has lapsed. The order does not count, and never will."""


class OutcomeUnknown(EvencastError):
    """The order may have been published. Publishing it again with `retry_of=error.id` finds out.

    For a writer's order, look for its id on the tape instead.
    """

    def __init__(self, id: int, last_refusal: Refusal | None) -> None:
        super().__init__(id, last_refusal)
        self.id = id
        self.last_refusal = last_refusal

    def __str__(self) -> str:
        cause = f"; its last retry was refused ({self.last_refusal})" if self.last_refusal else ""
        return f"order {self.id:032x} may have been published{cause}"


class OpeningUnknown(EvencastError, TimeoutError):
    """A writer did not learn what became of its opening. It may still fence the name's last writer."""


class NoEvidence(EvencastError):
    """The node does not hold the batch, or the batch or the venue file does not verify."""


class TooOld(EvencastError):
    """The next block is past the node's retention. Its tape begins with block `first`."""

    def __init__(self, first: int) -> None:
        super().__init__(first)
        self.first = first

    def __str__(self) -> str:
        return f"the node's tape begins at block {self.first}"
