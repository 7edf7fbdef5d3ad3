// The matching of book.py, for book.html. It makes the same trades.

/** @import { Block, TapeOrder } from "../../clients/javascript/evencast.js" */
/** @typedef {{ name: string, owner: string, size: number, price: number, place: number }} Resting */

const ORDER = /^(buy|sell) ([1-9]\d{0,8}) at ([1-9]\d{0,8})$/;
const ENDS_ORDERS = ["removed", "barred", "revoked"];

export class Book {
  // Each side has the best first. That is the lowest price, so a bid's is negative.
  /** @type {Resting[]} */
  bids = [];
  /** @type {Resting[]} */
  asks = [];
  #places = 0;

  /** @param {Block} block */
  apply(block) {
    if (!block.changes) throw new Error("the node does not say who its members are");
    const trades = [];
    for (const { firm, name } of block.lapsed) this.#cancel((it) => it.owner === `${firm}/${name}`);
    const orders = block.orders.filter((it) => !it.void);
    for (const [at, order] of orders.entries()) {
      this.#enter(order);
      // Colluders can influence the sequence of a tie, so all of it enters the book before any of it trades.
      if (orders[at + 1]?.time_ns === order.time_ns) continue;
      this.#places++;
      for (const trade of this.#clear(block.number)) trades.push(trade);
    }
    for (const { member, kind, firm } of block.changes) {
      const isOwn = (/** @type {Resting} */ it) => it.name.startsWith(`${member}:`);
      if (ENDS_ORDERS.includes(kind)) this.#cancel(isOwn);
      if (kind !== "regrouped") continue;
      for (const it of [...this.bids, ...this.asks]) if (isOwn(it) && !it.owner.includes("/")) it.owner = `${firm}`;
    }
    return trades;
  }

  /** @param {TapeOrder} order */
  #enter(order) {
    const owner = order.writer ? `${order.firm}/${order.writer.name}` : `${order.firm}`;
    if (order.text === "cancel all") return this.#cancel((it) => it.owner === owner);
    const parsed = ORDER.exec(order.text ?? "");
    if (!parsed) return;
    const [side, price] = parsed[1] === "buy" ? [this.bids, -Number(parsed[3])] : [this.asks, Number(parsed[3])];
    const resting = { name: `${order.publisher}:${order.sequence}`, owner, size: Number(parsed[2]), price, place: this.#places };
    side.splice(side.findLastIndex((it) => it.price <= price) + 1, 0, resting);
  }

  /** @param {(order: Resting) => boolean} isGone */
  #cancel(isGone) {
    [this.bids, this.asks] = [this.bids, this.asks].map((side) => side.filter((it) => !isGone(it)));
  }

  /** @param {number} block */
  *#clear(block) {
    while (this.bids.length && this.asks.length && this.asks[0].price <= -this.bids[0].price) {
      const [bids, asks] = [bestLevel(this.bids), bestLevel(this.asks)];
      const [makers, takers] = bids[0].place < asks[0].place ? [bids, asks] : [asks, bids];
      const isATie = bids[0].place === asks[0].place;
      const price = isATie ? Math.floor((asks[0].price - bids[0].price) / 2) : Math.abs(makers[0].price);
      const whole = Math.min(sum(bids), sum(asks));
      const made = share(whole, makers);
      for (const taker of share(whole, takers)) {
        while (taker.size) {
          const size = Math.min(made[0].size, taker.size);
          yield { block, maker: made[0].name, taker: taker.name, price, size };
          taker.size -= size;
          if (!(made[0].size -= size)) made.shift();
        }
      }
      this.#cancel((it) => !it.size);
    }
  }
}

/** @param {Resting[]} side */
function bestLevel(side) {
  const end = side.findIndex((it) => it.price !== side[0].price || it.place !== side[0].place);
  return side.slice(0, end < 0 ? undefined : end).sort((a, b) => (a.name < b.name ? -1 : 1));
}

/** @param {Resting[]} level */
const sum = (level) => level.reduce((total, it) => total + it.size, 0);

/** @param {number} size @param {Resting[]} level */
function share(size, level) {
  const total = BigInt(sum(level));
  const fills = [];
  let [asked, given] = [0, 0];
  for (const order of level) {
    asked += order.size;
    const fill = Number((BigInt(size) * BigInt(asked)) / total) - given;
    if (fill) fills.push({ name: order.name, size: fill });
    [order.size, given] = [order.size - fill, given + fill];
  }
  return fills;
}
