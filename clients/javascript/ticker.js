// The worker that `every` in runtime.js starts.

const scope = /** @type {any} */ (globalThis);
scope.onmessage = (/** @type {{ data: number }} */ { data }) => setInterval(() => scope.postMessage(0), data);
