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

const setPosition = ({ latitude, longitude }) =>
  changeNode('PUT', '/v1/position', { latitude, longitude });

function showResult() {
  const { current_village: village, current_zone: zone } = getStatus();
  showToast(translate('position.done', { village: describePlace(village, zone) }));
  return goBack();
}

/** Returns `{latitude, longitude}`, or throws if `text` is not two such numbers. */
export function parseCoordinates(text) {
  const [latitude, longitude, ...rest] = parseNumbers(text);
  if (rest.length > 0 || !(Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180)) {
    throw new ApiError('coordinates_invalid');
  }
  return { latitude, longitude };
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
