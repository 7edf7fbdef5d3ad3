// It keeps to one connection, on which the node itself sees to repeats. So it has none of the rules of a cursor.

import { Link, checked, exact, order } from "./link.js";

// No epoch of a publisher has more orders that are not on the tape.
const MOST_UNCONFIRMED = 262_144n;
const EVENTS = ["order", "gap", "restart", "abandoned", "fork", "key_replaced", "silent", "health"];

export class Subscriber {
  #link;
  #isClosed = false;
  #isReading = false;
  // By publisher, the number to which it last jumped.
  #jumps = new Map();

  static async connect(url, options = {}) {
    const subscriber = new Subscriber();
    if (checked(url).length > 1) throw new TypeError("a subscriber keeps to one node");
    subscriber.#link = new Link(url, ['{"type":"subscribe"}'], options);
    try {
      while ((await subscriber.#link.receive()).type !== "subscribed");
    } catch (error) {
      subscriber.close();
      throw error;
    }
    return subscriber;
  }

  close() {
    this.#isClosed = true;
    this.#link.close();
  }

  async *[Symbol.asyncIterator]() {
    if (this.#isReading) throw new TypeError("another loop is reading this subscription");
    this.#isReading = true;
    try {
      while (!this.#isClosed) {
        const event = await this.#link.receive();
        if (!EVENTS.includes(event.type)) continue;
        yield event.type === "order" ? order(event) : exact(event, "from", "to", "next");
        this.#follow(event);
      }
    } catch (error) {
      if (this.#isClosed) return;
      this.close();
      throw error;
    } finally {
      this.#isReading = false;
    }
  }

  #follow({ type, publisher, next, from, to }) {
    if (type === "restart") this.#jumps.set(publisher, next);
    if (type === "abandoned" && (from < (this.#jumps.get(publisher) ?? 0n) || to - from > MOST_UNCONFIRMED)) {
      throw new Error(`publisher ${publisher} has gone back to orders that this subscription passed over`);
    }
  }
}
