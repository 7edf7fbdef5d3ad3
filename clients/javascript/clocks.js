// The node's clock, as a connection shows it. A heartbeat that seems old may have waited, or a clock may have moved.
// Only a question tells which, since its answer cannot have been written before it was asked.

import { now } from "./runtime.js";

// The node's clock is taken to count at least so many nanoseconds in one of this host's milliseconds.
const NODE_NS_PER_MS = 999_000;
// A smaller doubt is not worth a question.
const MOMENT_NS = 1_000_000n;
const LATE_NS = 5_000_000n;

/** @param {bigint} a @param {bigint} b */
const max = (a, b) => (a > b ? a : b);
/** @param {bigint} a @param {bigint} b */
const min = (a, b) => (a < b ? a : b);
/** @param {number} ms */
const toNs = (ms) => BigInt(Math.round(ms * 1e6));

/** Puts a moment of `now` into the node's time. It errs early, since a heartbeat is read only after it was written. */
export class Deadlines {
  // The last heartbeat said less than those before it.
  #isInDoubt = false;
  // An answer has shown that the node's clock was slowed, and every heartbeat since has raised the doubt again.
  #isSlowed = false;
  /** @type {number | null} When the open question left. */
  #askedAt = null;
  // The node's clock had reached this time at that moment.
  #reachedNs;
  #heardAt;
  #lastBeatNs;

  /** @param {number} at @param {bigint} timeNs */
  constructor(at, timeNs) {
    this.#heardAt = at;
    this.#reachedNs = this.#lastBeatNs = timeNs;
  }

  /** @param {number} at @param {bigint} timeNs */
  handleHeartbeat(at, timeNs) {
    const reckonedNs = this.#lastBeatNs <= timeNs ? this.#reckon(at) : timeNs;
    [this.#heardAt, this.#reachedNs, this.#lastBeatNs] = [at, max(reckonedNs, timeNs), timeNs];
    this.#isInDoubt = reckonedNs - timeNs > MOMENT_NS;
    this.#isSlowed &&= this.#isInDoubt;
  }

  /** True if the node is to be asked the time now. */
  ask() {
    const asks = this.#isInDoubt && this.#askedAt === null;
    if (asks) [this.#isInDoubt, this.#askedAt] = [false, now()];
    return asks;
  }

  /** @param {number} at @param {bigint} timeNs */
  handleTime(at, timeNs) {
    if (this.#askedAt === null) return;
    const reckonedNs = this.#reckon(at);
    this.#isSlowed ||= reckonedNs > timeNs + toNs(at - this.#askedAt);
    [this.#heardAt, this.#askedAt] = [at, null];
    this.#reachedNs = this.#isSlowed ? timeNs : max(reckonedNs, timeNs);
  }

  /**
   * Nothing for a moment that never comes.
   * @param {number} moment
   */
  atNode(moment, skewNs = 0n) {
    return Math.abs(moment - this.#heardAt) * NODE_NS_PER_MS < Number.MAX_SAFE_INTEGER ? this.#reckon(moment) + skewNs : undefined;
  }

  /** @param {number} moment */
  #reckon(moment) {
    return this.#reachedNs + BigInt(Math.floor((moment - this.#heardAt) * NODE_NS_PER_MS));
  }
}

/** Tells that an order has gone stale on its way from the node, or while this program was busy or its host asleep. */
export class Lateness {
  /** @type {bigint | null} How far this host's clock is ahead of a heartbeat that has not waited. */
  #leadNs = null;
  // The lead when the round trip was last timed afresh.
  #timedLeadNs = 0n;
  #roundTripNs = 0n;
  #mustTimeAgain = true;
  /** @type {bigint | null} When the open question left. */
  #askedNs = null;
  // The most that the wall clock has been ahead of `now`, which stops while the host is suspended.
  #aheadMs = Date.now() - now();

  #ownNs(at = now()) {
    // The wall clock counts whole milliseconds.
    const aheadMs = Date.now() - now();
    if (aheadMs > this.#aheadMs + 2) this.#aheadMs = aheadMs;
    return BigInt(Math.round(this.#aheadMs)) * 1_000_000n + toNs(at);
  }

  /** False if a question is still open. */
  ask() {
    const asks = this.#askedNs === null;
    this.#askedNs ??= this.#ownNs();
    return asks;
  }

  /**
   * True if the node should be asked the time.
   * @param {number} at @param {bigint} timeNs
   */
  handleHeartbeat(at, timeNs) {
    const seenNs = this.#ownNs(at) - timeNs;
    this.#leadNs = min(this.#leadNs ?? seenNs, seenNs);
    this.#mustTimeAgain ||= this.#timedLeadNs - this.#leadNs > MOMENT_NS;
    return this.#mustTimeAgain || seenNs - this.#leadNs > MOMENT_NS || this.#seemsFar;
  }

  /**
   * True if the node should be asked once more.
   * @param {number} at @param {bigint} timeNs
   */
  handleTime(at, timeNs) {
    const askedNs = this.#askedNs;
    if (askedNs === null) return false;
    this.#askedNs = null;
    const [seenNs, tookNs] = [this.#ownNs(at) - timeNs, this.#ownNs(at) - askedNs];
    this.#leadNs = min(max(this.#leadNs ?? seenNs, askedNs - timeNs), seenNs);
    const isAfresh = this.#mustTimeAgain || this.#timedLeadNs - this.#leadNs > MOMENT_NS;
    if (isAfresh || tookNs < this.#roundTripNs) [this.#roundTripNs, this.#mustTimeAgain] = [tookNs, false];
    this.#timedLeadNs = isAfresh ? this.#leadNs : max(this.#timedLeadNs, this.#leadNs);
    return isAfresh && this.#seemsFar;
  }

  /**
   * Call it as the program gets the order.
   * @param {bigint} instantNs @param {bigint} skewNs
   */
  isLate(instantNs, skewNs) {
    // If every heartbeat so far has waited, the order seems to come before it was written.
    const waitedNs = this.#leadNs === null ? 0n : max(this.#ownNs() - this.#leadNs + skewNs - instantNs, 0n);
    // Half a round trip of the lead is the way from the node, and no difference between the clocks.
    return waitedNs + this.#roundTripNs / 2n > LATE_NS;
  }

  /** One slow answer may have waited, and only a quicker one shows that. */
  get #seemsFar() {
    return this.#roundTripNs / 2n > MOMENT_NS;
  }
}
