// What the library needs of Node or of a browser, beyond the standard WebSocket and timers.

/** @typedef {{ socket?: any, error?: any, status?: number }} Dial What Node's own WebSocket hides of a connection. */

const host = /** @type {any} */ (globalThis);
const TICKER = "onmessage = ({ data }) => setInterval(() => postMessage(0), data);";

export const isABrowser = "document" in host || "WorkerGlobalScope" in host;
export const now = () => performance.now();

/** Lets timers and sockets run. A hidden tab delays a timer by a second, but not a message. */
export function giveWay() {
  return new Promise((wake) => {
    if (host.setImmediate) return host.setImmediate(wake);
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => wake(port1.close());
    port2.postMessage(0);
  });
}

/**
 * Calls `tick` at least every `ms`, also in a hidden tab, which slows all timers but a worker's. Returns what stops it.
 * @param {number} ms @param {() => void} tick
 */
export function every(ms, tick) {
  const timer = setInterval(tick, ms);
  // A page's policy may forbid a blob, and a library from another origin may use nothing else.
  const starts = [
    () => new host.Worker(new URL("./ticker.js", import.meta.url)),
    () => new host.Worker(URL.createObjectURL(new Blob([TICKER], { type: "text/javascript" }))),
  ];
  /** @type {any} */
  let worker;
  const startNext = () => {
    try {
      worker = starts.shift()?.();
    } catch {
      return startNext();
    }
    if (worker) Object.assign(worker, { onmessage: tick, onerror: startNext }).postMessage(ms);
  };
  if (host.document) startNext();
  return () => {
    starts.length = 0;
    clearInterval(timer);
    worker?.terminate();
  };
}

/** @type {Map<string, Dial>} By the protocol that each offers as its mark. */
const dials = new Map();
const channels = host.process?.getBuiltinModule?.("node:diagnostics_channel");
// Two copies of this library in one program must not take each other's marks.
const MARK = `link.${Math.random().toString(36).slice(2)}.`;
const MARKED = new RegExp(`${MARK}\\d+`);
let marks = 0;

for (const name of ["client:sendHeaders", "request:headers", "request:error"]) {
  channels?.subscribe(`undici:${name}`, (/** @type {any} */ { request, socket, response, error }) => {
    const dial = request.upgrade && dials.get(MARKED.exec(String(request.headers))?.[0] ?? "");
    if (!dial) return;
    // A connection of HTTP/2 is shared.
    if (socket?.alpnProtocol !== "h2") dial.socket ??= socket;
    dial.status ??= response?.statusCode;
    dial.error ??= error;
  });
}

/**
 * Node's WebSocket cannot be aborted, and does not say why it failed. Its diagnostics give the socket and the cause.
 * @returns {{ protocols: string[], dial: Dial, end: () => void }} The WebSocket must offer the `protocols`.
 */
export function watchDial() {
  const [mark, dial] = [`${MARK}${marks++}`, /** @type {Dial} */ ({})];
  if (channels) dials.set(mark, dial);
  const end = () => {
    dials.delete(mark);
    dial.socket?.destroy();
  };
  return { protocols: channels ? [mark] : [], dial, end };
}
