// Runs the JavaScript library against a WebSocket and a clock that a test scripts. It prints nothing unless it fails.

import assert from "node:assert/strict";
import { OutcomeUnknown, Rejected, Writer } from "../../javascript/evencast.js";

let nowMs = 0;
Date.now = performance.now = () => nowMs;
const settled = () => new Promise((wake) => setImmediate(wake));

class Node {
  static last;
  requests = [];
  #block = 5;

  constructor() {
    Node.last = this;
    queueMicrotask(() => this.onopen());
  }

  send(text) {
    this.requests.push(JSON.parse(text));
  }

  close() {}

  async say(...messages) {
    for (const it of messages) this.onmessage({ data: JSON.stringify(it) });
    await settled();
  }

  greet() {
    const health = { type: "health", caught_up: true, confirming: true, cut_off: false };
    return this.say({ type: "welcome", node: 1 }, health, { type: "heartbeat", time_ns: nowMs * 1e6 });
  }

  pass(ms) {
    nowMs += ms;
    return this.say({ type: "heartbeat", time_ns: nowMs * 1e6 });
  }

  tape(...orders) {
    const number = this.#block++;
    return this.say({ type: "block", number, parent: `${number - 1}`, hash: `${number}`, orders });
  }

  /** The orders that it has been sent since the last call, each with its terms. */
  taken() {
    const all = this.requests.splice(0);
    return all.flatMap((it, at) => (it.type === "publish" ? [{ ...all[at - 1], ...it }] : []));
  }
}

const options = { WebSocket: Node, silenceLimitMs: 60_000, leaseMs: 5000 };

async function begun() {
  const opening = Writer.open("maker", "ws://127.0.0.1:1", options);
  const outcome = opening.catch((error) => error);
  await settled();
  await Node.last.greet();
  await Node.last.say({ type: "firm", firm: 1, auction_ms: 0 }, { type: "taping", next: 5 });
  return [Node.last, outcome];
}

async function opened() {
  const [node, opening] = await begun();
  await node.tape();
  await node.tape(...node.taken());
  const writer = await opening;
  const submit = (terms) => void writer.submit("buy", terms).catch(() => {});
  return [node, submit];
}

const cases = {
  async an_opening_that_has_been_sent_ends_as_unknown_whatever_stops_it() {
    for (const isSent of [false, true]) {
      const [node, opening] = await begun();
      if (isSent) await node.tape();
      assert.equal(node.taken().length, Number(isSent));
      await node.say({ type: "too_old", first: 9 });
      assert.ok((await opening) instanceof (isSent ? OutcomeUnknown : Rejected));
    }
  },
};

await cases[process.argv[1]]();
process.exit();
