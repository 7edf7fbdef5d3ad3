/** @import * as Api from "./evencast.js" */
/** @import { Message } from "./fields.js" */
/** @import { Link } from "./link.js" */
import { exact, order, select } from "./fields.js";
import { Rejected, Useless } from "./link.js";
import { Nodes } from "./nodes.js";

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
  #nodes;
  #prefixes;
  #sinceNs;
  #next;
  #parent;
  /** @type {Link | null} */
  #link = null;
  #isClosed = false;
  #isReading = false;

  /** @param {string | string[]} urls @param {Api.TapeOptions} options */
  constructor(urls, { start, parent, since_ns, prefixes, ...options }) {
    check({ start, since_ns });
    this.#nodes = new Nodes(urls, options, { takesArchives: true });
    this.#next = start;
    this.#parent = parent;
    this.#sinceNs = since_ns;
    this.#prefixes = prefixes;
  }

  /** @param {string | string[]} urls @param {Api.TapeOptions} options */
  static async connect(urls, options = {}) {
    const tape = new Tape(urls, options);
    await tape.#nodes.connect((link) => tape.#begin(link));
    return tape;
  }

  get cursor() {
    return this.#next ?? 0;
  }

  close() {
    this.#isClosed = true;
    this.#nodes.close();
  }

  async *[Symbol.asyncIterator]() {
    if (this.#isReading) throw new TypeError("another loop is reading this tape");
    this.#isReading = true;
    try {
      while (!this.#isClosed) {
        const link = this.#link ?? (await this.#nodes.find().catch((error) => (this.#isClosed ? null : Promise.reject(error))));
        const block = link && (await this.#read(link).catch((error) => this.#leave(error)));
        if (block && !this.#isClosed) {
          [this.#next, this.#parent] = [block.number + 1, block.hash];
          // The time was kept until now, since a node that lacks this block cannot say which it is.
          this.#sinceNs = undefined;
          this.#nodes.handleService();
          yield block;
        }
      }
    } finally {
      this.#isReading = false;
    }
  }

  /** @param {Link} link */
  async #begin(link) {
    const from = this.#sinceNs === undefined ? this.#next : undefined;
    [...select(this.#prefixes, this.#sinceNs), JSON.stringify({ type: "tape", from })].forEach((it) => link.send(it));
    this.#next = Number((await this.#awaitMessage(link, "taping")).next);
    this.#link = link;
  }

  /** @param {Link} link */
  async #read(link) {
    if (link !== this.#link) await this.#begin(link);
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
    for (let beats = 0; beats <= MOST_IDLE_BEATS || !this.#nodes.hasOthers; ) {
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
    throw new Useless("the node gets no blocks");
  }

  /**
   * Throws once every node has rejected this reader.
   * @param {unknown} error
   */
  #leave(error) {
    this.#link = null;
    if (!this.#isClosed) this.#nodes.leave(error);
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
