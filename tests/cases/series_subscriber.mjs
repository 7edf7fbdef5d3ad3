// One visit of a subscriber of series.py. It resumes from the bookmark on its input, and prints each event and the next bookmark.

import fs from "node:fs";
import { Rejected, Subscriber } from "../../clients/javascript/evencast.js";

const { urls, prefixes, start, seconds } = JSON.parse(fs.readFileSync(0, "utf8"));
const print = (it) => console.log(JSON.stringify(it, (_, it) => (typeof it === "bigint" ? `${it}` : it)));

const subscriber = await Subscriber.connect(urls, { start, prefixes }).catch((error) => {
  if (error instanceof Rejected || error instanceof TypeError) throw error;
  process.exit(0);
});
setTimeout(() => subscriber.close(), seconds * 1000);
for await (const it of subscriber) print({ ...it, bytes: it.bytes && Buffer.from(it.bytes).toString("hex") });
print({ type: "saved", text: subscriber.save() });
