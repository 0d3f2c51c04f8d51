// Posts a recorder's events. Chromium aborts its requests when a network interface changes, so a failed one is repeated.
// The server may have received it already, and recognizes that by its Event-Number.

const RETRY_DELAY_MS = 100;
let posted = Promise.resolve();
let eventCount = 0;

export function postInOrder(url, body) {
  const headers = { 'Event-Number': ++eventCount };
  const postBody = () => fetch(url, { method: 'POST', body, headers })
    .catch(() => new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS)).then(postBody));
  posted = posted.then(postBody);
}
