/** Times are nanoseconds since 1970 by the venue's clock. They and sequence numbers do not fit a `number`. */
export interface TapeOrder {
  publisher: number;
  sequence: bigint;
  /** 32 hex digits. */
  id: string;
  instant_ns: bigint;
  /** Its time on the tape. That is its instant, unless it is late. */
  time_ns: bigint;
  late: boolean;
  /** An engine must pass over an order that has this. */
  void?: "expired" | "fenced" | "repeat" | "out_of_turn" | "too_many";
  /** Where the block has no `changes`, only a writer's order may have this. */
  firm?: number;
  expires_ns?: bigint;
  writer?: { name: string; number: bigint; turn: bigint } | { name: string; since: bigint; lease_ms: number; standby: boolean };
  bytes: Uint8Array;
  /** Its bytes, if they are UTF-8. */
  text?: string;
}

export interface MemberChange {
  member: number;
  kind: "admitted" | "removed" | "barred" | "rekeyed" | "revoked" | "regrouped";
  firm: number;
}

export interface Block {
  number: number;
  end_ns: bigint;
  hash: string;
  parent: string;
  roster: number;
  /** The writers whose leases ran out before the first of its orders. */
  lapsed: { firm: number; name: string; number: bigint }[];
  /** Only a node of an earlier release may leave it out. */
  changes?: MemberChange[];
  orders: TapeOrder[];
}

export interface Options {
  /** The node's credential, or a token with the scope `read`, or `publish` for a writer. */
  token?: string;
  /** A node that says nothing for so long is left. The default is 3000. It doubles for a link that is too slow for one message. */
  silenceLimitMs?: number;
  /** For a runtime that has no such global. */
  WebSocket?: typeof WebSocket;
}

export interface TapeOptions extends Options {
  /** The first block. By default it is the next that the node gets. */
  start?: number;
  /** The hash of the block before `start`. A node that has another tape is then rejected. */
  parent?: string;
  /** Starts with the block that covers this time, in place of `start`. */
  since_ns?: bigint;
  /** The node sends only the orders that begin with one of these. */
  prefixes?: string[];
}

/** No node will serve this client, and connecting again would not help. */
export class Rejected extends Error {}

/** The next block is past the node's retention. */
export class TooOld extends Rejected {
  /** The earliest block that any of the nodes has. */
  readonly first: number;
}

/** The same numbered blocks at every node, each once, across lost connections. */
export class Tape implements AsyncIterable<Block> {
  private constructor();
  /** Each URL is a node's or an archive's, such as `ws://127.0.0.1:7411`. Only this first connection is not retried. */
  static connect(urls: string | string[], options?: TapeOptions): Promise<Tape>;
  /** The number of the next block. It serves as a `start` on any node. */
  readonly cursor: number;
  /** It ends once the tape is closed. Leaving the loop loses nothing, and does not close the tape. */
  [Symbol.asyncIterator](): AsyncIterator<Block>;
  close(): void;
}

export interface Order extends Omit<TapeOrder, "time_ns" | "late" | "void" | "firm"> {
  type: "order";
  /** For a writer's order, its publisher's firm at its instant. It is missing if the node cannot tell. */
  firm?: number;
  arrived_ns: bigint;
  arrival: "on_time" | "late" | "repaired" | "replayed";
  /** Skip it, unless you have undone its first copy. */
  repeat?: true;
  /** It was held up beyond its expiry. Only the tape says whether it counts. */
  expired?: true;
}

/**
 * News of a publisher's orders that are numbered from `from` up to `to`. A `gap` can cover orders that you have read
 * unconfirmed. Only the tape says whether those count.
 */
export interface Stretch {
  type: "abandoned" | "superseded" | "gap";
  publisher: number;
  from: bigint;
  to: bigint;
}

/** `orders` has come to orders that are missing, or that it gave and that will never count. */
export class LostOrders extends Error {
  readonly event: Stretch;
}

/** docs/trading.md says what each means. */
export type SubscriberEvent =
  | Order
  | Stretch
  | { type: "restart"; publisher: number; next: bigint }
  | { type: "key_replaced"; publisher: number; next: bigint; roster: number }
  | { type: "ahead"; publisher: number; next: bigint; reached: bigint }
  | { type: "fork"; publisher: number; equivocated: boolean; proof: string }
  | { type: "silent"; publisher: number; quiet_ms: number }
  | { type: "health"; refusal: string | null; fairness: string; caught_up: boolean; cut_off: boolean; confirming: boolean }
  | { type: "live" }
  | { type: "disconnected"; detail: string };

export interface SubscriberOptions extends Options {
  /** `"now"`, which is the default, `"beginning"`, or what an earlier subscriber's `save` gave. */
  start?: string;
  /** The node sends only the orders that begin with one of these. */
  prefixes?: string[];
}

/** Each order at its instant, before it is confirmed, and once, across lost connections. */
export class Subscriber implements AsyncIterable<SubscriberEvent> {
  private constructor();
  /** Resolves once the node has fixed where it starts. Only this first connection is not retried. */
  static connect(urls: string | string[], options?: SubscriberOptions): Promise<Subscriber>;
  /** It ends once the subscriber is closed. Leaving the loop loses nothing, and does not close it. */
  [Symbol.asyncIterator](): AsyncIterator<SubscriberEvent>;
  /**
   * The orders alone, each once, and none that is marked `expired`. It throws `LostOrders` at a `gap` or an `abandoned`.
   * Another call goes on from there, but never gives an order again, so to undo orders, iterate over the subscriber itself.
   */
  orders(options?: { withExpired?: boolean; ignoreLosses?: boolean }): AsyncIterable<Order>;
  /** A `start` that goes on after the last event that you were given, at any node. */
  save(): string;
  close(): void;
}

export interface WriterOptions extends Options {
  /** The default is 1000. It lapses if the event loop is blocked for so long. */
  leaseMs?: number;
  /** Fences nobody, and waits until the name is free. */
  standby?: boolean;
  /** For the opening. The default is 30000, or no limit for a standby. */
  timeoutMs?: number;
}

export interface OrderOptions {
  /** How long to wait for the tape. The default is 30000. */
  timeoutMs?: number;
  /** The order counts only if its time on the tape is within this. */
  expiresInMs?: number;
}

export type Receipt = Pick<TapeOrder, "id" | "publisher" | "sequence" | "time_ns"> & { block: number };

/** The order does not count, since it came too late. */
export class Expired extends Error {}
/** The order does not count, since the writer had lost its name or its lease. */
export class Fenced extends Error {}
/** The order never left, or the opening fenced nobody. */
export class NotSent extends Error {}
/** The order, or the opening, may count. The tape will show whether it does. */
export class OutcomeUnknown extends Error {}

/** The tape counts each of its orders once, in the order of the calls, through whichever node they went. */
export class Writer {
  private constructor();
  /** Waits until the tape has given it the name, which fences the last holder. The URLs are of one firm's nodes. */
  static open(name: string, urls: string | string[], options?: WriterOptions): Promise<Writer>;
  readonly firm: number;
  /** The block in which it opened. */
  readonly number: number;
  /** Why it takes no more orders. To go on, open another. */
  readonly ended: string | null;
  /** Resolves once the order counts, or rejects with one of the four errors above. */
  submit(order: string | Uint8Array, options?: OrderOptions): Promise<Receipt>;
  /** Await your orders first, since the outcome of any open one is then unknown. */
  close(): void;
}
