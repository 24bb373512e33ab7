// The conditions that need the owner's attention, each with its next step.

import { callSlowApi } from '../api/client.js';
import { createElement } from '../dom.js';
import { formatDate, formatTime, hasTranslation, translate } from '../i18n.js';
import { openScreen } from '../router.js';
import { changeNode, getStatus, refreshStore } from '../store.js';
import { createButton, createParagraph } from '../widgets/controls.js';
import { openFormDialog } from '../widgets/dialog.js';
import { createLiveScreen } from '../widgets/layout.js';

const CLOCK_TOLERANCE_MILLIS = 60000;
const STORAGE_KEY = 'dismissedWarnings';
// The owner can do nothing more about these, or may postpone them, so they can leave the conversation list.
const DISMISSIBLE_CODES = [
  'ad_hoc_network',
  'courier_suggested',
  'privacy_off',
  'records_undecodable',
  'restored',
  'storage_damaged',
  'update_ready',
];

export function confirmClock(onDone) {
  const isSameClock = Math.abs(Date.parse(getStatus().time) - Date.now()) < CLOCK_TOLERANCE_MILLIS;
  openFormDialog('clock', {
    children: createParagraph('clock.text', {
      time: `${formatDate(Date.now(), true)}, ${formatTime(Date.now())}`,
    }),
    action: () =>
      changeNode('PUT', '/v1/clock', isSameClock ? {} : { time: new Date().toISOString() }),
    onDone,
  });
}

const CLOCK_STEP = ['clock.title', () => confirmClock()];
const POSITION_STEP = ['position.title', () => openScreen('position')];
const ENROLLMENT_STEP = ['enrollment.title', () => openScreen('enrollment')];
const APP_STEP = ['menu.app', () => callSlowApi('POST', '/app/settings')];
const STEPS_BY_CODE = {
  alarm_recipient_unreachable: ['alarm.recipients', () => openScreen('alarm')],
  update_ready: ['update.install', () => callSlowApi('POST', '/app/update')],
  clock_untrusted: CLOCK_STEP,
  clock_differs: CLOCK_STEP,
  zone_unknown: POSITION_STEP,
  position_needed: POSITION_STEP,
  zone_key_missing: ENROLLMENT_STEP,
  not_enrolled: ENROLLMENT_STEP,
  enrollment_pending: ENROLLMENT_STEP,
  enrollment_used: ENROLLMENT_STEP,
  enrollment_expired: ENROLLMENT_STEP,
  enrollment_revoked: ENROLLMENT_STEP,
  enrolled_elsewhere: ENROLLMENT_STEP,
  courier_suggested: ENROLLMENT_STEP,
};

const readDismissedCodes = () => JSON.parse(localStorage.getItem(STORAGE_KEY) || '[]');
const writeDismissedCodes = (codes) => localStorage.setItem(STORAGE_KEY, JSON.stringify(codes));

/** Returns the warnings that were not dismissed. A dismissal ends with its warning. */
export function listOpenWarnings() {
  const { warnings } = getStatus();
  const storedCodes = readDismissedCodes();
  const dismissedCodes = storedCodes.filter((dismissed) =>
    warnings.some(({ code }) => code === dismissed),
  );
  if (dismissedCodes.length < storedCodes.length) {
    writeDismissedCodes(dismissedCodes);
  }
  return warnings.filter(({ code }) => !dismissedCodes.includes(code));
}

export function getWarningTitleKey(code) {
  return hasTranslation(`warning.${code}`) ? `warning.${code}` : 'warnings.title';
}

function createWarning({ code, message, isApp, isOpen }) {
  const step = STEPS_BY_CODE[code] || (isApp && APP_STEP);
  const dismissWarning = () => {
    writeDismissedCodes([...readDismissedCodes(), code]);
    return refreshStore();
  };
  const buttons = [
    step && createButton(...step, { style: 'primary' }),
    isOpen && DISMISSIBLE_CODES.includes(code) && createButton('warnings.dismiss', dismissWarning),
  ];
  const textKey = `warning.${code}.text`;
  return createElement(
    'section.notice',
    { 'data-code': code },
    createElement('h2', {}, translate(getWarningTitleKey(code))),
    hasTranslation(textKey)
      ? createParagraph(textKey, { route: getStatus().suggested_courier_route })
      : createElement('p', { lang: 'en' }, message),
    buttons.some(Boolean) && createElement('div.buttons', {}, buttons),
  );
}

export function createWarningsScreen() {
  const selectWarnings = () => {
    const openWarnings = listOpenWarnings();
    return getStatus().warnings.map((warning) => ({
      ...warning,
      isOpen: openWarnings.includes(warning),
    }));
  };
  return createLiveScreen(translate('warnings.title'), selectWarnings, (warnings) =>
    warnings.length > 0 ? warnings.map(createWarning) : createParagraph('warnings.none'),
  );
}
