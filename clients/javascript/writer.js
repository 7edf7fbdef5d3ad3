// The tape decides each order's outcome. crates/client/README.md has the rules that this follows.

/** @import * as Api from "./evencast.js" */
/** @import { Deadlines } from "./clocks.js" */
/** @import { Message } from "./fields.js" */
/** @import { Link } from "./link.js" */
import { encoder, hex } from "./fields.js";
import { Rejected, UNFIT, Useless, showsUnfit } from "./link.js";
import { ANSWER_TIME_MS, Nodes } from "./nodes.js";
import { Queue } from "./queue.js";
import { every, now } from "./runtime.js";

const MOST_ORDER_BYTES = 4096;
const MOST_OPEN_TURNS = 4096;
const RENEWAL = "ec1d7412ec1d7412".padStart(32, "0");
const TIMEOUT_MS = 30_000;
const OPENING_EXPIRY_MS = 10_000;
const FIRST_PATIENCE_MS = 2000;
const REST_MS = 100;
const [LEAST_MARGIN_MS, MOST_MARGIN_MS] = [20, 2000];
const OTHER_FIRM = "the writer's nodes are not one firm's; `evencast venue firm` makes them so";
const FENCED = "the writer has been fenced, since its name was opened again";
const TOO_MANY = "the firm has as many writers open as it may";
const LAPSED = "the writer's lease has lapsed";

/**
 * @typedef {object} Order Its moments are by `now`.
 * @property {string} id
 * @property {string} base64
 * @property {number} deadline
 * @property {number} expiry
 * @property {bigint} [expires] The earliest expiry that it has been sent with.
 * @property {number} wallOffset
 * @property {(receipt: Api.Receipt) => void} resolve
 * @property {(error: Error) => void} reject
 * @property {boolean} [hasTimedOut]
 */

/** @typedef {{ deadline_ns?: bigint, expires_ns?: bigint }} Times */

/** What holds for one connection. */
class Session {
  isReading = false;
  isOfFirm = false;
  // The last turn that it has been sent.
  sent = 0;
  /**
   * The turns that it has yet to accept or refuse, by id. All renewals have one id, and their answers may come in any order.
   * @type {Map<string, { earliest: number, count: number }>}
   */
  unanswered = new Map();
  // Nothing has been refused since the last order that followed none.
  follows = false;
  restUntil = 0;
  // An order whose timeout ends before this would reach the node too late.
  tooLate = 0;
  // How far ahead that is set. It doubles with each such refusal, since the node may be far away.
  marginMs = 0;

  /** @param {Link} socket @param {number} leaveAt */
  constructor(socket, leaveAt) {
    this.socket = socket;
    this.clock = /** @type {Deadlines} */ (socket.clock);
    this.leaveAt = leaveAt;
  }

  /**
   * Gives the turn that an answer is for, or an earlier one.
   * @param {string} id
   */
  takeAnswered(id) {
    const turns = this.unanswered.get(id) ?? { earliest: 1, count: 1 };
    if (!--turns.count) this.unanswered.delete(id);
    return turns.earliest;
  }
}

export class Expired extends Error {}
export class Fenced extends Error {}
export class NotSent extends Error {}
export class OutcomeUnknown extends Error {}

/** @implements {Api.Writer} */
export class Writer {
  /** @type {number | undefined} */
  #firm;
  /** @type {number | undefined} */
  #number;
  /** @type {string | null} */
  ended = null;
  #nodes;
  #tag = { name: "", lease_ms: 0, standby: false };
  #mark = random(3);
  #opening = { id: this.#newId(), by: Infinity, mayFence: false, resolve: ignore, reject: ignore };
  /** @type {number | undefined} */
  #next;
  /** @type {string | undefined} */
  #parent;
  /** @type {Queue<Order>} */
  #unsent = new Queue();
  #sweepAt = 0;
  // The turns after the last that the tape has shown.
  /** @type {Order[]} */
  #turns = [];
  #settled = 0;
  #beatAt = -Infinity;
  #fruitlessMoves = 0;
  #stopTicking = () => {};
  /** @type {Session | null} */
  #link = null;

