/**
 * First in, first out. An array's own `shift` moves all of a large one.
 * @template Item
 */
export class Queue {
  /** @type {Item[]} */
  #newer = [];
  /** @type {Item[]} The oldest is last. */
  #older = [];

  get length() {
    return this.#newer.length + this.#older.length;
  }

  /** @param {Item} item */
  push(item) {
    this.#newer.push(item);
  }

  shift() {
    if (!this.#older.length) [this.#older, this.#newer] = [this.#newer.reverse(), this.#older];
    return this.#older.pop();
  }

  /** @param {(item: Item) => boolean} test */
  keep(test) {
    [this.#older, this.#newer] = [this.#older.filter(test), this.#newer.filter(test)];
  }

  drain() {
    return [...this.#older.splice(0).reverse(), ...this.#newer.splice(0)];
  }
}
