// One WebSocket to a node.

/** @import { Options } from "./evencast.js" */
/** @import { Message } from "./fields.js" */
/** @import { Dial } from "./runtime.js" */
import { Deadlines } from "./clocks.js";
import { encoder, hex, parse } from "./fields.js";
import { Queue } from "./queue.js";
import { giveWay, isABrowser, now, watchDial } from "./runtime.js";

// A WebSocket cannot be paused. Past this much unread text it is closed, and opened again once that has been read.
const MOST_UNREAD = 64 << 20;
// So long may a reader of a backlog keep timers and sockets waiting.
const LONGEST_TURN_MS = 4;
// A longer time between two looks at a link is this program's own stall, and no silence of the node.
const LONGEST_LOOK_MS = 250;
// Chromium holds a page's new WebSockets back for up to so long, once many have failed.
const HELD_BACK_MS = isABrowser ? 5000 : 0;
const PASSING = ["slow_reader", "shutting_down", "full"];
const UNFIT_REFUSALS = ["catching_up", "surveying", "cut_off", "disk", "barred", "read_only"];

// A stalled node takes orders, but gets no blocks that confirm them. That may be so at every node.
export const [UNFIT, STALLED, FIT] = [1, 2, 3];

export class Rejected extends Error {}
/** The node answers, but does not give this client what it came for. */
export class Useless extends Error {}
export class Silence extends Error {}
/** A browser has not opened the connection, and does not say why. */
export class Unexplained extends Error {}

/** @param {string} refusal Whether another node would serve better. Load is no reason, since moving would only add to it. */
export const showsUnfit = (refusal) => UNFIT_REFUSALS.includes(refusal);

/** It follows the node's health and clock by itself until it is taken. Its messages are then read one at a time. */
export class Link {
  /** @type {Message} */
  welcome = null;
  /** @type {Message} */
  health = null;
  /** @type {Deadlines | null} */
  clock = null;
  /** How far the node's wall clock is ahead of its heartbeats. */
  skewNs = 0n;
  /** @type {Error | null} Why it has ended. What came before that can still be read. */
  failure = null;
  /** The last message that was read, as the node wrote it, and when it came. */
  text = "";
  cameAt = 0;
  #socket;
  #watch = watchDial();
  #silenceLimitMs;
  #silentMs = 0;
  #lookedAt = now();
  #isOpen = false;
  #isTaken = false;
  /** @type {Queue<{ text: string, at: number }>} */
  #unread = new Queue();
  #unreadLength = 0;
  #turnEndsAt = 0;
  #wake;

