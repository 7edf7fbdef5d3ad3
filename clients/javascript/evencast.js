// Reads the tape over a node's WebSocket. evencast.d.ts describes the interface.

const RETRY_MS = 250;
// Even an idle tape has a block for each heartbeat, so after so many the next node is tried.
const MOST_IDLE_BEATS = 3;
// A WebSocket cannot be paused. Past this much unread text it is closed, and opened again once that has been read.
const MOST_UNREAD = 64 << 20;
const PASSING = ["slow_reader", "shutting_down", "full"];
// A string is matched whole, so no digits inside one are ever taken for a number.
const STRING_OR_LONG_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|(\d{16,})/g;

export class Rejected extends Error {}

export class TooOld extends Rejected {
  constructor(first) {
    super(`the node's tape begins at block ${first}`);
    this.first = first;
  }
}

/** One connection, whose messages are taken one at a time. */
class Link {
  #socket;
  #unread = [];
  #unreadLength = 0;
  #isOver = false;
  #wake = () => {};

  constructor(url, requests, { token, WebSocket = globalThis.WebSocket }) {
    if (!WebSocket) throw new TypeError("there is no WebSocket; use Node 22, or run Node 20 with --experimental-websocket");
    // A browser can set no other header.
    const protocols = token ? ["evencast", `bearer.${hex(token.trim())}`] : [];
    this.#socket = new WebSocket(`${url.replace(/\/$/, "")}/v1/stream`, protocols);
    this.#socket.onopen = () => requests.forEach((it) => this.#socket.send(it));
    this.#socket.onerror = this.#socket.onclose = () => this.close();
    this.#socket.onmessage = ({ data }) => {
      if (this.#isOver) return;
      this.#unread.push(data);
      this.#unreadLength += data.length;
      if (this.#unreadLength > MOST_UNREAD) this.close();
      this.#wake();
    };
  }

  async receive(limitMs) {
    if (!this.#unread.length && !this.#isOver) {
      let timer;
      await new Promise((wake) => (timer = setTimeout((this.#wake = wake), limitMs)));
      clearTimeout(timer);
    }
    const text = this.#unread.shift();
    if (text === undefined) {
      // Browsers hide why a WebSocket failed.
      const causes = "the node is down, or refuses this token, or this page's origin is not among its allowed_origins";
      throw new Error(this.#isOver ? causes : `the node has said nothing for ${limitMs} ms`);
    }
    this.#unreadLength -= text.length;
    return JSON.parse(text.replace(STRING_OR_LONG_NUMBER, (all, digits) => (digits ? `"${digits}"` : all)));
  }

  close() {
    const wasOver = this.#isOver;
    this.#isOver = true;
    if (!wasOver) this.#socket.close();
    this.#wake();
  }
}

export class Tape {
  #urls;
  #options;
  #link = null;
  #at = 0;
  #next;
  #parent;
  #isClosed = false;
  #isReading = false;
  // The nodes that have given a final answer since the last block.
  #rejections = new Map();

  static async connect(urls, options = {}) {
    const tape = new Tape();
    tape.#urls = [urls].flat();
    tape.#options = { silenceLimitMs: 3000, prefixes: [], ...options };
    check(tape.#urls, tape.#options);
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
    return this.#next;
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
    const since = this.#next === undefined && since_ns !== undefined ? `"since_ns":${since_ns},` : "";
    const select = `{"type":"select",${since}"prefixes":${JSON.stringify(prefixes)}}`;
    const requests = [...(since || prefixes.length ? [select] : []), JSON.stringify({ type: "tape", from: this.#next })];
    this.#link = new Link(this.#urls[this.#at], requests, this.#options);
    this.#next = Number((await this.#awaitMessage("taping")).next);
  }

  async #read() {
    if (!this.#link) await this.#open();
    const parts = [];
    do {
      const part = await this.#awaitMessage("block");
      if (part.number !== this.#next || (this.#parent ?? part.parent) !== part.parent) {
        throw new Rejected(`the node's block ${this.#next} does not follow the one before it`);
      }
      parts.push(part);
    } while (parts.at(-1).more);
    return joined(parts);
  }

  async #awaitMessage(type) {
    for (let beats = 0; beats <= MOST_IDLE_BEATS || this.#urls.length === 1; ) {
      const message = await this.#link.receive(this.#options.silenceLimitMs);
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
        case "invalid":
          throw new Rejected(`the node does not take the request: ${message.detail}`);
        case "closed":
          throw new (PASSING.includes(message.reason) ? Error : Rejected)(`the node closed the connection: ${message.reason}`);
      }
    }
    throw new Error("the node gets no blocks");
  }

  /** Throws once every node has rejected this reader. */
  async #leave(error) {
    this.#link?.close();
    this.#link = null;
    if (error instanceof Rejected) this.#rejections.set(this.#at, error);
    if (this.#rejections.size === this.#urls.length && error instanceof Rejected) throw error;
    this.#at = (this.#at + 1) % this.#urls.length;
    if (this.#at === 0 && !this.#isClosed) await new Promise((wake) => setTimeout(wake, RETRY_MS));
  }
}

function check(urls, { start, since_ns, prefixes }) {
  if (!urls.length || !urls.every((it) => /^wss?:\/\/./.test(it))) {
    throw new TypeError("a node's URL is like ws://127.0.0.1:7411, or wss://node.example:7443");
  }
  if (start !== undefined && !(Number.isSafeInteger(start) && start >= 0)) throw new TypeError("start is a block's number");
  if (since_ns !== undefined && (typeof since_ns !== "bigint" || since_ns < 0n || start !== undefined)) {
    throw new TypeError("since_ns is a bigint of nanoseconds since 1970, and takes the place of start");
  }
  if (!Array.isArray(prefixes) || !prefixes.every((it) => typeof it === "string")) {
    throw new TypeError("prefixes is an array of strings");
  }
}

function joined(parts) {
  const { number, end_ns, hash, parent, roster, changes } = parts[0];
  const all = (field) => parts.flatMap((it) => it[field] ?? []);
  const lapsed = all("lapsed").map((it) => exact(it, "number"));
  return { number, end_ns: BigInt(end_ns), hash, parent, roster, lapsed, changes, orders: all("orders").map(order) };
}

function order({ base64, ...it }) {
  it.bytes = base64 === undefined ? encoder.encode(it.text) : Uint8Array.from(atob(base64), (it) => it.charCodeAt(0));
  if (it.writer) exact(it.writer, "number", "turn", "since");
  return exact(it, "sequence", "instant_ns", "time_ns", "expires_ns");
}

function exact(object, ...fields) {
  for (const field of fields) if (field in object) object[field] = BigInt(object[field]);
  return object;
}

const encoder = new TextEncoder();

function hex(text) {
  return Array.from(encoder.encode(text), (it) => it.toString(16).padStart(2, "0")).join("");
}
