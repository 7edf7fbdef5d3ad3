// The matching of book.py, for book.html. It makes the same trades.

/** @import { Block } from "../../clients/javascript/evencast.js" */
/** @typedef {{ name: string, owner: string, size: number, price: number }} Resting */

const ORDER = /^(buy|sell) ([1-9]\d{0,8}) at ([1-9]\d{0,8})$/;
const ENDS_ORDERS = ["removed", "barred", "revoked"];

export class Book {
  // Each side has the best first. That is the lowest price, so a bid's is negative.
  /** @type {Resting[]} */
  bids = [];
  /** @type {Resting[]} */
  asks = [];

  /** @param {Block} block */
  apply(block) {
    if (!block.changes) throw new Error("the node does not say who its members are");
    const trades = [];
    for (const { firm, name } of block.lapsed) this.#cancel((it) => it.owner === `${firm}/${name}`);
    for (const order of block.orders.filter((it) => !it.void)) {
      const owner = order.writer ? `${order.firm}/${order.writer.name}` : `${order.firm}`;
      const parsed = ORDER.exec(order.text ?? "");
      if (order.text === "cancel all") {
        this.#cancel((it) => it.owner === owner);
      } else if (parsed) {
        const taker = { name: `${order.publisher}:${order.sequence}`, owner, size: Number(parsed[2]) };
        trades.push(...this.#match(block.number, taker, parsed[1] === "buy", Number(parsed[3])));
      }
    }
    for (const { member, kind } of block.changes) {
      if (ENDS_ORDERS.includes(kind)) this.#cancel((it) => it.name.startsWith(`${member}:`));
    }
    return trades;
  }

  /** @param {(order: Resting) => boolean} isGone */
  #cancel(isGone) {
    [this.bids, this.asks] = [this.bids, this.asks].map((side) => side.filter((it) => !isGone(it)));
  }

  /** @param {number} block @param {Omit<Resting, "price">} taker @param {boolean} isBuy @param {number} price */
  *#match(block, taker, isBuy, price) {
    const [own, facing, limit] = isBuy ? [this.bids, this.asks, price] : [this.asks, this.bids, -price];
    while (taker.size && facing.length && facing[0].price <= limit) {
      const size = Math.min(taker.size, facing[0].size);
      yield { block, maker: facing[0].name, taker: taker.name, price: Math.abs(facing[0].price), size };
      taker.size -= size;
      if (!(facing[0].size -= size)) facing.shift();
    }
    if (taker.size) own.splice(own.findLastIndex((it) => it.price <= -limit) + 1, 0, { ...taker, price: -limit });
  }
}
