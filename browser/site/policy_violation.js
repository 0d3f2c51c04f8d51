// A Content-Security-Policy makes the player's requests fail like those of a broken network or stream.

/**
 * Returns what to tell the user if `event` is about a resource of the player, and not of the page that embeds it.
 * @param {SecurityPolicyViolationEvent} event
 * @param {PageConfig} config
 * @returns {string | undefined}
 */
export function describePolicyViolation({ disposition, effectiveDirective, blockedURI }, config) {
  const urls = [config.hls_url, ...config.websocket_urls ?? [], ...config.seeders.map((address) => `https://${address}`)];
  /** @param {string} url */
  const getOrigin = (url) => new URL(url, location.href).origin;
  const isPlayerResource = blockedURI === 'wasm-eval' || /\/worker(-[\w-]+)?\.js$/.test(blockedURI) ||
    (effectiveDirective === 'media-src' && blockedURI.startsWith('blob')) ||
    (effectiveDirective === 'connect-src' && urls.some((url) => url && getOrigin(url) === getOrigin(blockedURI)));
  if (disposition !== 'enforce' || !isPlayerResource) return undefined;
  return `The content security policy of this site blocks the player: ${effectiveDirective} refuses ${blockedURI}.`;
}
