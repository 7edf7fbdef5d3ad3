/** @import * as Api from "./evencast.js" */
/** @import { Message } from "./link.js" */
import { Link, Rejected, RETRY_MS, checked, exact, order, pause, select } from "./link.js";

// Even an idle tape has a block for each heartbeat, so after so many the next node is tried.
const MOST_IDLE_BEATS = 3;

export class TooOld extends Rejected {
  /** @param {number} first */
  constructor(first) {
    super(`the node's tape begins at block ${first}`);
    this.first = first;
  }
}

/** @implements {Api.Tape} */
export class Tape {
  /** @type {string[]} */
  #urls = [];
  /** @type {Api.TapeOptions} */
  #options = {};
  /** @type {Link | null} */
  #link = null;
  #at = 0;
  /** @type {number | undefined} */
  #next;
  /** @type {string | undefined} */
  #parent;
  #isClosed = false;
  #isReading = false;
  // The nodes that have given a final answer since the last block.
  #rejections = new Set();

  /** @param {string | string[]} urls @param {Api.TapeOptions} options */
  static async connect(urls, options = {}) {
    const tape = new Tape();
    tape.#urls = checked(urls);
    tape.#options = { ...options };
    check(tape.#options);
    [tape.#next, tape.#parent] = [options.start, options.parent];
    for (; ; tape.#at++) {
      try {
        await tape.#open();
        return tape;
      } catch (error) {
        tape.#link?.close();
        if (error instanceof TypeError || tape.#at + 1 === tape.#urls.length) throw error;
      }
    }
  }

  get cursor() {
    return this.#next ?? 0;
  }

  close() {
    this.#isClosed = true;
    this.#link?.close();
  }

  async *[Symbol.asyncIterator]() {
    if (this.#isReading) throw new TypeError("another loop is reading this tape");
    this.#isReading = true;
    try {
      while (!this.#isClosed) {
        const block = await this.#read().catch((error) => this.#leave(error));
        if (block && !this.#isClosed) {
          [this.#next, this.#parent] = [block.number + 1, block.hash];
          // The time was kept until now, since a node that lacks this block cannot say which it is.
          this.#options.since_ns = undefined;
          this.#rejections.clear();
          yield block;
        }
      }
    } finally {
      this.#isReading = false;
    }
  }

  async #open() {
    const { since_ns, prefixes } = this.#options;
    const from = since_ns === undefined ? this.#next : undefined;
    const requests = [...select(prefixes, since_ns), JSON.stringify({ type: "tape", from })];
    const link = (this.#link = new Link(this.#urls[this.#at], requests, this.#options));
    this.#next = Number((await this.#awaitMessage(link, "taping")).next);
    return link;
  }

  async #read() {
    const link = this.#link ?? (await this.#open());
    const parts = [];
    do {
      const part = await this.#awaitMessage(link, "block");
      if (part.number !== this.#next || (this.#parent ?? part.parent) !== part.parent) {
        throw new Rejected(`the node's block ${this.#next} does not follow the one before it`);
      }
      parts.push(part);
    } while (parts.at(-1).more);
    return joined(parts);
  }

  /** @param {Link} link @param {string} type */
  async #awaitMessage(link, type) {
    for (let beats = 0; beats <= MOST_IDLE_BEATS || this.#urls.length === 1; ) {
      const message = await link.receive();
      switch (message.type) {
        case type:
          return message;
        case "heartbeat":
          beats++;
          break;
        case "too_old":
          throw new TooOld(message.first);
        case "unreadable":
          throw new Rejected(`the node cannot read block ${message.number}`);
      }
    }
    throw new Error("the node gets no blocks");
  }

  /**
   * Throws once every node has rejected this reader.
   * @param {unknown} error
   */
  async #leave(error) {
    this.#link?.close();
    this.#link = null;
    if (error instanceof Rejected) this.#rejections.add(this.#at);
    if (this.#rejections.size === this.#urls.length && error instanceof Rejected) throw error;
    this.#at = (this.#at + 1) % this.#urls.length;
    if (this.#at === 0 && !this.#isClosed) await pause(RETRY_MS);
  }
}

/** @param {Api.TapeOptions} options */
function check({ start, since_ns }) {
  if (start !== undefined && !(Number.isSafeInteger(start) && start >= 0)) throw new TypeError("start is a block's number");
  if (since_ns !== undefined && (typeof since_ns !== "bigint" || since_ns < 0n || start !== undefined)) {
    throw new TypeError("since_ns is a bigint of nanoseconds since 1970, and takes the place of start");
  }
}

/** @param {Message[]} parts @returns {Api.Block} */
function joined(parts) {
  const { number, end_ns, hash, parent, roster, changes } = parts[0];
  /** @param {string} field */
  const all = (field) => parts.flatMap((it) => it[field] ?? []);
  const lapsed = all("lapsed").map((it) => exact(it, "number"));
  return { number, end_ns: BigInt(end_ns), hash, parent, roster, lapsed, changes, orders: all("orders").map(order) };
}
