// Which of its nodes a client uses. journal/choosing-an-endpoint.md gives the reasons for these rules.

/** @import { Options } from "./evencast.js" */
import { FIT, Link, Rejected, STALLED, Silence, UNFIT, Unexplained, Useless, explain } from "./link.js";
import { now } from "./runtime.js";

// How long one node is dialled alone. After that the next is dialled too.
const HEAD_START_MS = 400;
// Five round trips across the world. A node that is silent for longer holds up no other.
export const ANSWER_TIME_MS = 1500;
const [FIRST_PAUSE_MS, LONGEST_PAUSE_MS, LONGEST_SPARE_PAUSE_MS] = [10, 250, 4000];
// Before a node is asked again that will most likely say the same.
const REST_MS = 1000;
const POLL_MS = 25;
const TAPE_ONLY = "the node closed the connection: tape_only";

class Slot {
  /** @type {Link | null} It is being dialled, or has greeted and waits to be taken. */
  link = null;
  dialledAt = 0;
  // Its last attempt in this search was of no use.
  hasFailed = false;
  failedAt = -Infinity;
  pauseMs = 0;
  mustRest = false;
  /** @type {Error | null} It stands until the node is used again, or any serves. */
  lastWord = null;
  // Zero, or its place among the nodes that were left as useless since one served.
  letDown = 0;
  // Only a whole message ends a silence, and a large one may take long. So each silence that ends a connection which has
  // brought nothing doubles the next one's limit.
  patience = 1;

  /** @param {string} url */
  constructor(url) {
    this.url = url;
  }
}

export class Nodes {
  #slots;
  #options;
  #takesArchives;
  /** The one in use, or last used. */
  #current;
  /** @type {Link | null} */
  #link = null;
  #hasServed = false;
  /** @type {string | null} Null until the client's first connection is made. Until then no failure is retried. */
  #venue = null;
  #isClosed = false;
  #wake = () => {};

  /** @param {string | string[]} urls @param {Options} options */
  constructor(urls, options, { takesArchives = false } = {}) {
    const list = [urls].flat();
    if (!list.length || !list.every((it) => /^wss?:\/\/./.test(it) && URL.canParse?.(it) !== false)) {
      throw new TypeError("a node's URL is like ws://127.0.0.1:7411, or wss://node.example:7443");
    }
    this.#slots = list.map((it) => new Slot(it));
    this.#current = this.#slots[list.length - 1];
    this.#options = { ...options };
    this.#takesArchives = takesArchives;
  }

  get hasOthers() {
    return this.#slots.length > 1;
  }

