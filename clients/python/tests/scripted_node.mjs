// Runs the JavaScript library against a WebSocket and a clock that a test scripts. It prints nothing unless it fails.

import assert from "node:assert/strict";
import { LostOrders, OutcomeUnknown, Rejected, Subscriber, Writer } from "../../javascript/evencast.js";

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

  async a_writer_sends_again_only_from_the_refused_turn() {
    const [node, submit] = await opened();
    [1, 2, 3].forEach(() => submit());
    const [first, second, third] = node.taken();
    await node.say({ type: "refused", id: second.id, reason: "over_rate" }, { type: "refused", id: third.id, reason: "out_of_turn" });
    await node.say({ type: "accepted", id: first.id });
    await node.pass(100);
    assert.deepEqual(node.taken().map((it) => it.id), [second.id, third.id]);
  },

  async a_refused_renewal_makes_it_repeat_no_order_and_skip_no_renewal() {
    const [node, submit] = await opened();
    await node.say(...node.taken().map(({ id }) => ({ type: "accepted", id })));
    submit();
    await node.pass(1000);
    await node.pass(1000);
    const [order, renewal] = node.taken();
    // The second renewal is answered first.
    await node.say({ type: "accepted", id: order.id }, ...["out_of_turn", "over_rate"].map((reason) => ({ type: "refused", id: renewal.id, reason })));
    await node.pass(100);
    assert.equal(node.taken()[0].writer.turn, renewal.writer.turn);
  },

  async a_writer_renews_its_lease_however_many_turns_are_open() {
    const [node, submit] = await opened();
    for (let count = 0; count < 5000; count++) submit();
    assert.equal(node.taken().length, 4096);
    await node.pass(1000);
    assert.deepEqual(node.taken().map((it) => [it.writer.turn, it.base64]), [[4097, ""]]);
  },

  async a_far_writer_gets_past_its_stale_orders() {
    // The node refuses an order that has under 300 ms left. A new one comes every 10 ms, and lives for a second.
    const [node, submit] = await opened();
    for (let count = 0; count < 100; count++) {
      submit({ timeoutMs: 1000 });
      nowMs += 10;
    }
    for (let tries = 0; tries < 8; tries++) {
      const sent = node.taken();
      const late = sent.findIndex((it) => it.deadline_ns < (nowMs + 300) * 1e6);
      if (late < 0) return assert.ok(sent.some((it) => it.base64));
      const answer = ({ id }, at) => (at < late ? { type: "accepted", id } : { type: "refused", id, reason: at > late ? "out_of_turn" : "expired" });
      await node.say(...sent.map(answer));
    }
    assert.fail("no order gets through");
  },

  async orders_hides_no_loss_and_gives_no_expired_order_unless_asked() {
    const order = (text, more) => ({ type: "order", text, arrival: "late", instant_ns: 0, ...more });
    const stretch = (type) => ({ type, publisher: 7, from: 0, to: 1 });
    for (const [asked, expected] of [
      [{}, ["gap", "first", "abandoned", "last"]],
      [{ withExpired: true, ignoreLosses: true }, ["stale", "first", "last"]],
    ]) {
      const connecting = Subscriber.connect("ws://127.0.0.1:1", options);
      await settled();
      await Node.last.greet();
      await Node.last.say({ type: "bookmark", text: "{}" }, stretch("gap"), order("stale", { expired: true }));
      await Node.last.say(order("first"), stretch("superseded"), stretch("abandoned"), order("last"));
      const [subscriber, told] = [await connecting, []];
      while (told.at(-1) !== "last") {
        try {
          for await (const { text } of subscriber.orders(asked)) if (told.push(text) && text === "last") break;
        } catch (error) {
          assert.ok(error instanceof LostOrders);
          told.push(error.event.type);
        }
      }
      assert.deepEqual(told, expected);
    }
  },

  async a_stall_of_the_program_does_not_pass_for_the_silence_of_a_node_that_it_dials() {
    const connecting = Subscriber.connect("ws://127.0.0.1:1", { WebSocket: Node });
    await settled();
    nowMs += 5000;
    await new Promise((wake) => setTimeout(wake, 50));
    await Node.last.greet();
    await Node.last.say({ type: "bookmark", text: "{}" });
    await connecting;
  },

  async a_link_that_has_slowed_stays_late() {
    const connecting = Subscriber.connect("ws://127.0.0.1:1", options);
    await settled();
    const node = Node.last;
    await node.greet();
    await node.say({ type: "time", time_ns: 0 }, { type: "bookmark", text: "{}" });
    const next = (await connecting).orders().next();
    await settled();
    // For ten minutes, all that the node writes takes 50 ms.
    for (let beats = 0; beats < 1200; beats++) {
      node.taken();
      nowMs += 450;
      await node.say({ type: "heartbeat", time_ns: (nowMs - 50) * 1e6 });
      nowMs += 50;
      if (node.requests.some((it) => it.type === "ask_time")) await node.say({ type: "time", time_ns: (nowMs - 50) * 1e6 });
    }
    await node.say({ type: "order", text: "buy", arrival: "on_time", instant_ns: (nowMs - 50) * 1e6 });
    assert.equal((await next).value.arrival, "late");
  },

  async a_first_answer_that_has_waited_does_not_hide_the_way() {
    const connecting = Subscriber.connect("ws://127.0.0.1:1", options);
    await settled();
    await Node.last.greet();
    // The way takes 50 ms, and the answer has waited for 150 more.
    nowMs = 250;
    await Node.last.say({ type: "time", time_ns: 50e6 }, { type: "bookmark", text: "{}" });
    nowMs = 300;
    await Node.last.say({ type: "order", text: "buy", arrival: "on_time", instant_ns: 250e6 });
    assert.equal((await (await connecting).orders().next()).value.arrival, "late");
  },

  async a_far_subscriber_is_not_told_on_time() {
    for (const [wayMs, arrival] of [[1, "on_time"], [50, "late"]]) {
      const connecting = Subscriber.connect("ws://127.0.0.1:1", options);
      await settled();
      const node = Node.last;
      await node.greet();
      nowMs += 2 * wayMs;
      const answers = node.requests.filter((it) => it.type === "ask_time").map(() => ({ type: "time", time_ns: nowMs * 1e6 }));
      await node.say(...answers, { type: "bookmark", text: "{}" });
      await node.say({ type: "order", text: "buy", arrival: "on_time", instant_ns: nowMs * 1e6 });
      assert.equal((await (await connecting).orders().next()).value.arrival, arrival);
    }
  },
};

await cases[process.argv[2]]();
process.exit();
