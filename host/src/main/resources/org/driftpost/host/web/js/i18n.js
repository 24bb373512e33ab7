// Translations from locales/, and numbers and dates in the chosen language. Chromium has no Nepali
// date or number data, so the locale files supply digits, months and patterns.

export const LANGUAGE_NAMES = { en: 'English', ne: 'नेपाली', es: 'Español' };
const DEFAULT_LANGUAGE = 'en';
const STORAGE_KEY = 'language';
const DAY_MILLIS = 86400000;
const FIRST_STRONG_ISOLATE = '\u2068';
const POP_DIRECTIONAL_ISOLATE = '\u2069';

let messages = {};
let pluralRules = null;

/** Returns the language chosen here, or on the app's first screen, or else for the device. */
export function getLanguage() {
  return (
    [
      localStorage.getItem(STORAGE_KEY),
      new URLSearchParams(location.search).get('language'),
      ...navigator.languages,
    ]
      .map((tag) => String(tag).split('-')[0])
      .find((language) => language in LANGUAGE_NAMES) || DEFAULT_LANGUAGE
  );
}

export function storeLanguage(language) {
  localStorage.setItem(STORAGE_KEY, language);
}

export async function loadTranslations() {
  const language = getLanguage();
  messages = await (await fetch(`locales/${language}.json`)).json();
  pluralRules = new Intl.PluralRules(language);
  document.documentElement.lang = language;
}

export function hasTranslation(key) {
  return key in messages;
}

/**
 * Returns the text for `key` with each `{name}` replaced by `values.name`. `values.count` selects a
 * plural form. String values are isolated, so a right-to-left name cannot reorder the sentence.
 */
export function translate(key, values = {}) {
  const entry = messages[key];
  if (entry === undefined) {
    throw new Error(`locale ${getLanguage()} has no key ${key}`);
  }
  const template = entry.other ? entry[pluralRules.select(values.count)] || entry.other : entry;
  return template.replace(/\{(\w+)\}/g, (placeholder, name) =>
    typeof values[name] === 'number'
      ? formatDigits(values[name])
      : FIRST_STRONG_ISOLATE + values[name] + POP_DIRECTIONAL_ISOLATE,
  );
}

export function formatDigits(value) {
  return String(value).replace(/\d/g, (digit) => messages['format.digits'][digit]);
}

/** Returns the hour and minute of `time`, anything that `Date` accepts, in the device's time zone. */
export function formatTime(time) {
  const date = new Date(time);
  return formatDigits(`${date.getHours()}:${String(date.getMinutes()).padStart(2, '0')}`);
}

export function formatDate(time, hasYear) {
  const date = new Date(time);
  return translate(hasYear ? 'format.day_and_year' : 'format.day', {
    day: date.getDate(),
    month: messages['format.months'].split(',')[date.getMonth()],
    year: date.getFullYear(),
  });
}

export function formatDay(time) {
  const date = new Date(time);
  const relativeKey = { '-1': 'yesterday', 0: 'today', 1: 'tomorrow' }[countDaysUntil(date)];
  return relativeKey
    ? translate(`format.${relativeKey}`)
    : formatDate(time, date.getFullYear() !== new Date().getFullYear());
}

export function formatDayAndTime(time) {
  return `${formatDay(time)}, ${formatTime(time)}`;
}

export function formatTimeOrDay(time) {
  return countDaysUntil(new Date(time)) === 0 ? formatTime(time) : formatDay(time);
}

function countDaysUntil(date) {
  const getMidnightMillis = (value) => new Date(value).setHours(0, 0, 0, 0);
  return Math.round((getMidnightMillis(date) - getMidnightMillis(Date.now())) / DAY_MILLIS);
}
