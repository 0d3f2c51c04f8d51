// Issues Braidcast viewer tokens without the executable. See docs/tokens.md.

import { Buffer } from 'node:buffer';
import { createHash, randomBytes } from 'node:crypto';
import { blake2b } from '@noble/hashes/blake2.js'; // That of node:crypto takes no key.

const SECRET_SIZE = 32;
// The publisher's public key, the issuer secret, the content secret, and what signs revocations. Scopes follow.
const MIN_KEY_SIZE = 3 * SECRET_SIZE + 128;
const ID_FIELDS_SIZE = 18; // In version 3, the issuer ID and a key for revocations precede the scopes.
const CHECKSUM_SIZE = 4;
const NAME_PATTERN = /^[A-Za-z0-9][\w.-]*(\/[A-Za-z0-9][\w.-]*)*$/;
const MAX_NAME_SIZE = 96;
const MAX_SCOPE_COUNT = 8;
const MAX_VIEWER_LIMIT = 63;
const MAX_LIFETIME_S = 3650 * 86400;
const ISSUED_FLAG = 2;

/**
 * @param {Uint8Array} secret
 * @param {string} label
 * @param {Uint8Array[]} context
 */
function deriveSecret(secret, label, ...context) {
  return blake2b(Buffer.concat([Buffer.from(`${label}\0`), ...context]), { dkLen: SECRET_SIZE, key: secret });
}

/** @param {Uint8Array} body */
function computeChecksum(body) {
  return createHash('sha256').update(body).digest().subarray(0, CHECKSUM_SIZE);
}

/** @param {string} name */
function encodeStreamNumber(name) {
  const bytes = Buffer.alloc(4);
  if (name) bytes.writeUInt32LE(Math.max(createHash('sha256').update(name).digest().readUInt32LE(), 1));
  return bytes;
}

/** @param {string} name */
function listPrefixes(name) {
  return ['', ...[...name.matchAll(/[^/]+/g)].map((match) => name.slice(0, match.index + match[0].length))];
}

/** @param {string} keyText */
function decodeKey(keyText) {
  const match = /^braidcast-issuer-v([123])\.([\w-]+)$/.exec(keyText.trim());
  if (!match) throw new Error('keyText is not an issuer key; expected one word that starts with "braidcast-issuer-v"');
  const data = Buffer.from(match[2], 'base64url');
  const body = data.subarray(0, -CHECKSUM_SIZE);
  const idEnd = MIN_KEY_SIZE + (match[1] === '3' ? ID_FIELDS_SIZE : 0);
  if (body.length < idEnd || !computeChecksum(body).equals(data.subarray(-CHECKSUM_SIZE))) {
    throw new Error('keyText is truncated or corrupt');
  }
  return { body, issuerId: match[1] === '3' ? body.readUInt16LE(MIN_KEY_SIZE) : 0, scopeBytes: body.subarray(idEnd) };
}

/**
 * Omits the prefixes that another one covers.
 * @param {string[]} streams
 */
function parsePrefixes(streams) {
  if (!Array.isArray(streams) || streams.length === 0) {
    throw new Error(`streams is ${JSON.stringify(streams)}; expected a list with at least one name`);
  }
  for (const name of streams) {
    if (name !== '*' && (typeof name !== 'string' || name.length > MAX_NAME_SIZE || !NAME_PATTERN.test(name))) {
      throw new Error(`streams has the name ${JSON.stringify(name)}; expected "*" or a path such as league/match17`);
    }
  }
  const names = new Set(streams.map((name) => (name === '*' ? '' : name)));
  const prefixes = [...names].filter((name) => !listPrefixes(name).slice(0, -1).some((prefix) => names.has(prefix)));
  if (prefixes.length > MAX_SCOPE_COUNT) {
    throw new Error(`streams has ${prefixes.length} prefixes; expected at most ${MAX_SCOPE_COUNT}`);
  }
  return prefixes;
}

/**
 * @param {string} name
 * @param {number} value
 * @param {number} maxValue
 */
