// The main menu, and its one-step settings.

import { IS_APP, callSlowApi } from '../api/client.js';
import { ignoreApiError } from '../api/errors.js';
import { createElement } from '../dom.js';
import {
  LANGUAGE_NAMES,
  formatDayAndTime,
  getLanguage,
  storeLanguage,
  translate,
} from '../i18n.js';
import { openScreen } from '../router.js';
import { changeNode, getStatus, listConversations } from '../store.js';
import { createMenuItem, createParagraph } from '../widgets/controls.js';
import { openChoiceDialog } from '../widgets/dialog.js';
import { createLiveScreen } from '../widgets/layout.js';
import { describeEnrollment } from './enrollment.js';
import { describePlace, describeTrip } from './travel.js';
import { confirmWipe } from './wipe.js';

const RETENTION_DAY_COUNTS = [1, 7, 33, 90, 365];
const MEGABYTE = 1e6;

export function openLanguageDialog() {
  openChoiceDialog('language', {
    children: createParagraph('language.credit'),
    choices: Object.entries(LANGUAGE_NAMES),
    initialChoice: getLanguage(),
    action: async (language) => {
      storeLanguage(language);
      if (IS_APP) {
        await callSlowApi('PUT', '/app/language', { language }).catch(ignoreApiError);
      }
    },
    onDone: () => location.reload(),
  });
}

function describeRetention(count) {
  return translate('format.days', { count });
}

function openRetentionDialog(dayCount) {
  openChoiceDialog('retention', {
    children: createParagraph('retention.text'),
    choices: [...new Set([...RETENTION_DAY_COUNTS, dayCount])]
      .sort((first, second) => first - second)
      .map((count) => [count, describeRetention(count)]),
    initialChoice: dayCount,
    action: (count) => changeNode('PUT', '/v1/settings', { retention_days: count }),
  });
}

function selectValue() {
  const status = getStatus();
  const toMegabytes = (bytes) => Math.ceil(bytes / MEGABYTE);
  return {
    warningCount: status.warnings.length,
    hasStaff: listConversations().some((contact) => contact.staff_id),
    travel: status.trip
      ? describeTrip(status.trip)
      : describePlace(status.current_village, status.current_zone),
    enrollment: describeEnrollment(status.enrollment),
    retentionDays: status.settings.retention_days,
    lastEncounter: status.last_encounter && formatDayAndTime(status.last_encounter),
    storage: { used: toMegabytes(status.used_bytes), capacity: toMegabytes(status.capacity_bytes) },
  };
}

function createBody({ warningCount, hasStaff, travel, enrollment, retentionDays, lastEncounter, storage }) {
  const createLink = (name, icon, detail) =>
    createMenuItem(`${name}.title`, icon, () => openScreen(name), { detail });
  const menu = [
    warningCount > 0 && createLink('warnings', 'warning'),
    hasStaff && createLink('staff', 'people'),
    createLink('travel', 'trip', travel),
    createLink('enrollment', 'shield', enrollment),
    createMenuItem('menu.language', 'language', openLanguageDialog, {
      detail: LANGUAGE_NAMES[getLanguage()],
    }),
    createMenuItem('retention.title', 'clock', () => openRetentionDialog(retentionDays), {
      detail: describeRetention(retentionDays),
    }),
    createLink('blocked', 'cancel'),
    createLink('backup', 'backup'),
    IS_APP &&
      createMenuItem('menu.app', 'phone', () => callSlowApi('POST', '/app/settings'), {
        detail: translate('menu.app.detail'),
      }),
    createLink('help', 'help'),
    createMenuItem('menu.wipe', 'trash', confirmWipe, { isDanger: true }),
  ];
  const facts = [
    translate(lastEncounter ? 'menu.last_encounter' : 'menu.no_encounter', { time: lastEncounter }),
    translate('menu.storage', storage),
  ];
  return [
    createElement('div.menu', {}, menu),
    createElement(
      'p',
      {},
      facts.map((fact) => createElement('small', {}, fact)),
    ),
  ];
}

export function createMenuScreen() {
  return createLiveScreen(translate('menu.title'), selectValue, createBody);
}
