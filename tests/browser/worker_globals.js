// What the page's modules expect of a Chromium worker, and Node lacks.
globalThis.navigator ??= { userAgent: 'Chrome/' };
globalThis.location = { href: 'http://127.0.0.1/worker.js' };
