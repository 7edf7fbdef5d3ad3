// Takes one step with the JavaScript library, as `every_client.py` describes. Node runs it, or a page imports it.

import { Subscriber, Tape, Writer } from "../../javascript/evencast.js";

const OUTCOMES = { Expired: "expired", Fenced: "fenced", NotSent: "not_sent", OutcomeUnknown: "unknown" };
const fs = globalThis.process && (await import("node:fs"));

const outcome = (order) => order.then((it) => ({ type: "confirmed", ...it }), (it) => ({ type: OUTCOMES[it.constructor.name] }));
const open = ({ urls, token }, { name, lease_s, standby, timeout_s }) =>
  Writer.open(name, urls, { token, standby, leaseMs: lease_s * 1000, timeoutMs: (timeout_s ?? Infinity) * 1000 });

const STEPS = {
  async write(access, { writer: name, timeout_s, expires_in_s }, lines, tell) {
    const writer = await open(access, name);
    let told = Promise.resolve();
    for await (const text of lines) {
      const order = outcome(writer.submit(text, { timeoutMs: timeout_s * 1000, expiresInMs: (expires_in_s ?? Infinity) * 1000 }));
      told = told.then(() => order).then(tell);
    }
    await told;
    writer.close();
  },

  async subscribe(access, { start, prefixes, cursor, until_live, resume_every, beside, only_orders }, lines, tell) {
    const connect = (start) => Subscriber.connect(access.urls, { start, prefixes, token: access.token });
    let subscriber = await connect(cursor && fs.existsSync(cursor) ? fs.readFileSync(cursor, "utf8") : start);
    const writer = beside && (await open(access, beside));
    lines.next().then(() => subscriber.close());
    for (let count = 0, resumes = true; resumes; subscriber = resumes ? await connect(subscriber.save()) : subscriber) {
      resumes = false;
      for await (const event of only_orders ? subscriber.orders() : subscriber) {
        tell(event);
        if (event.type === "live" && until_live) subscriber.close();
        if (event.type === "live" && writer) tell(await outcome(writer.submit("after")));
        if (writer && count % 50 === 0) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
        if ((resumes = ++count % resume_every === 0)) subscriber.close();
      }
    }
    writer?.close();
    if (cursor) fs.writeFileSync(cursor, subscriber.save());
  },

  async tape({ urls, token }, { start, since_ns, prefixes }, lines, tell) {
    const tape = await Tape.connect(urls, { start: start ?? undefined, since_ns: since_ns ?? undefined, prefixes, token });
    lines.next().then(() => tape.close());
    for await (const block of tape) tell({ type: "block", ...block });
  },
};

export function take(access, step, lines, print) {
  const [[name, terms]] = Object.entries(JSON.parse(step.replace(/\d{16,}/g, '"$&"'), (key, it) => (key === "since_ns" && it ? BigInt(it) : it)));
  const plain = (key, it) => (key === "bytes" ? undefined : typeof it === "bigint" ? `#${it}#` : it);
  return STEPS[name](access, terms, lines, (it) => print(JSON.stringify(it, plain).replace(/"#(\d+)#"/g, "$1")));
}

if (fs) {
  const [urls, step, token] = process.argv.slice(2);
  const input = (await import("node:readline")).createInterface({ input: process.stdin });
  const access = { urls: urls.split(","), token: token && fs.readFileSync(token, "utf8") };
  await take(access, step, input[Symbol.asyncIterator](), console.log).catch((error) => {
    console.error(`${error.constructor.name}: ${error.message}`);
    process.exit(1);
  });
  // The program must now end by itself.
  process.stdin.destroy();
}
