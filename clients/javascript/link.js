// A node's WebSocket, and the fields of its messages.

/** @import { Options } from "./evencast.js" */
/** @typedef {any} Message JSON from the node, as docs/client-api.md describes it. */

// A WebSocket cannot be paused. Past this much unread text it is closed, and opened again once that has been read.
const MOST_UNREAD = 64 << 20;
const PASSING = ["slow_reader", "shutting_down", "full", "diverged"];
// A string is matched whole, so no digits inside one are ever taken for a number.
const STRING_OR_LONG_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|(-?\d{16,})/g;

export const RETRY_MS = 250;

export class Rejected extends Error {}

/** One connection, whose messages are taken one at a time. */
export class Link {
  #socket;
  #silenceLimitMs;
  /** @type {string[]} */
  #unread = [];
  #unreadLength = 0;
  #isOver = false;
  /** The last message, as the node wrote it. */
  text = "";
  /** When it sent its first requests, by `performance.now`. */
  openedAt = 0;
  /** @type {(value?: unknown) => void} */
  #wake = () => {};

  /** @param {string} url @param {string[]} requests @param {Options} options */
  constructor(url, requests, { token, silenceLimitMs = 3000, WebSocket = globalThis.WebSocket }) {
    this.#silenceLimitMs = silenceLimitMs;
    if (!WebSocket) throw new TypeError("there is no WebSocket; use Node 22, or run Node 20 with --experimental-websocket");
    // A browser can set no other header. It also hides a refused upgrade, so a node tells "evencast" why in a message.
    const protocols = ["evencast", ...(token ? [`bearer.${hex(encoder.encode(token.trim()))}`] : [])];
    this.#socket = new WebSocket(`${url.replace(/\/$/, "")}/v1/stream`, protocols);
    this.#socket.onopen = () => {
      this.openedAt = performance.now();
      requests.forEach((it) => this.#socket.send(it));
    };
    this.#socket.onerror = this.#socket.onclose = () => this.close();
    this.#socket.onmessage = ({ data }) => {
      if (this.#isOver) return;
      this.#unread.push(data);
      this.#unreadLength += data.length;
      if (this.#unreadLength > MOST_UNREAD) this.close();
      this.#wake();
    };
  }

  /** @returns {Promise<Message>} */
  async receive() {
    const limitMs = this.#silenceLimitMs;
    if (!this.#unread.length && !this.#isOver) {
      let timer;
      await new Promise((wake) => (timer = setTimeout((this.#wake = wake), limitMs)));
      clearTimeout(timer);
    }
    const text = this.#unread.shift();
    if (text === undefined) {
      // Browsers hide why a WebSocket failed.
      const causes = "the node is down, or this page's origin is not among its allowed_origins";
      throw new Error(this.#isOver ? causes : `the node has said nothing for ${limitMs} ms`);
    }
    this.#unreadLength -= text.length;
    this.text = text;
    const message = JSON.parse(text.replace(STRING_OR_LONG_NUMBER, (all, digits) => (digits ? `"${digits}"` : all)));
    if (message.type === "invalid") throw new Rejected(`the node does not take the request: ${message.detail}`);
    if (message.type === "closed") {
      throw new (PASSING.includes(message.reason) ? Error : Rejected)(`the node closed the connection: ${message.reason}`);
    }
    return message;
  }

  /**
   * Only after a message has come.
   * @param {string} text
   */
  send(text) {
    if (!this.#isOver) this.#socket.send(text);
  }

  close() {
    const wasOver = this.#isOver;
    this.#isOver = true;
    if (!wasOver) this.#socket.close();
    this.#wake();
  }
}

/** @param {string | string[]} urls */
export function checked(urls) {
  const list = [urls].flat();
  if (!list.length || !list.every((it) => /^wss?:\/\/./.test(it))) {
    throw new TypeError("a node's URL is like ws://127.0.0.1:7411, or wss://node.example:7443");
  }
  return list;
}

/**
 * The requests that ask for only some orders.
 * @param {string[]} prefixes @param {bigint} [sinceNs]
 */
export function select(prefixes = [], sinceNs) {
  if (!Array.isArray(prefixes) || !prefixes.every((it) => typeof it === "string")) {
    throw new TypeError("prefixes is an array of strings");
  }
  const since = sinceNs === undefined ? "" : `"since_ns":${sinceNs},`;
  return since || prefixes.length ? [`{"type":"select",${since}"prefixes":${JSON.stringify(prefixes)}}`] : [];
}

/** @param {number} ms */
export const pause = (ms) => new Promise((wake) => setTimeout(wake, ms));

/** @param {Message} fields */
export function order({ base64, ...it }) {
  it.bytes = base64 === undefined ? encoder.encode(it.text) : Uint8Array.from(atob(base64), (it) => it.charCodeAt(0));
  if (it.writer) exact(it.writer, "number", "turn", "since");
  return exact(it, "sequence", "instant_ns", "arrived_ns", "time_ns", "expires_ns");
}

/** @param {Message} object @param {string[]} fields */
export function exact(object, ...fields) {
  for (const field of fields) if (field in object) object[field] = BigInt(object[field]);
  return object;
}

export const encoder = new TextEncoder();

/** @param {Uint8Array} bytes */
export function hex(bytes) {
  return Array.from(bytes, (it) => it.toString(16).padStart(2, "0")).join("");
}
