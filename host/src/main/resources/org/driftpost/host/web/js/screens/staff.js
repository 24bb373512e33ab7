// At an office: how its own messages have fared in each village, and who is silent.

import { callApi } from '../api/client.js';
import { createElement, createUserText, setChildren } from '../dom.js';
import { formatDayAndTime, translate } from '../i18n.js';
import { openTopScreen } from '../router.js';
import { watchMessages } from '../store.js';
import { waitMillis } from '../tasks.js';
import { createActionButton, createParagraph } from '../widgets/controls.js';
import { openMenuDialog } from '../widgets/dialog.js';
import { createListPage } from '../widgets/layout.js';
import { SearchableList } from '../widgets/searchable-list.js';

const HOUR_SECONDS = 3600;
// With fewer receipts, the 90th percentile is only the slowest one.
const MIN_PERCENTILE_COUNT = 10;
// A large office's report takes seconds, so the screen rests this many times as long after each.
const RELOAD_PAUSE_FACTOR = 10;

function describeShare(village) {
  return village.message_count === 0
    ? translate('staff.no_messages')
    : translate('staff.confirmed', {
        percent: Math.floor((100 * village.confirmed_count) / village.message_count),
        count: village.message_count,
      });
}

function createTwoLineRow(name, detail, isProblem, action) {
  return createActionButton(
    'button.row',
    action,
    createElement(
      'span.lines',
      {},
      createElement('span.line', {}, createUserText('span.name', name)),
      createElement(isProblem ? 'span.line.problem' : 'span.line', {}, createUserText('span.preview', detail)),
    ),
  );
}

function openVillageDialog(village) {
  const createWorkerRow = (worker, detail) =>
    createTwoLineRow(worker.name, detail, true, () =>
      dialog.close().then(() => openTopScreen('chat', worker.contact_id)),
    );
  const describeSilence = ({ last_heard: time }) =>
    time ? translate('staff.silent_since', { time: formatDayAndTime(time) }) : translate('staff.silent');
  const toHours = (seconds) => Math.ceil(seconds / HOUR_SECONDS);
  const content = [
    createParagraph('staff.workers', { workers: village.worker_count, cards: village.unused_card_count }),
    createElement('p', {}, describeShare(village)),
    village.median_delay_seconds !== null &&
      createParagraph(village.confirmed_count < MIN_PERCENTILE_COUNT ? 'staff.delay.few' : 'staff.delay', {
        median: toHours(village.median_delay_seconds),
        slow: toHours(village.p90_delay_seconds),
      }),
    village.needs_decision.map((worker) => createWorkerRow(worker, translate('staff.needs_decision'))),
    village.reused_cards.map((worker) => createWorkerRow(worker, translate('staff.card_reused'))),
    village.reused_cards.length > 0 && createParagraph('staff.card_reused.text'),
    village.silent.map((worker) => createWorkerRow(worker, describeSilence(worker))),
  ];
  const dialog = openMenuDialog(village.name, content, []);
}

function createVillageRow(village) {
  const workers = [...village.silent, ...village.needs_decision, ...village.reused_cards];
  const count = new Set(workers.map((worker) => worker.contact_id)).size;
  const cardCount = village.unused_card_count;
  const detail = [
    count > 0 && translate('staff.attention', { count }),
    describeShare(village),
    cardCount > 0 && translate('staff.unused_cards', { count: cardCount }),
  ]
    .filter(Boolean)
    .join(' · ');
  return createTwoLineRow(village.name, detail, count > 0, () => openVillageDialog(village));
}

export function createStaffScreen() {
  const list = new SearchableList('staff.search', createVillageRow, translate('staff.empty'));
  const notice = createElement('div');
  const instruction = createElement('div', {}, createParagraph('staff.text'), notice);
  const loadStatus = async () => {
    const startMillis = performance.now();
    const { state } = await callApi('GET', '/v1/office');
    const isPaused = state === 'awaiting_sync' || state === 'revoked';
    setChildren(notice, isPaused && createElement('p.error', {}, translate(`staff.${state}`)));
    const villages = await callApi('GET', '/v1/staff/status');
    list.setItems(villages.map((village) => ({ ...village, name: village.village })));
    await waitMillis(RELOAD_PAUSE_FACTOR * (performance.now() - startMillis));
  };
  watchMessages(list.element, loadStatus)();
  return { content: createListPage(translate('staff.title'), instruction, list.element) };
}