function checkInteger(name, value, maxValue) {
  if (Number.isInteger(value) && value >= 1 && value <= maxValue) return;
  throw new Error(`${name} is ${JSON.stringify(value)}; expected an integer from 1 to ${maxValue}`);
}

export class TokenIssuer {
  #publicKey;
  #issuerId;
  #issuerSecret;
  #contentSecret;
  /** @type {Map<string, Uint8Array>} */
  #scopeSecrets = new Map();

  /**
   * `keyText` is the content of issuer.key. Throws an Error that does not quote it.
   * @param {string} keyText
   */
  constructor(keyText) {
    const { body, issuerId, scopeBytes } = decodeKey(keyText);
    this.#issuerId = issuerId;
    this.#publicKey = body.subarray(0, SECRET_SIZE);
    this.#issuerSecret = body.subarray(SECRET_SIZE, 2 * SECRET_SIZE);
    this.#contentSecret = body.subarray(2 * SECRET_SIZE, 3 * SECRET_SIZE);
    for (let scopes = scopeBytes.subarray(1); scopes.length > 0;) {
      const nameEnd = 1 + scopes[0];
      this.#scopeSecrets.set(scopes.toString('ascii', 1, nameEnd), scopes.subarray(nameEnd, nameEnd + SECRET_SIZE));
      scopes = scopes.subarray(nameEnd + SECRET_SIZE);
    }
  }

  /**
   * Returns a fan's token, and its ID for "braidcast revoke". The options are those of "braidcast token".
   * @param {{expiresInS?: number, maxViewers?: number, streams?: string[]}} options
   */
  issueToken(options = {}) {
    if (typeof options !== 'object') throw new Error(`options is a ${typeof options}; expected an object`);
    const { expiresInS = 86400, maxViewers, streams, ...unknownOptions } = options;
    const [unknownName] = Object.keys(unknownOptions);
    if (unknownName) throw new Error(`unexpected option ${unknownName}; expected expiresInS, maxViewers or streams`);
    checkInteger('expiresInS', expiresInS, MAX_LIFETIME_S);
    if (maxViewers !== undefined) checkInteger('maxViewers', maxViewers, MAX_VIEWER_LIMIT);
    const prefixes = streams === undefined ? [...this.#scopeSecrets.keys()].filter(Boolean) : parsePrefixes(streams);
    const tokenId = randomBytes(8).readBigUInt64LE();
    const claims = Buffer.alloc(17);
    claims.writeUInt8(ISSUED_FLAG | (maxViewers ?? 0) << 2);
    claims.writeBigUInt64LE(tokenId, 1);
    claims.writeBigUInt64LE(BigInt(Math.ceil(Date.now() / 1000) + expiresInS), 9);
    claims.writeUInt16LE(this.#issuerId, 15);

    const count = Buffer.from(prefixes.length > 0 ? [prefixes.length] : []);
    const body = Buffer.concat([
      this.#publicKey,
      claims,
      deriveSecret(this.#issuerSecret, 'credential', claims, count, ...prefixes.map(encodeStreamNumber)),
      prefixes.some(Boolean) ? Buffer.alloc(SECRET_SIZE) : this.#contentSecret,
      count,
      ...prefixes.flatMap((prefix) => [Buffer.of(prefix.length), Buffer.from(prefix), this.#deriveScopeSecret(prefix)]),
    ]);
    const text = Buffer.concat([body, computeChecksum(body)]).toString('base64url');
    return { tokenId: tokenId.toString(16).padStart(16, '0'), token: `braidcast-viewer-v${count.length + 1}.${text}` };
  }

  /** @param {string} name */
  #deriveScopeSecret(name) {
    /** @type {Uint8Array | undefined} */
    let secret;
    for (const prefix of listPrefixes(name)) {
      secret = secret ? deriveSecret(secret, 'scope', Buffer.from(prefix)) : this.#scopeSecrets.get(prefix);
    }
    if (!secret) throw new Error(`the issuer key does not cover ${name || 'all streams'}`);
    return secret;
  }
}
