// Trips, and the settings for travelling.

import { IS_APP } from '../api/client.js';
import { ApiError } from '../api/errors.js';
import { createElement } from '../dom.js';
import { formatDayAndTime, formatDigits, translate } from '../i18n.js';
import { parseNumbers } from '../numbers.js';
import { goBack, openScreen } from '../router.js';
import { changeNode, getStatus } from '../store.js';
import {
  createButton,
  createField,
  createForm,
  createInput,
  createMenuItem,
  createNotice,
  createParagraph,
} from '../widgets/controls.js';
import { openChoiceDialog } from '../widgets/dialog.js';
import { createListPage, createLiveScreen } from '../widgets/layout.js';
import { createSettingSwitch } from '../widgets/setting-switch.js';
import { createVillageList } from '../widgets/village-list.js';

const TRIP_DAY_COUNTS = [1, 2, 3, 7, 14];
const DEFAULT_TRIP_DAY_COUNT = 3;
const DAY_MILLIS = 86400000;

/** Returns the name of a village. A network that names none has only zone numbers. */
export function describePlace(village, zone) {
  return (
    village || (zone === null ? translate('travel.unknown') : translate('travel.zone', { zone }))
  );
}

export function describeTrip({ village, zone, until }) {
  return translate('trip.summary', {
    village: describePlace(village, zone),
    time: formatDayAndTime(until),
  });
}

/** Both answers have the same style, so that neither looks expected. */
export function createCarryQuestion() {
  const createAnswer = (key, isPrivate) =>
    createButton(key, () => changeNode('PUT', '/v1/settings', { private_travel: isPrivate }));
  const notice = createNotice('carry.text', {}, createAnswer('carry.yes', false), createAnswer('carry.no', true));
  notice.prepend(createElement('h2', {}, translate('carry.title')));
  return notice;
}

function createBody({ trip, place, settings }) {
  const menu = [
    createMenuItem('position.title', 'position', () => openScreen('position'), { detail: place }),
    createMenuItem(trip ? 'trip.change' : 'trip.title', 'trip', () => openScreen('trip'), {
      detail: trip ? describeTrip(trip) : translate('trip.detail'),
    }),
    trip && createMenuItem('trip.end', 'cancel', () => changeNode('DELETE', '/v1/trip')),
  ];
  return [
    createElement('div.menu', {}, menu),
    createSettingSwitch('private_travel', settings),
    // The app has its own fixes, but a chosen village holds until the next one, or until sensed travel.
    (!IS_APP || settings.stationary) && createSettingSwitch('stationary', settings),
  ];
}

export function createTravelScreen() {
  const selectValue = () => {
    const { trip, settings, current_village: village, current_zone: zone } = getStatus();
    return { trip, settings, place: describePlace(village, zone) };
  };
  return createLiveScreen(translate('travel.title'), selectValue, createBody);
}

function openDurationDialog({ name, zone }) {
  const getEndTime = (dayCount) =>
    new Date(Date.parse(getStatus().time) + dayCount * DAY_MILLIS).toISOString();
  openChoiceDialog('duration', {
    values: { village: describePlace(name, zone) },
    choices: TRIP_DAY_COUNTS.map((count) => [count, translate('format.days', { count })]),
    initialChoice: DEFAULT_TRIP_DAY_COUNT,
    action: (dayCount) => changeNode('PUT', '/v1/trip', { zone, until: getEndTime(dayCount) }),
    onDone: goBack,
  });
}

function createZoneForm() {
  const input = createInput('zone', { inputMode: 'numeric', placeholder: formatDigits(0) });
  const chooseZone = () => {
    const [zone, ...rest] = parseNumbers(input.value);
    if (rest.length > 0 || !Number.isInteger(zone) || zone < 0 || zone >= getStatus().zone_count) {
      throw new ApiError('zone_invalid');
    }
    openDurationDialog({ zone });
  };
  return createForm('action.next', chooseZone, createField('trip.zone', input));
}

export function createTripScreen() {
  const fallback = getStatus().zone_count > 1 ? createZoneForm() : translate('trip.one_zone');
  const list = createVillageList(openDurationDialog, fallback);
  return { content: createListPage(translate('trip.title'), createParagraph('trip.text'), list) };
}
