"""The set encodings of docs/protocol/link.md."""

import itertools

COUNT_BITS = 11


def _get_remainder_bits(value_bits, count):
    return ((15 << value_bits - 4) // max(count, 1)).bit_length() - 1


def _encode_numbers(numbers, remainder_bits):
    bits, length = len(numbers), COUNT_BITS
    for number in numbers:
        quotient, remainder = divmod(number, 1 << remainder_bits)
        bits |= (remainder << 1 | 1) << length + quotient
        length += quotient + 1 + remainder_bits
    return bits.to_bytes((length + 7) // 8, "little")


def _decode_numbers(code, get_remainder_bits):
    bits, count = divmod(int.from_bytes(code, "little"), 1 << COUNT_BITS)
    numbers, remainder_bits = [], get_remainder_bits(count)
    for _ in range(count):
        quotient = (bits & -bits).bit_length() - 1
        bits, remainder = divmod(bits >> quotient + 1, 1 << remainder_bits)
        numbers.append(quotient << remainder_bits | remainder)
    assert _encode_numbers(numbers, remainder_bits) == code
    return numbers


def encode_rice_page(values, value_bits):
    differences = [high - low for low, high in itertools.pairwise([0, *sorted(values)])]
    return _encode_numbers(differences, _get_remainder_bits(value_bits, len(values)))


def decode_rice_page(page, value_bits):
    differences = _decode_numbers(page, lambda count: _get_remainder_bits(value_bits, count))
    return list(itertools.accumulate(differences))


def encode_rice_list(numbers, remainder_bits):
    return bytes([remainder_bits]) + _encode_numbers(numbers, remainder_bits)


def decode_rice_list(code):
    return _decode_numbers(code[1:], lambda count: code[0])