  /** @param {Nodes} nodes */
  constructor(nodes) {
    this.#nodes = nodes;
  }

  /** @param {string} name @param {string | string[]} urls @param {Api.WriterOptions} options */
  static async open(name, urls, options = {}) {
    const { leaseMs = 1000, standby = false, timeoutMs = standby ? Infinity : TIMEOUT_MS } = options;
    if (typeof name !== "string" || !/^[A-Za-z0-9._-]{1,24}$/.test(name)) {
      throw new TypeError("a writer's name is 1 to 24 of the characters A-Z, a-z, 0-9, '.', '-' and '_'");
    }
    if (!(Number.isInteger(leaseMs) && leaseMs >= 100 && leaseMs <= 60_000)) throw new RangeError("leaseMs is from 100 to 60000");
    const writer = new Writer(new Nodes(urls, options));
    writer.#tag = { name, lease_ms: leaseMs, standby: Boolean(standby) };
    writer.#opening.by = after("timeoutMs", timeoutMs);
    const opened = new Promise((resolve, reject) => Object.assign(writer.#opening, { resolve, reject }));
    writer.#stopTicking = every(writer.#beatMs / 10, () => writer.#tick());
    writer.#run([urls].flat(), options);
    await opened;
    return writer;
  }

  /** @param {string | Uint8Array} data @param {Api.OrderOptions} options @returns {Promise<Api.Receipt>} */
  async submit(data, { timeoutMs = TIMEOUT_MS, expiresInMs = Infinity } = {}) {
    if (typeof data !== "string" && !(data instanceof Uint8Array)) throw new TypeError("an order is a string or a Uint8Array");
    const bytes = typeof data === "string" ? encoder.encode(data) : data;
    if (bytes.length > MOST_ORDER_BYTES) throw new RangeError(`an order has at most ${MOST_ORDER_BYTES} bytes`);
    const [deadline, expiry] = [after("timeoutMs", timeoutMs), after("expiresInMs", expiresInMs)];
    if (this.ended) throw new Fenced(this.ended);
    const base64 = btoa(String.fromCharCode(...bytes));
    return new Promise((resolve, reject) => {
      this.#unsent.push({ id: this.#newId(), base64, deadline, expiry, wallOffset: Date.now() - now(), resolve, reject });
      this.#send();
    });
  }

  get firm() {
    return Number(this.#firm);
  }

  get number() {
    return Number(this.#number);
  }

  close() {
    this.#giveUp("the writer is closed");
  }

  get #beatMs() {
    return Math.min(this.#tag.lease_ms / 5, 1000);
  }

  #newId() {
    return `${random(8)}${this.#mark}13ec1d7412`;
  }

  /** @param {string[]} urls @param {Api.Options} options */
  async #run(urls, options) {
    try {
      if (urls.length > 1 && (await firmsAt(urls, this.#tag.name, options)).size > 1) throw new Rejected(OTHER_FIRM);
      for (let socket = await this.#nodes.connect(); ; socket = await this.#nodes.find()) {
        await this.#serve(socket).catch((error) => this.#nodes.leave(error));
      }
    } catch (thrown) {
      const error = /** @type {Error} */ (thrown);
      this.#opening.reject(this.#opening.mayFence ? new OutcomeUnknown(error.message) : error);
      this.#giveUp(error.message);
    }
  }

  /** @param {Link} socket */
  async #serve(socket) {
    const link = (this.#link = new Session(socket, now() + FIRST_PATIENCE_MS * 2 ** Math.min(this.#fruitlessMoves++, 3)));
    try {
      for (let message = socket.health; !this.ended; message = await socket.receive()) {
        this.#handle(link, message);
        this.#send();
      }
    } finally {
      this.#link = null;
    }
  }

  /** @param {Session} link @param {Message} message */
  #handle(link, message) {
    switch (message.type) {
      case "health": {
        const isFit = link.socket.fitness > UNFIT;
        link.leaveAt = isFit ? link.leaveAt || now() + FIRST_PATIENCE_MS : 0;
        // A node that is catching up would have a new writer begin at an old block.
        if (!link.isReading && (isFit || this.#next !== undefined)) {
          const place = this.#next === undefined ? {} : { firm: this.#firm, from: this.#next };
          link.socket.send(JSON.stringify({ type: "writer", name: this.#tag.name, ...place }));
          link.isReading = true;
        }
        break;
      }
      case "heartbeat":
        if (link.clock.ask()) link.socket.send('{"type":"ask_time"}');
        break;
      case "time":
        link.clock.handleTime(link.socket.cameAt, BigInt(message.time_ns));
        break;
      case "firm":
        this.#tag.lease_ms = Math.max(this.#tag.lease_ms, 3 * message.auction_ms);
        link.isOfFirm = (this.#firm ??= message.firm) === message.firm;
        if (!link.isOfFirm) throw new Rejected(OTHER_FIRM);
        break;
      case "taping":
        this.#next = message.next;
        break;
      case "too_old":
        return this.#giveUp(LAPSED);
      case "unreadable":
        throw new Error(`the node cannot read block ${message.number}`);
      case "accepted": {
        const turn = link.takeAnswered(message.id);
        if (this.#turns[turn - this.#settled - 1]?.id === message.id && message.id !== RENEWAL) link.marginMs = 0;
        break;
      }
      case "refused":
        return this.#handleRefusal(link, link.takeAnswered(message.id), message.reason);
      case "block":
        return this.#handleBlock(link, message);
    }
  }

  /**
   * The node refuses all that follow a refused order as out of turn.
   * @param {Session} link @param {number} turn @param {string} reason
   */
  #handleRefusal(link, turn, reason) {
    if (reason === "out_of_turn") return;
    if (reason === "forbidden") throw new Rejected("the token may not publish, or may not be this writer");
    [link.sent, link.follows] = [Math.min(link.sent, turn - 1), false];
    if (reason === "expired") {
      link.marginMs = Math.min(Math.max(2 * link.marginMs, LEAST_MARGIN_MS), MOST_MARGIN_MS);
      link.tooLate = now() + link.marginMs;
    } else {
      link.restUntil = now() + REST_MS;
    }
    if (showsUnfit(reason)) link.leaveAt = 0;
  }

  /** @param {Session} link @param {Message} block */
  #handleBlock(link, block) {
    if ((this.#parent ?? block.parent) !== block.parent) return this.#giveUp(LAPSED);
    [this.#parent, this.#next] = block.more ? [block.parent, block.number] : [block.hash, block.number + 1];
    if (block.lapsed?.some((/** @type {Message} */ it) => it.number === this.#number)) return this.#end(LAPSED);
    for (const order of block.orders) {
      if (this.ended) return;
      const { turn, number } = order.writer;
      const isOwn = turn === undefined ? order.id === this.#opening.id : number === this.#number;
      if (this.#number === undefined) {
        if (isOwn && order.void === "too_many") this.#end(TOO_MANY);
        if (isOwn && !order.void) this.#opening.resolve((this.#number = block.number));
      } else if (turn === undefined) {
        if (!order.void && block.number > this.#number) this.#end(FENCED);
      } else if (isOwn && turn === this.#settled + 1 && (order.void ?? "expired") === "expired") {
        this.#settle(order, block.number);
      }
      if (isOwn && order.publisher === link.socket.welcome.node && link.follows) {
        this.#nodes.handleService();
        [link.leaveAt, this.#fruitlessMoves] = [now() + 3 * this.#beatMs, 0];
      }
    }
  }

  /** @param {Message} order @param {number} block */
  #settle({ id, publisher, sequence, time_ns, void: fault }, block) {
    const turn = this.#turns[0];
    // Another program of the firm's has used this writer's number, so the later turns are unknown.
    if (!turn || (id !== turn.id && id !== standIn(turn.id))) return this.#giveUp(FENCED);
    if (id === turn.id && !fault) turn.resolve({ id, publisher, sequence: BigInt(sequence), time_ns: BigInt(time_ns), block });
    else turn.reject(new Expired("the order came too late to count"));
    this.#turns.shift();
    this.#settled++;
  }

  #tick() {
    if (this.ended) return;
    if (this.#number === undefined && now() >= this.#opening.by) {
      const cause = `the tape did not give this writer the name ${this.#tag.name} in time`;
      this.#opening.reject(this.#opening.mayFence ? new OutcomeUnknown(`${cause}, but may yet`) : new NotSent(cause));
      return this.#end(cause);
    }
    for (const turn of this.#turns) {
      if (turn.hasTimedOut || now() < turn.deadline) continue;
      turn.reject(new OutcomeUnknown(`the tape has not shown order ${turn.id} in time`));
      turn.hasTimedOut = true;
    }
    const began = now();
    if (began >= this.#sweepAt) {
      this.#unsent.keep(isWorthATurn);
      // A long backlog gets a tenth of the time at most.
      this.#sweepAt = now() + 9 * (now() - began);
    }
    if (!this.#link) return this.#nodes.wake();
    // A browser may hold a new connection back for longer than the lease.
    if (this.#nodes.keepSpare() && now() >= this.#link.leaveAt) this.#link.socket.close(new Useless("the tape shows none of its orders"));
    this.#send();
  }

  #send() {
    const link = this.#link;
    if (this.ended || !link?.isOfFirm || this.#next === undefined || now() < link.restUntil) return;
    if (this.#number === undefined) return this.#sendOpening(link);
    for (link.sent = Math.max(link.sent, this.#settled); ; link.sent++) {
      const turn = this.#turns[link.sent - this.#settled] ?? this.#newTurn();
      if (!turn) break;
      const tag = { name: this.#tag.name, number: this.#number, turn: link.sent + 1 };
      if (isFresh(turn) && link.tooLate < turn.deadline) {
        // An earlier attempt may have gone by a node whose clock was slower.
        const expires = link.clock.atNode(turn.expiry, link.socket.skewNs);
        if (expires && !(turn.expires && turn.expires < expires)) turn.expires = expires;
        publish(link, turn.id, turn.base64, tag, { deadline_ns: link.clock.atNode(turn.deadline), expires_ns: turn.expires });
      } else {
        publish(link, standIn(turn.id), "", tag, {});
      }
    }
  }

  /** A renewal needs no room, or the lease would lapse while the tape waits. */
  #newTurn() {
    let turn;
    do turn = this.#turns.length < MOST_OPEN_TURNS ? this.#unsent.shift() : undefined;
    while (turn && !isWorthATurn(turn));
    if (!turn && now() < this.#beatAt) return undefined;
    this.#beatAt = now() + this.#beatMs;
    this.#turns.push(turn ?? { id: RENEWAL, base64: "", deadline: 0, expiry: 0, wallOffset: 0, resolve: ignore, reject: ignore });
    return this.#turns.at(-1);
  }

  /**
   * An opening cannot be taken back, so one that would fence another, and may give up, waits for a new block.
   * @param {Session} link
   */
  #sendOpening(link) {
    const [opening, { standby }] = [this.#opening, this.#tag];
    if (!(standby || opening.by === Infinity || this.#parent) || (link.follows && now() < this.#beatAt)) return;
    [opening.mayFence, this.#beatAt] = [!standby, now() + this.#beatMs];
    const expires_ns = link.clock.atNode(Math.min(now() + OPENING_EXPIRY_MS, opening.by), link.socket.skewNs);
    publish(link, opening.id, "", { ...this.#tag, since: this.#next }, { expires_ns });
  }

  /**
   * Ends it without the tape's word, so the orders that were sent are unknown.
   * @param {string} cause
   */
  #giveUp(cause) {
    this.#turns.forEach((it) => it.reject(new OutcomeUnknown(cause)));
    this.#unsent.drain().forEach((it) => it.reject(new NotSent(cause)));
    this.#end(cause);
  }

  /** @param {string} cause */
  #end(cause) {
    this.ended ??= cause;
    // Only the tape can say that an opening which has been sent does not count.
    this.#opening.reject(new (this.#opening.mayFence && cause !== TOO_MANY ? OutcomeUnknown : Rejected)(cause));
    [...this.#turns.splice(0), ...this.#unsent.drain()].forEach((it) => it.reject(new Fenced(cause)));
    this.#stopTicking();
    this.#nodes.close();
  }
}

/** @param {Session} link @param {string} id @param {string} base64 @param {Message} writer @param {Times} times */
function publish(link, id, base64, writer, times) {
  const fields = Object.entries(times).map(([key, ns]) => (ns === undefined ? "" : `,"${key}":${ns}`));
  link.socket.send(`{"type":"terms","follows":${link.follows},"writer":${JSON.stringify(writer)}${fields.join("")}}`);
  link.socket.send(JSON.stringify({ type: "publish", id, base64 }));
  link.follows = true;
  const { earliest = Infinity, count = 0 } = link.unanswered.get(id) ?? {};
  if (writer.turn) link.unanswered.set(id, { earliest: Math.min(earliest, writer.turn), count: count + 1 });
}

/**
 * Asks every node, so that a stranger among them shows now, and not when it is needed.
 * @param {string[]} urls @param {string} name @param {Api.Options} options
 */
async function firmsAt(urls, name, options) {
  const [each, firms] = [urls.map((it) => new Nodes(it, options)), new Set()];
  const timer = setTimeout(() => each.forEach((it) => it.close()), ANSWER_TIME_MS);
  /** @param {Nodes} node */
  const ask = async (node) => {
    const link = await node.find();
    link.send(JSON.stringify({ type: "writer", name }));
    let message;
    while ((message = await link.receive()).type !== "firm");
    firms.add(message.firm);
  };
  await Promise.allSettled(each.map((it) => ask(it).finally(() => it.close())));
  clearTimeout(timer);
  return firms;
}

/** @type {(value: unknown) => void} */
const ignore = () => {};
/** @param {number} count */
const random = (count) => hex(crypto.getRandomValues(new Uint8Array(count)));

/** @param {string} option @param {number} ms */
function after(option, ms) {
  if (typeof ms !== "number" || !(ms > 0)) throw new RangeError(`${option} is a number of milliseconds above 0`);
  return now() + ms;
}

/** @param {Order} order */
const isFresh = (order) => now() < Math.min(order.deadline, order.expiry);

/**
 * Rejects it otherwise.
 * @param {Order} order
 */
function isWorthATurn(order) {
  // The monotonic clock stops while a host is suspended, and the wall clock does not. That counts whole milliseconds.
  const slept = Date.now() - now() - order.wallOffset;
  if (slept > 2) [order.deadline, order.expiry, order.wallOffset] = [order.deadline - slept, order.expiry - slept, order.wallOffset + slept];
  if (isFresh(order)) return true;
  order.reject(new NotSent("no node could take the order in time"));
  return false;
}

/**
 * The id of the empty turn in a stale order's place. Under the order's own id, it would pass for that order.
 * @param {string} id
 */
function standIn(id) {
  return id === RENEWAL ? id : (parseInt(id[0], 16) ^ 8).toString(16) + id.slice(1);
}
