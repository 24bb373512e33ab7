"""The primitives of docs/protocol/link.md and channels.md, and a cursor over bytes.

All cryptography comes from libraries. Debian 12's python3-cryptography has no AES-GCM-SIV, so that
one is Libgcrypt's.
"""

import contextlib
import ctypes
import hashlib
import hmac

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from dissononce.extras.meta.protocol.factory import NoiseProtocolFactory

TAG_BYTES = 16

# From gcrypt.h.
GCRY_CIPHER_AES256 = 9
GCRY_CIPHER_MODE_GCM_SIV = 16
GCRYCTL_SET_DECRYPTION_TAG = 80

_gcrypt = ctypes.CDLL("libgcrypt.so.20")
_gcrypt.gcry_check_version(None)


class Reader:
    def __init__(self, data):
        self.remaining = bytes(data)

    def read_bytes(self, count):
        if count > len(self.remaining):
            raise ValueError(f"expected {count} bytes, found {len(self.remaining)}")
        result, self.remaining = self.remaining[:count], self.remaining[count:]
        return result

    def read_integer(self, byte_count=1):
        return decode_integer(self.read_bytes(byte_count))

    def read_uint(self):
        byte = self.read_integer()
        return byte if byte < 128 else byte & 127 | self.read_uint() << 7

    def read_sint(self):
        value = self.read_uint()
        return value >> 1 ^ -(value & 1)


def encode_integer(value, byte_count=1):
    return value.to_bytes(byte_count, "big")


def encode_uint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_uint(value >> 7)


def decode_integer(data):
    return int.from_bytes(data, "big")


def xor_bytes(left, right):
    return bytes(a ^ b for a, b in zip(left, right, strict=True))


def compute_sha256(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def derive_key(key, label, *parts):
    """KDF."""
    message = b"".join(encode_integer(len(part), 4) + part for part in (label.encode(), *parts))
    return hmac.digest(key, message, "sha256")


def compute_prf(key, value):
    """PRF."""
    encryptor = Cipher(algorithms.AES(key[:16]), modes.ECB()).encryptor()
    return int.from_bytes(encryptor.update(value.to_bytes(16, "little"))[:8], "little")


def start_handshake(pattern, is_initiator, prologue, psk, **static_keys):
    protocol = NoiseProtocolFactory().get_noise_protocol(f"Noise_{pattern}_25519_ChaChaPoly_SHA256")
    handshake = protocol.create_handshakestate()
    handshake.initialize(protocol.pattern, is_initiator, prologue, psks=[psk], **static_keys)
    return handshake


def write_handshake(handshake, payload):
    """Returns the Noise message and, after the last one, the transport keys."""
    message = bytearray()
    ciphers = handshake.write_message(payload, message)
    return bytes(message), _get_transport_keys(ciphers)


def read_handshake(handshake, message):
    """Returns the payload and, after the last message, the transport keys."""
    payload = bytearray()
    ciphers = handshake.read_message(message, payload)
    return bytes(payload), _get_transport_keys(ciphers)


def _get_transport_keys(ciphers):
    """Returns the initiator's sending key, then the responder's. The library has no accessor."""
    return ciphers and [cipher._key for cipher in ciphers]


def encrypt_siv(key, associated_data, plaintext):
    """SEAL."""
    ciphertext = ctypes.create_string_buffer(len(plaintext))
    tag = ctypes.create_string_buffer(TAG_BYTES)
    with _open_siv_cipher(key, associated_data) as cipher:
        _call_gcrypt("encrypt", cipher, ciphertext, plaintext)
        _call_gcrypt("gettag", cipher, tag)
    return ciphertext.raw + tag.raw


def decrypt_siv(key, associated_data, sealed):
    """Reverses SEAL, and raises ValueError unless `sealed` is authentic."""
    plaintext = ctypes.create_string_buffer(len(sealed) - TAG_BYTES)
    with _open_siv_cipher(key, associated_data) as cipher:
        _call_gcrypt("ctl", cipher, GCRYCTL_SET_DECRYPTION_TAG, sealed[-TAG_BYTES:])
        _call_gcrypt("decrypt", cipher, plaintext, sealed[:-TAG_BYTES])
    return plaintext.raw


@contextlib.contextmanager
def _open_siv_cipher(key, associated_data):
    cipher = ctypes.c_void_p()
    _call_gcrypt("open", ctypes.byref(cipher), GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_GCM_SIV, 0)
    try:
        _call_gcrypt("setkey", cipher, key)
        _call_gcrypt("setiv", cipher, bytes(12))
        _call_gcrypt("authenticate", cipher, associated_data)
        yield cipher
    finally:
        _gcrypt.gcry_cipher_close(cipher)


def _call_gcrypt(name, *arguments):
    """Calls gcry_cipher_`name`, and passes each buffer as a pointer and a length."""
    c_arguments = []
    for argument in arguments:
        c_arguments.append(argument)
        if isinstance(argument, (bytes, ctypes.Array)):
            c_arguments.append(ctypes.c_size_t(len(argument)))
    if error := getattr(_gcrypt, f"gcry_cipher_{name}")(*c_arguments):
        raise ValueError(f"gcry_cipher_{name} failed with error code {error & 0xFFFF}")
