"""Issues Braidcast viewer tokens without the executable. It needs only the standard library. See docs/tokens.md."""
from __future__ import annotations

import base64
import hashlib
import math
import re
import secrets
import struct
import time
from collections.abc import Iterable
from typing import NamedTuple

_KEY_PATTERN = re.compile(r"braidcast-issuer-v([123])\.([A-Za-z0-9_-]+)")
# The publisher's public key, the issuer secret, the content secret, and what signs revocations. Scopes follow.
_KEY_LAYOUT = struct.Struct("32s32s32s128x")
_ID_LAYOUT = struct.Struct("<H16x")  # In version 3, the issuer ID and a key for revocations precede the scopes.
_SECRET_SIZE = 32
_CHECKSUM_SIZE = 4
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]*(/[A-Za-z0-9][A-Za-z0-9_.-]*)*")
_MAX_NAME_SIZE = 96
_MAX_SCOPE_COUNT = 8
_MAX_VIEWER_LIMIT = 63
_MAX_LIFETIME_S = 3650 * 86400
_ISSUED_FLAG = 2


class IssuedToken(NamedTuple):
    token_id: str  # For "braidcast revoke".
    token: str


def _derive_secret(secret: bytes, label: bytes, context: bytes) -> bytes:
    return hashlib.blake2b(label + b"\0" + context, digest_size=_SECRET_SIZE, key=secret).digest()


def _compute_checksum(body: bytes) -> bytes:
    return hashlib.sha256(body).digest()[:_CHECKSUM_SIZE]


def _compute_stream_number(name: str) -> int:
    return max(int.from_bytes(hashlib.sha256(name.encode()).digest()[:4], "little"), 1) if name else 0


def _list_prefixes(name: str) -> list[str]:
    return ["", *(name[:match.end()] for match in re.finditer("[^/]+", name))]


def _decode_key(key_text: str) -> tuple[int, bytes]:
    """Returns the issuer ID, and the body as version 2 has it."""
    match = _KEY_PATTERN.fullmatch(key_text.removeprefix("\ufeff").strip())
    if not match:
        raise ValueError('key_text is not an issuer key; expected one word that starts with "braidcast-issuer-v"')
    data = base64.urlsafe_b64decode(match[2] + "==") if len(match[2]) % 4 != 1 else b""
    body = data[:-_CHECKSUM_SIZE]
    id_end = _KEY_LAYOUT.size + (_ID_LAYOUT.size if match[1] == "3" else 0)
    if len(body) < id_end or _compute_checksum(body) != data[-_CHECKSUM_SIZE:]:
        raise ValueError("key_text is truncated or corrupt")
    issuer_id = _ID_LAYOUT.unpack_from(body, _KEY_LAYOUT.size)[0] if match[1] == "3" else 0
    return issuer_id, body[:_KEY_LAYOUT.size] + body[id_end:]


def _parse_prefixes(streams: Iterable[str]) -> list[str]:
    """Omits the prefixes that another one covers."""
    stream_names = list(streams)  # A generator can be read only once.
    if isinstance(streams, str) or not stream_names:
        raise ValueError(f"streams is {streams!r}; expected a list with at least one name")
    for name in stream_names:
        if name != "*" and (len(name) > _MAX_NAME_SIZE or not _NAME_PATTERN.fullmatch(name)):
            raise ValueError(f'streams has the name {name!r}; expected "*" or a path such as league/match17')
    names = dict.fromkeys("" if name == "*" else name for name in stream_names)
    prefixes = [name for name in names if not any(prefix in names for prefix in _list_prefixes(name)[:-1])]
    if len(prefixes) > _MAX_SCOPE_COUNT:
        raise ValueError(f"streams has {len(prefixes)} prefixes; expected at most {_MAX_SCOPE_COUNT}")
    return prefixes


def _check_integer(name: str, value: int, max_value: int) -> None:
    if not isinstance(value, int) or not 1 <= value <= max_value:
        raise ValueError(f"{name} is {value!r}; expected an integer from 1 to {max_value}")


class TokenIssuer:
    def __init__(self, key_text: str) -> None:
        """`key_text` is the content of issuer.key. Raises a ValueError that does not quote it."""
        self._issuer_id, body = _decode_key(key_text)
        self._public_key, self._issuer_secret, self._content_secret = _KEY_LAYOUT.unpack_from(body)
        self._scope_secrets: dict[str, bytes] = {}
        scopes = body[_KEY_LAYOUT.size + 1:]
        while scopes:
            name_end = 1 + scopes[0]
            self._scope_secrets[scopes[1:name_end].decode()] = scopes[name_end:name_end + _SECRET_SIZE]
            scopes = scopes[name_end + _SECRET_SIZE:]

    def issue_token(self, *, expires_in_s: int = 86400, max_viewers: int | None = None,
                    streams: Iterable[str] | None = None) -> IssuedToken:
        """Returns a fan's token. The parameters are the options of "braidcast token". Raises ValueError."""
        _check_integer("expires_in_s", expires_in_s, _MAX_LIFETIME_S)
        if max_viewers is not None:
            _check_integer("max_viewers", max_viewers, _MAX_VIEWER_LIMIT)
        prefixes = [prefix for prefix in self._scope_secrets if prefix] if streams is None else _parse_prefixes(streams)
        token_id = secrets.randbits(64)
        expiry_unix_s = math.ceil(time.time()) + expires_in_s
        claims = struct.pack("<BQQ", _ISSUED_FLAG | (max_viewers or 0) << 2, token_id,
                             self._issuer_id << 48 | expiry_unix_s)

        scope_hashes = scopes = bytes([len(prefixes)]) if prefixes else b""
        for prefix in prefixes:
            scope_hashes += struct.pack("<I", _compute_stream_number(prefix))
            scopes += bytes([len(prefix)]) + prefix.encode() + self._derive_scope_secret(prefix)
        credential_secret = _derive_secret(self._issuer_secret, b"credential", claims + scope_hashes)
        content_secret = bytes(_SECRET_SIZE) if any(prefixes) else self._content_secret
        body = self._public_key + claims + credential_secret + content_secret + scopes
        text = base64.urlsafe_b64encode(body + _compute_checksum(body)).decode().rstrip("=")
        return IssuedToken(f"{token_id:016x}", f"braidcast-viewer-v{2 if prefixes else 1}.{text}")

    def _derive_scope_secret(self, name: str) -> bytes:
        secret: bytes | None = None
        for prefix in _list_prefixes(name):
            secret = _derive_secret(secret, b"scope", prefix.encode()) if secret else self._scope_secrets.get(prefix)
        if not secret:
            raise ValueError(f"the issuer key does not cover {name or 'all streams'}")
        return secret