  /**
   * The first connection on which `begin` succeeds. From then on only its venue will do.
   * @param {(link: Link) => Promise<unknown>} [begin]
   */
  async connect(begin) {
    try {
      for (;;) {
        const link = await this.find();
        try {
          await begin?.(link);
        } catch (error) {
          this.leave(error);
          continue;
        }
        this.#venue = link.welcome.venue ?? "";
        this.#forgive();
        return link;
      }
    } catch (error) {
      this.close();
      throw error instanceof Unexplained ? await explain(this.#slots.find((it) => it.lastWord === error)?.url ?? "") : error;
    }
  }

  /** The best node. It throws once every one has had its last word, or this is closed. */
  async find() {
    while (!this.#isClosed) {
      const slot = this.#search(this.#inTurn(), UNFIT, LONGEST_PAUSE_MS);
      if (slot) return this.#take(slot);
      this.#throwIfAllHaveSpoken();
      let timer;
      await new Promise((wake) => (timer = setTimeout((this.#wake = () => wake(null)), POLL_MS)));
      clearTimeout(timer);
    }
    throw new Error("the client is closed");
  }

  /** For a caller whose own timer is more punctual. */
  wake() {
    this.#wake();
  }

  /**
   * A step of a search beside the connection in use. True once `find` would at once give a node that is so fit.
   * @param {number} least
   */
  hasBetter(least) {
    if (least > FIT) this.#stopSearching();
    return least <= FIT && Boolean(this.#search(this.#inTurn(this.#current), least, LONGEST_PAUSE_MS));
  }

  /** The same, for a client that has no time to dial once it must move. */
  keepSpare() {
    const spare = this.#search(this.#inTurn(this.#current), STALLED, LONGEST_SPARE_PAUSE_MS);
    if (spare?.link?.fitness === FIT) this.#stopSearching(spare);
    return Boolean(spare);
  }

  /** The client has got something that it wanted, so what the nodes said before is out of date. */
  handleService() {
    this.#forgive();
    [this.#hasServed, this.#current.pauseMs] = [true, 0];
  }

  /**
   * Ends the connection in use. It throws only once every node has had its last word.
   * @param {any} error
   */
  leave(error) {
    const slot = this.#current;
    this.#link?.close();
    if (error instanceof TypeError) throw error;
    if (error instanceof Rejected || error instanceof Useless) slot.letDown = 1 + Math.max(...this.#slots.map((it) => it.letDown));
    if (error instanceof Silence) slot.patience = this.#hasServed ? 1 : 2 * slot.patience;
    // A slow link is no reason to give up a first connection. A node that has frozen will not greet again.
    this.#handleFailure(slot, error, error instanceof Silence);
    this.#throwIfAllHaveSpoken();
  }

  close() {
    this.#isClosed = true;
    this.#link?.close();
    this.#stopSearching();
    this.#wake();
  }

  /** @param {Slot} [except] */
  #inTurn(except) {
    const after = this.#slots.indexOf(this.#current) + 1;
    const slots = [...this.#slots.slice(after), ...this.#slots.slice(0, after)];
    return slots.filter((it) => it !== except).sort((a, b) => a.letDown - b.letDown);
  }

  /**
   * Gives the best that has greeted, unless another may yet turn out to be better. Otherwise it dials those that are due.
   * @param {Slot[]} slots @param {number} least @param {number} longestPauseMs
   */
  #search(slots, least, longestPauseMs) {
    if (this.#isClosed) return null;
    slots.forEach((it) => this.#judge(it, least));
    /** @param {Slot} slot @param {Slot} other */
    const lead = (slot, other) => other.letDown - slot.letDown || (slot.link?.fitness || FIT) - (other.link?.fitness || FIT);
    /** @param {Slot} slot @param {number} ms */
    const isAwaited = (slot, ms) => !slot.hasFailed && !slot.link?.fitness && (!slot.link || now() < slot.dialledAt + ms);
    const [best] = slots.filter((it) => it.link?.fitness).sort((a, b) => lead(b, a));
    if (best?.link?.fitness === FIT && !slots.some((it) => isAwaited(it, ANSWER_TIME_MS) && lead(it, best) > 0)) return best;
    for (const slot of slots) {
      const dueAt = slot.failedAt + Math.max(Math.min(slot.pauseMs, longestPauseMs), slot.mustRest ? REST_MS : 0);
      if (!slot.link && now() >= dueAt && !(this.#venue === null && slot.lastWord)) {
        [slot.link, slot.dialledAt] = [new Link(slot.url, this.#options, () => this.#wake()), now()];
      }
      if (slot.link && isAwaited(slot, HEAD_START_MS)) break;
    }
    return best && !slots.some((it) => isAwaited(it, ANSWER_TIME_MS) && lead(it, best) > 0) ? best : null;
  }

  /** @param {Slot} slot @param {number} least */
  #judge(slot, least) {
    const { link } = slot;
    if (!link) return;
    link.closeIfSilent();
    if (link.fitness) {
      if (this.#venue !== null && this.#venue !== (link.welcome.venue ?? "")) {
        link.close(new Rejected("a node of another venue now answers at this address"));
      }
      if (link.health.refusal === "read_only" && !this.#takesArchives) link.close(new Rejected(TAPE_ONLY));
      if (link.fitness < least) link.close(new Useless("the node is no better than the one in use"));
    }
    if (!link.failure) return;
    this.#handleFailure(slot, link.failure);
    slot.mustRest ||= link.failure instanceof Useless;
  }

  /** @param {Slot} slot @param {Error} error */
  #handleFailure(slot, error, mayPass = false) {
    [slot.link, slot.hasFailed, slot.failedAt, slot.mustRest] = [null, true, now(), error instanceof Rejected];
    slot.pauseMs = Math.min(Math.max(2 * slot.pauseMs, FIRST_PAUSE_MS), LONGEST_SPARE_PAUSE_MS);
    if (error instanceof Rejected || (this.#venue === null && !mayPass)) slot.lastWord = error;
  }

  /** @param {Slot} slot */
  #take(slot) {
    const link = /** @type {Link} */ (slot.link);
    link.take(slot.patience);
    [this.#current, this.#link, this.#hasServed, slot.link, slot.lastWord] = [slot, link, false, null, null];
    this.#stopSearching();
    return link;
  }

  /** @param {Slot} [except] */
  #stopSearching(except) {
    for (const slot of this.#slots.filter((it) => it !== except)) {
      slot.link?.close();
      [slot.link, slot.hasFailed] = [null, slot.hasFailed && Boolean(except)];
    }
  }

  #forgive() {
    for (const slot of this.#slots) {
      slot.lastWord = null;
      slot.letDown = 0;
    }
  }

  #throwIfAllHaveSpoken() {
    const errors = this.#slots.flatMap((it) => it.lastWord ?? []);
    if (errors.length < this.#slots.length) return;
    this.#stopSearching();
    // The next loop over the client asks them all again.
    if (this.#venue !== null) this.#forgive();
    throw mostTelling(errors);
  }
}

/**
 * Of one error from each node, the one that speaks for all. It is final only if all are.
 * @param {(Error & { first?: number })[]} errors
 */
function mostTelling(errors) {
  /** @param {Error} it */
  const rank = (it) => Number(it instanceof Rejected) + Number(it.message === TAPE_ONLY);
  return errors.sort((a, b) => rank(a) - rank(b) || (a.first ?? 0) - (b.first ?? 0))[0];
}
