// Where the phone is. The owner chooses a village, lets the app take a fix, or types coordinates.

import { IS_APP, callSlowApi } from '../api/client.js';
import { ApiError } from '../api/errors.js';
import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { parseNumbers } from '../numbers.js';
import { goBack } from '../router.js';
import { changeNode, getStatus, refreshStore } from '../store.js';
import {
  createButton,
  createField,
  createForm,
  createInput,
  createParagraph,
} from '../widgets/controls.js';
import { openFormDialog } from '../widgets/dialog.js';
import { createListPage } from '../widgets/layout.js';
import { showToast } from '../widgets/toast.js';
import { createVillageList } from '../widgets/village-list.js';
import { describePlace } from './travel.js';

// Spanish writes O for west.
const HEMISPHERE_LETTER = /[NSEWO]/gi;

const setPosition = ({ latitude, longitude }) =>
  changeNode('PUT', '/v1/position', { latitude, longitude });

function showResult() {
  const { current_village: village, current_zone: zone } = getStatus();
  showToast(translate('position.done', { village: describePlace(village, zone) }));
  return goBack();
}

/** Returns `{latitude, longitude}`, or null if `text` is not two such numbers. */
export function findCoordinates(text) {
  const letters = (text.match(HEMISPHERE_LETTER) || []).map((letter) => letter.toUpperCase());
  const numbers = parseNumbers(text.replace(HEMISPHERE_LETTER, ' ').replace(/[()[\]]/g, ' ').replace(/\s+,/, ', '));
  const values = numbers.map((number, index) => (/[SWO]/.test(letters[index] || '') ? -Math.abs(number) : number));
  const [latitude, longitude] = /^[EWO][NS]$/.test(letters.join('')) ? [...values].reverse() : values;
  const isValid = numbers.length === 2 && /^([NS][EWO]|[EWO][NS]|)$/.test(letters.join(''));
  return isValid && Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180 ? { latitude, longitude } : null;
}

function parseCoordinates(text) {
  const coordinates = findCoordinates(text);
  if (!coordinates) {
    throw new ApiError('coordinates_invalid');
  }
  return coordinates;
}

function openCoordinatesDialog() {
  const input = createInput('coordinates', { placeholder: '27.71, 85.32' });
  openFormDialog('coordinates', {
    children: createField('coordinates.field', input),
    action: () => setPosition(parseCoordinates(input.value)),
    onDone: showResult,
  });
}

async function takeFix() {
  if (!(await callSlowApi('POST', '/app/locate')).cancelled) {
    await refreshStore();
    await showResult();
  }
}

export function createPositionScreen() {
  const instruction = IS_APP
    ? createForm('position.locate', takeFix, createParagraph('position.app_text'))
    : [
        createParagraph('position.text'),
        createElement('div.buttons', {}, createButton('coordinates.title', openCoordinatesDialog)),
      ];
  const list = createVillageList(
    (village) => setPosition(village).then(showResult),
    translate('position.no_villages'),
  );
  return { content: createListPage(translate('position.title'), instruction, list) };
}
