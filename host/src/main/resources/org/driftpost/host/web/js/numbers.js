// Numbers as people type them.

const DEVANAGARI_ZERO = 0x966;
// A comma between digits is a decimal comma only where something else separates the numbers.
const DECIMAL_COMMA_LIST = /^-?\d+(,\d+)?(\s*;\s*|,?\s+)-?\d+(,\d+)?$/;

/** Returns the numbers in a list such as `27.7, 85.3`, `27,7 85,3` or `२७.७ ८५.३`; NaN for a word. */
export function parseNumbers(text) {
  const ascii = text
    .trim()
    .replace(/[०-९]/g, (digit) => digit.charCodeAt(0) - DEVANAGARI_ZERO)
    .replace(/−/g, '-')
    .replace(/°/g, '');
  const normalized = DECIMAL_COMMA_LIST.test(ascii) ? ascii.replace(/(\d),(\d)/g, '$1.$2') : ascii;
  return normalized
    .split(/[\s,;]+/)
    .filter(Boolean)
    .map(Number);
}