  /** @param {string} url @param {Options} options @param {() => void} onNews It is called until the link is taken. */
  constructor(url, { token, silenceLimitMs = 3000, WebSocket = globalThis.WebSocket }, onNews) {
    this.#silenceLimitMs = silenceLimitMs;
    this.#wake = onNews;
    if (!WebSocket) throw new TypeError("there is no WebSocket; use Node 22, or run Node 20 with --experimental-websocket");
    // A browser can set no other header. It also hides a refused upgrade, so a node tells "evencast" why in a message.
    const protocols = ["evencast", ...(token ? [`bearer.${hex(encoder.encode(token.trim()))}`] : []), ...this.#watch.protocols];
    try {
      this.#socket = new WebSocket(`${url.replace(/\/$/, "")}/v1/stream`, protocols);
    } catch (error) {
      // As when a secure page names a node without TLS.
      this.close(new Rejected(`cannot connect to ${url}: ${error}`));
      return;
    }
    this.#socket.onopen = () => {
      [this.#isOpen, this.#silentMs] = [true, 0];
      this.send('{"type":"steady"}');
    };
    this.#socket.onerror = this.#socket.onclose = (/** @type {any} */ event) => {
      this.close(this.#isOpen ? new Error("the connection was lost") : whyNotOpen(url, this.#watch.dial, event?.error));
    };
    this.#socket.onmessage = ({ data }) => {
      if (this.failure) return;
      if (this.#isTaken) {
        this.#unread.push({ text: data, at: now() });
        this.#unreadLength += data.length;
        if (this.#unreadLength > MOST_UNREAD) this.close(new Error("this program has fallen behind its node"));
      } else {
        this.#silentMs = 0;
        try {
          this.#read(data, now());
        } catch (error) {
          this.close(/** @type {Error} */ (error));
        }
      }
      this.#wake();
    };
  }

  /** Zero until the node has greeted. */
  get fitness() {
    if (!this.health || !this.clock) return 0;
    const { cut_off, refusal, caught_up, confirming } = this.health;
    if ((cut_off || showsUnfit(refusal)) && !(refusal === "read_only" && caught_up)) return UNFIT;
    return confirming ? FIT : STALLED;
  }

  /** Ends a link that has not been taken, if its node has been silent for too long. */
  closeIfSilent() {
    this.#silentMs += Math.min(now() - this.#lookedAt, LONGEST_LOOK_MS);
    this.#lookedAt = now();
    if (this.#silentMs > this.#silenceLimitMs + (this.#isOpen ? 0 : HELD_BACK_MS)) this.close(this.#silence());
  }

  /** @param {number} patience How many times the limit of silence it is to wait from now on. */
  take(patience) {
    this.#isTaken = true;
    this.#silenceLimitMs = Math.min(this.#silenceLimitMs * patience, 2 ** 31 - 1);
    this.#wake = () => {};
  }

  /** @returns {Promise<Message>} */
  async receive() {
    if (!this.#unread.length && !this.failure) {
      await this.#awaitNews(this.#silenceLimitMs);
      // After a blocked event loop, the timer may run before the socket is read.
      if (!this.#unread.length && !this.failure) await this.#awaitNews(LONGEST_TURN_MS);
    } else if (now() > this.#turnEndsAt) {
      await giveWay();
      this.#turnEndsAt = now() + LONGEST_TURN_MS;
    }
    const next = this.#unread.shift();
    if (!next) throw this.failure ?? this.#silence();
    this.#unreadLength -= next.text.length;
    return this.#read(next.text, next.at);
  }

  /** @param {string} text */
  send(text) {
    if (!this.failure) this.#socket?.send(text);
  }

  /** It does not wait for the node, which may be frozen. */
  close(cause = new Error("the connection is closed")) {
    if (this.failure) return;
    this.failure = cause;
    this.#socket?.close();
    /** @type {any} */ (this.#socket)?.terminate?.();
    this.#watch.end();
    this.#wake();
  }

  /** @param {number} limitMs */
  async #awaitNews(limitMs) {
    let timer;
    await new Promise((wake) => (timer = setTimeout((this.#wake = () => wake(null)), limitMs)));
    clearTimeout(timer);
    this.#turnEndsAt = now() + LONGEST_TURN_MS;
  }

  #silence() {
    return new Silence(`the node has said nothing for ${this.#silenceLimitMs} ms`);
  }

  /** @param {string} text @param {number} at */
  #read(text, at) {
    const message = parse(text);
    [this.text, this.cameAt] = [text, at];
    switch (message.type) {
      case "welcome":
        this.welcome = message;
        break;
      case "health":
        this.health = message;
        break;
      case "heartbeat":
        (this.clock ??= new Deadlines(at, BigInt(message.time_ns))).handleHeartbeat(at, BigInt(message.time_ns));
        break;
      case "skew":
        this.skewNs = BigInt(message.skew_ns);
        break;
      case "invalid":
        throw new Rejected(`the node does not take the request: ${message.detail}`);
      case "closed": {
        const Kind = message.reason === "diverged" ? Useless : PASSING.includes(message.reason) ? Error : Rejected;
        throw new Kind(`the node closed the connection: ${message.reason}`);
      }
    }
    return message;
  }
}

/** @param {string} url @param {Dial} dial @param {any} told What the WebSocket itself has said. */
function whyNotOpen(url, { status, error }, told) {
  if (status === 503) return new Error(`${url} has no room for another connection, or none for this token`);
  if (status) return new (status < 500 ? Rejected : Error)(`${url} answers with the HTTP status ${status}, and opens no WebSocket`);
  const cause = error ?? told;
  if (/CERT|UNABLE_TO_VERIFY/.test(cause?.code)) {
    return new Rejected(`the certificate of ${url} is not trusted (${cause.message}); NODE_EXTRA_CA_CERTS names a file of more`);
  }
  if (/^ERR_SSL_(WRONG_VERSION|PACKET_LENGTH)/.test(cause?.code)) return new Rejected(`${url} does not speak TLS, so write it with ws:`);
  if (/^HPE_/.test(cause?.code) || cause?.name === "HTTPParserError") return new Rejected(`${url} does not speak plain HTTP, so try wss:`);
  return cause ? new Error(`cannot connect to ${url}: ${cause.message || cause.code}`, { cause }) : new Unexplained(`cannot connect to ${url}`);
}

/**
 * A page may not read another origin's answer, but it does learn whether one came.
 * @param {string} url
 */
export async function explain(url) {
  const ask = () => fetch(`${url.replace(/^ws/, "http").replace(/\/$/, "")}/health`, { ...PROBE, signal: AbortSignal.timeout(1500) });
  if (await ask().then(() => true, () => false)) {
    return new Error(`${url} runs, but refuses this page: its allowed_origins may lack the page's origin, or the page's cookies are too large`);
  }
  const distrusts = url.startsWith("wss:") ? ", or this browser does not trust its certificate" : "";
  return new Error(`cannot reach ${url}: it is down${distrusts}, or this page's own policy forbids it`);
}

const PROBE = /** @type {const} */ ({ method: "HEAD", mode: "no-cors", credentials: "omit", cache: "no-store" });
