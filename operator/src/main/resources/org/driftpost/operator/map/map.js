'use strict';
// Leaves room for the labels' outline.
const LABEL_GAP_PIXELS = 3;
const SELECTION_METRES_PER_PIXEL = 40;
const LETTER_EQUIVALENTS = { ß: 'ss', æ: 'ae', œ: 'oe', ø: 'o', ł: 'l', đ: 'd', ð: 'd', ħ: 'h', ı: 'i' };
const svg = document.querySelector('#frame svg');
const search = document.getElementById('search');
const { width: mapWidth, height: mapHeight } = svg.viewBox.baseVal;
const metresPerUnit = Number(svg.dataset.metresPerUnit);

// In descending order of priority.
const sites = [...svg.querySelectorAll('.label')].map(element => ({
  element,
  name: element.querySelector('text').firstChild.textContent.trim(),
  x: Number(element.dataset.x),
  y: Number(element.dataset.y),
}));

// The center in map units, and the map units per screen pixel.
const view = { x: 0, y: 0, unit: 1 };
let selectedSite = null;

function getFullUnit() {
  return Math.max(mapWidth / svg.clientWidth, mapHeight / svg.clientHeight);
}

function renderView() {
  const width = svg.clientWidth * view.unit;
  const height = svg.clientHeight * view.unit;
  svg.setAttribute('viewBox', `${view.x - width / 2} ${view.y - height / 2} ${width} ${height}`);
  svg.style.setProperty('--unit', view.unit);
  hideOverlappingLabels(width, height);
  const metres = 10 ** Math.floor(Math.log10(250 * view.unit * metresPerUnit));
  const scale = document.getElementById('scale');
  scale.style.width = `${metres / metresPerUnit / view.unit}px`;
  scale.textContent = metres >= 1000 ? `${metres / 1000} km` : `${metres} m`;
}

function doOverlap(first, second) {
  return first.left < second.right + LABEL_GAP_PIXELS && second.left < first.right + LABEL_GAP_PIXELS
    && first.top < second.bottom + LABEL_GAP_PIXELS && second.top < first.bottom + LABEL_GAP_PIXELS;
}

/** Measures the labels as drawn, since their size depends on the font, the script and the selection. */
function hideOverlappingLabels(width, height) {
  const isInView = site => Math.abs(site.x - view.x) < width / 2 && Math.abs(site.y - view.y) < height / 2;
  for (const site of sites) {
    site.element.classList.toggle('hidden', !isInView(site));
    site.element.classList.toggle('selected', site === selectedSite);
  }
  // All are measured before any is hidden, so that the browser computes the layout once.
  const labels = sites.filter(isInView)
    .sort((first, second) => (second === selectedSite) - (first === selectedSite))
    .map(({ element }) => ({ element, bounds: element.getBoundingClientRect() }));
  const shownBounds = [];
  for (const { element, bounds } of labels) {
    if (shownBounds.some(other => doOverlap(bounds, other))) {
      element.classList.add('hidden');
    } else {
      shownBounds.push(bounds);
    }
  }
}

function showAll() {
  Object.assign(view, { x: mapWidth / 2, y: mapHeight / 2, unit: getFullUnit() });
  renderView();
}

/** Multiplies the scale by factor, and keeps the point at the given pixels from the center. */
function zoomView(factor, offsetX = 0, offsetY = 0) {
  const unit = Math.min(getFullUnit(), Math.max(1 / metresPerUnit, view.unit / factor));
  view.x += offsetX * (view.unit - unit);
  view.y += offsetY * (view.unit - unit);
  view.unit = unit;
  renderView();
}

function selectSite(site) {
  selectedSite = site;
  const unit = Math.min(view.unit, SELECTION_METRES_PER_PIXEL / metresPerUnit);
  Object.assign(view, { x: site.x, y: site.y, unit });
  renderView();
}

function toNameKey(text) {
  return text.normalize('NFKD').toLowerCase().trim();
}

/** Removes accents and apostrophes, and replaces the letters that have no decomposition. */
function toSearchKey(text) {
  return toNameKey(text.replace(/['‘’ʼʻ`´]/g, '')).replace(/[\u0300-\u036f]/g, '')
    .replace(/[^a-z]/g, letter => LETTER_EQUIVALENTS[letter] || letter);
}

/** Prefers the whole name, then its start, then a word's start. Within each, the same accents win. */
function findSite(query) {
  const matchers = [
    (name, text) => name === text,
    (name, text) => name.startsWith(text),
    (name, text) => name.includes(` ${text}`) || name.includes(`-${text}`),
    (name, text) => name.includes(text),
  ];
  for (const isMatch of matchers) {
    for (const toKey of [toNameKey, toSearchKey]) {
      const text = toKey(query);
      const site = sites.find(candidate => isMatch(toKey(candidate.name), text));
      if (site) {
        return site;
      }
    }
  }
  return null;
}

function searchSites() {
  const key = toSearchKey(search.value);
  const site = findSite(search.value);
  document.getElementById('message').textContent = site ? '' : 'No village has this name.';
  if (key && site) {
    selectSite(site);
    // The result is at the map's center, which can be below the window's edge.
    if (svg.getBoundingClientRect().bottom > innerHeight) {
      document.getElementById('controls').scrollIntoView();
    }
  } else {
    selectedSite = null;
    showAll();
  }
}

function linkTableCells() {
  const sitesByName = new Map(sites.map(site => [site.name, site]));
  for (const cell of document.querySelectorAll('td')) {
    const site = sitesByName.get(cell.textContent.trim());
    if (site) {
      const link = Object.assign(document.createElement('a'), { href: '#controls', textContent: site.name });
      link.addEventListener('click', () => selectSite(site));
      cell.replaceChildren(link);
    }
  }
}

svg.addEventListener('wheel', event => {
  event.preventDefault();
  const bounds = svg.getBoundingClientRect();
  zoomView(event.deltaY < 0 ? 1.25 : 0.8, event.x - bounds.x - bounds.width / 2, event.y - bounds.y - bounds.height / 2);
}, { passive: false });
svg.addEventListener('pointermove', event => {
  if (event.buttons) {
    view.x -= event.movementX * view.unit;
    view.y -= event.movementY * view.unit;
    renderView();
  }
});
search.addEventListener('input', searchSites);
document.getElementById('controls').addEventListener('submit', event => event.preventDefault());
document.getElementById('zoom-in').addEventListener('click', () => zoomView(2));
document.getElementById('zoom-out').addEventListener('click', () => zoomView(0.5));
document.getElementById('show-all').addEventListener('click', showAll);
window.addEventListener('resize', renderView);
document.getElementById('names').append(...sites.map(site => site.name).sort().map(name => new Option(name)));
document.addEventListener('DOMContentLoaded', () => {
  linkTableCells();
  showAll();
});
