"""docs/protocol/text.md: reads a packet's body, plain or under a built-in table."""

import functools
import pathlib
import zlib

TABLE_DIRECTORY = pathlib.Path(__file__).parents[2] / "core/src/main/resources/org/driftpost/core/text"
# The tables for texts in ASCII.
TABLE_NAMES = "english haitian general spanish french-portuguese east-african west-african austronesian".split()
MAX_PLAIN_BYTES = 230
ESCAPE_COUNTS = [2000, 200, 32, 14, 6]
ORDERS = range(4, -1, -1)


@functools.cache
def load_table(number):
    """Returns the case shares, and the escape and the children's weights of each sequence."""
    content = zlib.decompress((TABLE_DIRECTORY / f"{TABLE_NAMES[number]}.table").read_bytes())
    count = (len(content) - 25) // 4
    child_counts, symbols, weights, escapes = (content[25 + count * i :] for i in range(4))
    sequences, nodes = [b""], {}
    for node in range(count):
        children = range(len(sequences), len(sequences) + child_counts[node])
        sequences += [sequences[node] + symbols[child : child + 1] for child in children]
        child_weights = {symbols[child]: (weights[child] + 1) ** 2 for child in children}
        nodes[sequences[node]] = ((escapes[node] + 1) ** 2, child_weights)
    return content[1:25], nodes


def compute_frequencies(nodes, symbols):
    frequencies, remainder = [0] * 256, 2**28
    for order in ORDERS:
        context = symbols[len(symbols) - order :]
        followers = [symbols[i] for i in range(order, len(symbols)) if symbols[i - order : i] == context]
        unit = remainder // (len(followers) + ESCAPE_COUNTS[order])
        for symbol in followers:
            frequencies[symbol] += unit
            remainder -= unit
    history = b" " + symbols
    for order in ORDERS:
        if order <= len(history) and (node := nodes.get(history[len(history) - order :])):
            escape, weights = node
            unit = (remainder << 16) // (escape + sum(weights.values()))
            for symbol, weight in weights.items():
                frequencies[symbol] += unit * weight >> 16
                remainder -= unit * weight >> 16
    return [frequency + 1 + remainder // 256 for frequency in frequencies]


def compute_case_context(text):
    letters = [i for i in range(len(text)) if text[i : i + 1].isalpha()]
    history = sum(text[i : i + 1].isupper() << bit for bit, i in enumerate(letters[:-4:-1]))
    tail = text[letters[-1] + 1 :] if letters else b"."
    return 8 * (0 if set(tail) & set(b".?!") else 1 if tail else 2) + history


class RangeDecoder:
    def __init__(self, code):
        self.code, self.shift_count, self.range = code + bytes(6), 0, 2**48
        self.offset = int.from_bytes(self.code[:6], "big")

    def read_symbol(self, frequencies, total):
        unit, symbol = self.range // total, 0
        while self.offset >= unit * frequencies[symbol]:
            self.offset -= unit * frequencies[symbol]
            symbol += 1
        self.range = unit * frequencies[symbol]
        while self.range < 2**40:
            self.offset = self.offset << 8 | self.code[6 + self.shift_count]
            self.range <<= 8
            self.shift_count += 1
        return symbol

    def get_length(self):
        return self.shift_count + (1 if self.range >= 2**41 else 2)


def read_body(reader):
    selector = reader.read_integer()
    if selector <= MAX_PLAIN_BYTES:
        return reader.read_bytes(selector)
    case_shares, nodes = load_table(selector - MAX_PLAIN_BYTES - 1)
    length = reader.read_integer()
    decoder, text = RangeDecoder(reader.remaining), b""
    for _ in range(length):
        byte = bytes([decoder.read_symbol(compute_frequencies(nodes, text.lower()), 2**28 + 256)])
        if byte.islower():
            share = case_shares[compute_case_context(text)]
            byte = byte.upper() if decoder.read_symbol([256 - share, share + 1], 257) else byte
        text += byte
    reader.read_bytes(decoder.get_length())
    return text
