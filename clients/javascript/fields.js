// The fields of a node's requests and messages.

/** @typedef {any} Message JSON from the node, as docs/client-api.md describes it. */

// A string is matched whole, so no digits inside one are ever taken for a number.
const STRING_OR_LONG_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|(-?\d{16,})/g;

/**
 * A number that would be rounded comes as text.
 * @param {string} text @returns {Message}
 */
export function parse(text) {
  return JSON.parse(text.replace(STRING_OR_LONG_NUMBER, (all, digits) => (digits ? `"${digits}"` : all)));
}

/**
 * The requests that ask for only some orders.
 * @param {string[]} prefixes @param {bigint} [sinceNs]
 */
export function select(prefixes = [], sinceNs) {
  if (!Array.isArray(prefixes) || !prefixes.every((it) => typeof it === "string")) {
    throw new TypeError("prefixes is an array of strings");
  }
  const since = sinceNs === undefined ? "" : `"since_ns":${sinceNs},`;
  return since || prefixes.length ? [`{"type":"select",${since}"prefixes":${JSON.stringify(prefixes)}}`] : [];
}

/** @param {Message} fields */
export function order({ base64, ...it }) {
  it.bytes = base64 === undefined ? encoder.encode(it.text) : Uint8Array.from(atob(base64), (it) => it.charCodeAt(0));
  if (it.writer) exact(it.writer, "number", "turn", "since");
  return exact(it, "sequence", "instant_ns", "arrived_ns", "time_ns", "expires_ns");
}

/** @param {Message} object @param {string[]} fields */
export function exact(object, ...fields) {
  for (const field of fields) if (field in object) object[field] = BigInt(object[field]);
  return object;
}

export const encoder = new TextEncoder();

/** @param {Uint8Array} bytes */
export function hex(bytes) {
  return Array.from(bytes, (it) => it.toString(16).padStart(2, "0")).join("");
}
