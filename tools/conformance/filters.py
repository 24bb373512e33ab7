"""The set encodings of docs/protocol/link.md."""

COUNT_BITS = 11


def _get_remainder_bits(value_bits, count):
    return ((15 << value_bits - 4) // count).bit_length() - 1


def encode_rice_page(values, value_bits):
    bits, length, previous = len(values), COUNT_BITS, 0
    for value in sorted(values):
        remainder_bits = _get_remainder_bits(value_bits, len(values))
        quotient, remainder = divmod(value - previous, 1 << remainder_bits)
        bits |= (remainder << 1 | 1) << length + quotient
        length += quotient + 1 + remainder_bits
        previous = value
    return bits.to_bytes((length + 7) // 8, "little")


def decode_rice_page(page, value_bits):
    bits, count = divmod(int.from_bytes(page, "little"), 1 << COUNT_BITS)
    values, value = [], 0
    for _ in range(count):
        remainder_bits = _get_remainder_bits(value_bits, count)
        quotient = (bits & -bits).bit_length() - 1
        bits, remainder = divmod(bits >> quotient + 1, 1 << remainder_bits)
        value += quotient << remainder_bits | remainder
        values.append(value)
    assert encode_rice_page(values, value_bits) == page
    return values
