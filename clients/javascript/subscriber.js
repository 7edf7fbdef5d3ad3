// The node keeps this subscriber's cursor, and decides what is a repeat. The subscriber only carries the bookmark.

/** @import * as Api from "./evencast.js" */
/** @import { Message } from "./fields.js" */
/** @import { Link } from "./link.js" */
import { Lateness } from "./clocks.js";
import { exact, order, select } from "./fields.js";
import { Nodes } from "./nodes.js";

// Escaped as JSON, a piece still fits one of the node's frames.
const PIECE = /[^]{1,65536}/gu;
const MOVES = ["order", "gap", "restart", "abandoned", "superseded", "key_replaced"];
const NEWS = ["live", "fork", "ahead", "silent", "health"];

export class LostOrders extends Error {
  /** @param {Api.Stretch} event */
  constructor(event) {
    const fate = event.type === "gap" ? "may be missing" : "were abandoned, and will never count";
    const advice = "to handle that, iterate over the subscriber itself, or else pass { ignoreLosses: true }";
    super(`node ${event.publisher}'s orders from ${event.from} up to ${event.to} ${fate}; ${advice}`);
    this.event = event;
  }
}

/** @implements {Api.Subscriber} */
export class Subscriber {
  #nodes;
  #selection;
  /** @type {string | undefined} */
  #from;
  /** @type {Link | null} */
  #link = null;
  /** @type {string[]} The node's last bookmark, and each event since. */
  #lines = [];
  /** @type {Api.SubscriberEvent[]} What the node said before its subscription began. */
  #early = [];
  #lateness = new Lateness();
  #isClosed = false;
  #isReading = false;

  /** @param {string | string[]} urls @param {Api.SubscriberOptions} options */
  constructor(urls, { start = "now", prefixes, ...options }) {
    this.#nodes = new Nodes(urls, options);
    this.#selection = select(prefixes);
    if (start === "now" || start === "beginning") this.#from = start;
    else if (typeof start === "string" && start.startsWith("{")) this.#lines = [start];
    else throw new TypeError('start is "now", "beginning" or what save() gave');
  }

  /** @param {string | string[]} urls @param {Api.SubscriberOptions} options */
  static async connect(urls, options = {}) {
    const it = new Subscriber(urls, options);
    await it.#nodes.connect((link) => it.#subscribe(link));
    return it;
  }

  save() {
    return this.#lines.join("\n");
  }

  close() {
    this.#isClosed = true;
    this.#nodes.close();
  }

  async *orders({ withExpired = false, ignoreLosses = false } = {}) {
    for await (const it of this) {
      if ((it.type === "gap" || it.type === "abandoned") && !ignoreLosses) throw new LostOrders(it);
      if (it.type === "order" && !it.repeat && (withExpired || !it.expired) && !(it.writer && !it.bytes.length)) yield it;
    }
  }

  /** @returns {AsyncGenerator<Api.SubscriberEvent>} */
  async *[Symbol.asyncIterator]() {
    if (this.#isReading) throw new TypeError("another loop is reading this subscriber");
    this.#isReading = true;
    try {
      while (!this.#isClosed) {
        const event = this.#early.shift() ?? (await this.#next());
        if (event) yield event;
      }
    } finally {
      this.#isReading = false;
    }
  }

  /** The next message, if it is an event that the program is to have. */
  async #next() {
    const link = this.#link;
    const found = link ? null : await this.#nodes.find().catch((error) => (this.#isClosed ? null : Promise.reject(error)));
    try {
      if (!link) return found && (await this.#subscribe(found));
      const message = await link.receive();
      return this.#isClosed ? null : this.#take(link, message);
    } catch (error) {
      this.#link = null;
      if (this.#isClosed) return null;
      this.#nodes.leave(error);
      return link && { type: "disconnected", detail: String(error) };
    }
  }

  /**
   * Returns once the node has fixed where the subscription starts.
   * @param {Link} link
   */
  async #subscribe(link) {
    const pieces = (this.save().match(PIECE) ?? [""]).map((text) => JSON.stringify({ type: "bookmark", text }));
    const subscribe = JSON.stringify({ type: "subscribe", from: this.#lines.length ? undefined : this.#from });
    const early = [link.health];
    this.#lateness = new Lateness();
    this.#askTime(link);
    [...this.#selection, ...pieces, subscribe].forEach((it) => link.send(it));
    for (let message; message?.type !== "bookmark"; ) early.push(this.#take(link, (message = await link.receive())));
    [this.#link, this.#early] = [link, early.filter(Boolean)];
  }

  /**
   * Gives the event that the program is to have, if this is one.
   * @param {Link} link @param {Message} message
   */
  #take(link, message) {
    const { type } = message;
    if (type === "bookmark") this.#lines = [message.text];
    if (type === "heartbeat") this.#handleHeartbeat(link, BigInt(message.time_ns));
    if (type === "time" && this.#lateness.handleTime(link.cameAt, BigInt(message.time_ns))) this.#askTime(link);
    if (MOVES.includes(type)) this.#lines.push(link.text);
    else if (!NEWS.includes(type)) return null;
    if (type === "live" || type === "order") this.#nodes.handleService();
    if (type !== "order") return exact(message, "from", "to", "next", "reached");
    const it = order(message);
    // The node judged it as it wrote, and this program may have been busy since.
    if (it.arrival === "on_time" && this.#lateness.isLate(it.instant_ns, link.skewNs)) it.arrival = "late";
    return it;
  }

  /** @param {Link} link @param {bigint} timeNs */
  #handleHeartbeat(link, timeNs) {
    if (this.#lateness.handleHeartbeat(link.cameAt, timeNs)) this.#askTime(link);
    if (this.#link && this.#nodes.hasBetter(link.fitness + 1)) {
      throw new Error("the node is cut off, behind or not confirming, and another is not");
    }
  }

  /** @param {Link} link */
  #askTime(link) {
    if (this.#lateness.ask()) link.send('{"type":"ask_time"}');
  }
}
