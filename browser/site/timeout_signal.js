/**
 * As AbortSignal.timeout, which needs Chromium 103 or Safari 16.
 * @param {number} timeoutMs
 */
export function makeTimeoutSignal(timeoutMs) {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), timeoutMs);
  return controller.signal;
}
