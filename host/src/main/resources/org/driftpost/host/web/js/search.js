// Name search that ignores case, accents, word order and spacing.

// Latin, Greek and Cyrillic accents, Arabic vowel marks, the Devanagari nukta, joiners, apostrophes.
// Devanagari vowel signs are combining marks too, but they distinguish names.
const IGNORED_CHARACTERS = /[\u0300-\u036f]|[\u064b-\u0652]|\u093c|\u200c|\u200d|['’]/g;
// Letters without a decomposition, and Devanagari signs that writers use interchangeably.
const EQUIVALENTS = { ß: 'ss', ø: 'o', ł: 'l', đ: 'd', ı: 'i', 'ँ': 'ं', 'ी': 'ि', 'ू': 'ु' };
const EQUIVALENT_PATTERN = new RegExp(Object.keys(EQUIVALENTS).join('|'), 'g');

const searchKeysByItem = new WeakMap();

function toSearchKey(text) {
  return text
    .normalize('NFKD')
    .toLowerCase()
    .replace(IGNORED_CHARACTERS, '')
    .replace(EQUIVALENT_PATTERN, (character) => EQUIVALENTS[character]);
}

function getSearchKey(item) {
  if (!searchKeysByItem.has(item)) {
    searchKeysByItem.set(item, toSearchKey(`${item.name} ${item.staff_id || ''}`));
  }
  return searchKeysByItem.get(item);
}

/** Returns the items whose `name` or `staff_id` contains every word of `query`. Items must be immutable. */
export function filterByName(items, query) {
  const words = toSearchKey(query)
    .split(/[\s,]+/)
    .filter(Boolean);
  return items.filter((item) => words.every((word) => getSearchKey(item).includes(word)));
}
