"""Prints the entropy of held-out messages under static context models; see text-compression.md.

Usage: text_models.py DIRECTORY, which has relief-english.txt and relief-creole.txt.
A row has the order, the least count of a context and of a sequence, whether case is coded apart, and
the escape counts for the text itself; then English, Creole, and Creole with the English table.
"""
import collections
import math
import sys
from multiprocessing import Pool

DISCOUNTS, BASE_ESCAPE = (0.8, 1.15, 1.4), 0.3


def read_lines(language):
    lines = open(f"{sys.argv[1]}/relief-{language}.txt", "rb").read().splitlines()
    return [line for index, line in enumerate(lines) if index % 5 != 4], lines[4::5]


def list_contexts(line, order):
    line = b" " + line
    for end in range(1, len(line)):
        yield [line[end - length : end] for length in range(min(order, end) + 1)], line[end]


def train_table(lines, order, min_context_count, min_count):
    raw = collections.defaultdict(collections.Counter)
    for line in lines:
        for contexts, symbol in list_contexts(line, order):
            for context in contexts:
                raw[context][symbol] += 1

    def is_kept(context, symbol):
        return not context or (raw[context].total() >= min_context_count
                               and (raw[context][symbol] >= min_count or len(context) < 3))

    counts = {context: row.copy() for context, row in raw.items()}
    for context, row in raw.items():
        for symbol, count in row.items():
            if context and is_kept(context, symbol):
                counts[context[1:]][symbol] -= count - 1
    table = {}
    for context, row in counts.items():
        weights = {s: n - DISCOUNTS[min(n, 3) - 1] for s, n in row.items() if is_kept(context, s)}
        if weights:
            total = row.total() + BASE_ESCAPE
            table[context] = weights, total - sum(weights.values()), total
    return table


def count_bits(table, line, order, escape_counts):
    own, bits = collections.defaultdict(collections.Counter), 0
    for contexts, symbol in list_contexts(line, order):
        probability = 1 / 256
        for weights, escape, total in filter(None, map(table.get, contexts)):
            probability = (weights.get(symbol, 0) + escape * probability) / total
        for context, escape in zip(contexts, escape_counts):
            row = own[context]
            probability = (row[symbol] + escape * probability) / (row.total() + escape)
            row[symbol] += 1
        bits -= math.log2(probability)
    return bits


def list_cases(lines):
    for line in lines:
        history = predecessor = 0
        for character in (bytes([value]) for value in line):
            if character.isalpha():
                yield (predecessor, history & 7), character.isupper()
                history, predecessor = 2 * history + character.isupper(), 2
            else:
                predecessor = 0 if character in b".?!" else min(predecessor, 1)


def measure_model(model):
    order, min_context_count, min_count, folds_case, escape_counts = model
    ratios = []
    for trained, tested in ("english", "english"), ("creole", "creole"), ("english", "creole"):
        training, test, bits = read_lines(trained)[0], read_lines(tested)[1], 0
        if folds_case:
            cases = collections.Counter(list_cases(training))
            bits = -sum(math.log2((cases[c, upper] + 0.5) / (cases[c, True] + cases[c, False] + 1))
                        for c, upper in list_cases(test))
            training, test = ([line.lower() for line in lines] for lines in (training, test))
        table = train_table(training, order, min_context_count, min_count)
        bits += sum(count_bits(table, line, order, escape_counts) for line in test)
        ratios.append(round(bits / 8 / sum(map(len, test)), 3))
    return model, ratios


MODELS = [(order, 1, 1, False, ()) for order in (2, 3, 4, 6)] + [
    (4, 1, 1, True, ()), (4, 2, 2, True, ()), (5, 2, 2, True, ()), (5, 3, 3, True, ()),
    (5, 2, 2, True, (2000, 200, 30, 12, 6)),
]
for row in Pool(3).imap(measure_model, MODELS):
    print(*row)
