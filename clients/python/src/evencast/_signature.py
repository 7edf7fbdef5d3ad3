"""Ed25519 signatures, judged as nodes judge them: by the rules of ZIP 215."""

import hashlib

Point = tuple[int, int, int, int]

_P = 2**255 - 19
_ORDER = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P
_BASE = (4 * pow(5, -1, _P) % _P).to_bytes(32, "little")


def is_signed(key: str, signature: bytes, digest: bytes) -> bool:
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(key)).verify(signature, digest)
    except InvalidSignature:
        return _holds_with_cofactor(bytes.fromhex(key), signature, digest)
    return True


def _holds_with_cofactor(key: bytes, signature: bytes, message: bytes) -> bool:
    """OpenSSL refuses some signatures that nodes take. A publisher could make one, and later disown it."""
    base, signer, nonce = _decode(_BASE), _decode(key), _decode(signature[:32])
    proof = int.from_bytes(signature[32:], "little")
    if not (base and signer and nonce) or len(signature) != 64 or proof >= _ORDER:
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % _ORDER
    x, y, z, _ = _times(8, _add(_add(nonce, _times(challenge, signer)), _times(_ORDER - proof, base)))
    return x == 0 and y == z


def _decode(encoded: bytes) -> Point | None:
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(_D * y * y + 1, -1, _P) % _P
    root = pow(square, (_P + 3) // 8, _P)
    for x in (root, root * pow(2, (_P - 1) // 4, _P) % _P):
        if x * x % _P == square:
            x = x if x % 2 == sign else -x % _P
            return x, y % _P, 1, x * y % _P
    return None


def _add(p: Point, q: Point) -> Point:
    """In extended coordinates, as in RFC 8032, section 5.1.4."""
    a, b = (p[1] - p[0]) * (q[1] - q[0]), (p[1] + p[0]) * (q[1] + q[0])
    c, d = 2 * p[3] * q[3] * _D, 2 * p[2] * q[2]
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % _P, g * h % _P, f * g % _P, e * h % _P


def _times(scalar: int, point: Point) -> Point:
    total = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        total = _add(total, total)
        total = _add(total, point) if bit == "1" else total
    return total
