// One visit of a JavaScript client of series.py. It takes its role and terms from its input, and prints all that it sends and gets.

import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import * as evencast from "../../clients/javascript/evencast.js";

const { role, urls, token, seconds, ...terms } = JSON.parse(fs.readFileSync(0, "utf8"));
const plain = (it) => (it instanceof Uint8Array ? Buffer.from(it).toString("hex") : it);
const print = (it) => console.log(JSON.stringify(it, (_, it) => (typeof it === "bigint" ? `${it}` : plain(it))));
const choice = (...some) => some[Math.floor(Math.random() * some.length)];

/** A node may be down, or lack old blocks, which a writer calls a lapse. Anything else is a failure. */
async function giveUp(error) {
  const lacksBlocks = error instanceof evencast.TooOld || error.message.includes("has lapsed");
  if ((error instanceof evencast.Rejected && !lacksBlocks) || error instanceof TypeError) throw error;
  await new Promise((flushed) => process.stdout.write("", flushed));
  process.exit(0);
}

async function printAll(reader) {
  setTimeout(() => reader.close(), seconds * 1000);
  for await (const it of reader) print(it);
}

/** It resumes from a bookmark, and prints the next. */
async function subscriber({ start, prefixes }) {
  const reader = await evencast.Subscriber.connect(urls, { start, prefixes, token }).catch(giveUp);
  await printAll(reader);
  print({ type: "saved", text: reader.save() });
}

async function tape({ since, prefixes }) {
  await evencast.Tape.connect(urls, { since_ns: BigInt(since), prefixes, token }).then(printAll).catch(giveUp);
}

async function writer({ life, standby }) {
  const options = { token, standby, leaseMs: choice(1000, 5000), timeoutMs: 10_000 };
  const writer = await evencast.Writer.open("maker", urls, options).catch(giveUp);
  const [waiting, stopAt] = [[], Date.now() + seconds * 1000];
  for (let call = 0; !writer.ended && Date.now() < stopAt; call++) {
    const text = `${life}/${call} `;
    const tell = (outcome) => print({ type: "told", text, tries: 0, accepted: null, ...outcome });
    print({ type: "sent", text, who: life, call, node: null });
    const order = writer.submit(text, { timeoutMs: choice(1000, 10_000), expiresInMs: choice(undefined, 300) });
    const confirm = (it) => tell({ outcome: "Confirmed", publisher: it.publisher, confirmed: Number(it.sequence) });
    waiting.push(order.then(confirm, (error) => tell({ outcome: error.constructor.name, detail: error.message })));
    await sleep(Math.random() * 200);
  }
  await Promise.all(waiting);
  writer.close();
}

await { subscriber, tape, writer }[role](terms);
