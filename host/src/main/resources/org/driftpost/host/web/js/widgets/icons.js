// Line icons on a 24 x 24 grid.

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const CIRCLE = 'M12 3a9 9 0 1 0 0 18a9 9 0 1 0 0-18';
const PATHS = {
  add: 'M12 5v14M5 12h14',
  alarm: 'M6 17v-6a6 6 0 0 1 12 0v6l2 2H4zM10 22h4M3 6l2-3M21 6l-2-3',
  back: 'M20 12H5M11 5l-7 7l7 7',
  backup: 'M12 4v11M7 11l5 5l5-5M5 20h14',
  cancel: `${CIRCLE}M6 6l12 12`,
  check: 'M5 13l4 4L19 7',
  clock: `${CIRCLE}M12 7v5l3 2`,
  copy: 'M9 9h11v11H9zM5 15V4h11',
  doubleCheck: 'M2 13l4 4L16 7M12 16l1 1L23 7',
  down: 'M6 9l6 6l6-6',
  edit: 'M4 20l1-5L16 4l4 4L9 19z',
  help: `${CIRCLE}M9.5 9.5a2.5 2.5 0 1 1 4 2c-1 .7-1.5 1-1.5 2M12 17v.1`,
  info: `${CIRCLE}M12 11v6M12 7.5v.1`,
  language: `${CIRCLE}M3 12h18M12 3c-5 5-5 13 0 18c5-5 5-13 0-18`,
  menu: 'M4 6h16M4 12h16M4 18h16',
  people: 'M9 5a3 3 0 1 0 0 6a3 3 0 1 0 0-6M3 20c0-7 12-7 12 0M16 5c4 0 4 6 0 6M18 15c2 1 3 2 3 5',
  phone: 'M7 3h10v18H7zM11 18h2',
  position: 'M12 21C3 12 5 3 12 3s9 9 0 18M12 8a2 2 0 1 0 0 4a2 2 0 1 0 0-4',
  qrCode: 'M4 4h6v6H4zM14 4h6v6h-6zM4 14h6v6H4zM14 14h3v3h3v3M14 20v.1M20 14v.1',
  repeat: 'M19 12a7 7 0 1 1-2-5l2 2M19 4v5h-5',
  scan: 'M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5M7 12h10',
  send: 'M4 4l17 8l-17 8l3-8zM7 12h7',
  share: 'M12 15V4M8 8l4-4l4 4M5 13v7h14v-7',
  shield: 'M12 3l8 3c0 8-3 12-8 15c-5-3-8-7-8-15z',
  trash: 'M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13',
  trip: 'M12 21V3M5 6h12l3 3l-3 3H5z',
  urgent: 'M13 3L5 14h6l-1 7l9-11h-6z',
  warning: 'M12 4l10 16H2zM12 10v4M12 17v.1',
};

export function createIcon(name) {
  const path = document.createElementNS(SVG_NAMESPACE, 'path');
  path.setAttribute('d', PATHS[name]);
  const icon = document.createElementNS(SVG_NAMESPACE, 'svg');
  icon.setAttribute('viewBox', '0 0 24 24');
  icon.setAttribute('class', 'icon');
  icon.setAttribute('aria-hidden', 'true');
  icon.append(path);
  return icon;
}
