// The node keeps this subscriber's cursor, and decides what is a repeat. The subscriber only carries the bookmark.

/** @import * as Api from "./evencast.js" */
/** @import { Message } from "./link.js" */
import { Link, Rejected, RETRY_MS, checked, exact, order, pause, select } from "./link.js";

// Escaped as JSON, a piece still fits one of the node's frames.
const PIECE = /[^]{1,65536}/gu;
const MOVES = ["order", "gap", "restart", "abandoned", "superseded", "key_replaced"];
const NEWS = ["live", "fork", "ahead", "silent", "health"];
const LATE_NS = 5_000_000n;
// The most that two steady clocks drift apart between heartbeats.
const DRIFT_NS = 100_000n;
// One slow answer may have waited, so a longer round trip is timed again.
const NEAR_NS = 2_000_000n;
const ASK_TIME = '{"type":"ask_time"}';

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
  /** @type {string[]} */
  #urls = [];
  /** @type {Api.SubscriberOptions} */
  #options = {};
  /** @type {Link | null} */
  #link = null;
  #at = -1;
  /** @type {string[]} The node's last bookmark, and each event since. */
  #lines = [];
  /** @type {Message} */
  #health = null;
  #isSearching = false;
  /** @type {number | null} A node that is fit, while this one is not. */
  #better = null;
  /** @type {bigint | null} This host's steady clock less the node's, and the node's wall clock less that. */
  #offsetNs = null;
  #skewNs = 0n;
  /** @type {bigint | null} The shortest on this connection. */
  #roundTripNs = null;
  /** @type {bigint | null} When it asked the time, if the answer is yet to come. The first question goes with the subscription. */
  #askedNs = null;
  #isClosed = false;
  #isReading = false;
  // The nodes that have given a final answer since the last replay ended.
  #rejections = new Set();

  /** @param {string | string[]} urls @param {Api.SubscriberOptions} options */
  static async connect(urls, options = {}) {
    const [it, { start = "now" }] = [new Subscriber(), options];
    [it.#urls, it.#options] = [checked(urls), { ...options }];
    if (start !== "now" && start !== "beginning") {
      if (typeof start !== "string" || !start.startsWith("{")) throw new TypeError('start is "now", "beginning" or what save() gave');
      it.#lines = [start];
    }
    if (it.#urls.length > 1) await it.#findBetter();
    it.#at = it.#better ?? 0;
    for (let left = it.#urls.length; ; it.#at = (it.#at + 1) % it.#urls.length) {
      try {
        await it.#open();
        return it;
      } catch (error) {
        it.#link?.close();
        if (error instanceof TypeError || !--left) throw error;
      }
    }
  }

  save() {
    return this.#lines.join("\n");
  }

  close() {
    this.#isClosed = true;
    this.#link?.close();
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
        const wasConnected = this.#link !== null;
        let event;
        try {
          const link = this.#link ?? (await this.#open());
          const message = await link.receive();
          if (this.#isClosed) break;
          event = this.#take(message, link.text);
        } catch (error) {
          await this.#leave(error);
          if (wasConnected && !this.#isClosed) event = { type: "disconnected", detail: String(error) };
        }
        if (event) yield event;
      }
    } finally {
      this.#isReading = false;
      if (this.#isClosed) this.close();
    }
  }

  /** Returns once the node has fixed where the subscription starts. */
  async #open() {
    const pieces = (this.save().match(PIECE) ?? [""]).map((text) => JSON.stringify({ type: "bookmark", text }));
    const subscribe = JSON.stringify({ type: "subscribe", from: this.#lines.length ? undefined : this.#options.start });
    const requests = ['{"type":"steady"}', ASK_TIME, ...select(this.#options.prefixes), ...pieces, subscribe];
    const link = (this.#link = new Link(this.#urls[this.#at], requests, this.#options));
    [this.#offsetNs, this.#skewNs, this.#better] = [null, 0n, null];
    [this.#roundTripNs, this.#askedNs] = [null, null];
    for (;;) {
      const message = await link.receive();
      this.#take(message, link.text);
      if (message.type === "bookmark" || this.#isClosed) return link;
    }
  }

  /**
   * Gives the event that the program is to have, if this is one.
   * @param {Message} message @param {string} text
   */
  #take(message, text) {
    switch (message.type) {
      case "bookmark":
        this.#lines = [message.text];
        break;
      case "skew":
        this.#skewNs = BigInt(message.skew_ns);
        break;
      case "heartbeat":
        this.#handleHeartbeat(steadyNs() - BigInt(message.time_ns));
        break;
      case "time": {
        const tookNs = steadyNs() - (this.#askedNs ?? steadyNs(this.#link?.openedAt));
        if (this.#roundTripNs === null || tookNs < this.#roundTripNs) this.#roundTripNs = tookNs;
        this.#askedNs = null;
        break;
      }
      case "health":
        this.#health = message;
        break;
      case "live":
        this.#rejections.clear();
    }
    if (MOVES.includes(message.type)) this.#lines.push(text);
    else if (!NEWS.includes(message.type)) return null;
    if (message.type !== "order") return exact(message, "from", "to", "next", "reached");
    const it = order(message);
    // Half a round trip of the offset is the way from the node, and no difference between the clocks.
    const wayNs = (this.#roundTripNs ?? 0n) / 2n;
    // The node judged it as it wrote, and this program may have been busy since.
    const ageNs = this.#offsetNs === null ? 0n : steadyNs() - this.#offsetNs + wayNs + this.#skewNs - it.instant_ns;
    if (it.arrival === "on_time" && ageNs > LATE_NS) it.arrival = "late";
    return it;
  }

  /** @param {bigint} offsetNs */
  #handleHeartbeat(offsetNs) {
    const drifted = (this.#offsetNs ?? offsetNs) + DRIFT_NS;
    this.#offsetNs = offsetNs < drifted ? offsetNs : drifted;
    if (this.#askedNs === null && (this.#roundTripNs ?? 0n) > NEAR_NS) {
      this.#askedNs = steadyNs();
      this.#link?.send(ASK_TIME);
    }
    if (isFit(this.#health)) this.#better = null;
    else if (this.#better !== null) throw new Error("the node is cut off, behind or not confirming, and another is not");
    else if (!this.#isSearching) this.#findBetter();
  }

  async #findBetter() {
    this.#isSearching = true;
    for (const [at, url] of this.#urls.entries()) {
      if (at === this.#at || this.#rejections.has(at) || this.#isClosed) continue;
      const link = new Link(url, [], this.#options);
      const health = await link.receive().then(() => link.receive()).catch(() => null);
      link.close();
      if (isFit(health)) {
        this.#better = at;
        break;
      }
    }
    this.#isSearching = false;
  }

  /**
   * Throws once every node has rejected this subscriber.
   * @param {unknown} error
   */
  async #leave(error) {
    this.#link?.close();
    this.#link = null;
    if (error instanceof Rejected && this.#rejections.add(this.#at).size === this.#urls.length) throw error;
    const better = this.#better;
    [this.#at, this.#better] = [better ?? (this.#at + 1) % this.#urls.length, null];
    if (better === null && this.#at === 0 && !this.#isClosed) await pause(RETRY_MS);
  }
}

/** @param {Message} health */
function isFit(health) {
  return Boolean(health?.caught_up && health.confirming && !health.cut_off);
}

function steadyNs(ms = performance.now()) {
  return BigInt(Math.round(ms * 1e6));
}
