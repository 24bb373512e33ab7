import { callApi } from '../api/client.js';
import { describeError } from '../api/errors.js';
import { translate } from '../i18n.js';
import { compareNames } from '../store.js';
import { createIcon } from './icons.js';
import { createNameRow } from './layout.js';
import { SearchableList } from './searchable-list.js';
import { showToast } from './toast.js';

/** Adds the zone to each name that several villages have. */
function distinguishNames(villages) {
  const countsByName = new Map();
  villages.forEach(({ name }) => countsByName.set(name, (countsByName.get(name) || 0) + 1));
  return villages.map(({ name, ...village }) => ({
    ...village,
    name: countsByName.get(name) > 1 ? `${name} · ${translate('travel.zone', village)}` : name,
  }));
}

/** Creates a list of the network's villages. `emptyContent` shows if the network names none. */
export function createVillageList(onSelect, emptyContent) {
  const createRow = (village) =>
    createNameRow(createIcon('position'), village.name, () => onSelect(village));
  const list = new SearchableList('search.villages', createRow, emptyContent);
  callApi('GET', '/v1/villages').then(
    (villages) => list.setItems(distinguishNames(villages).sort(compareNames)),
    (error) => showToast(describeError(error)),
  );
  return list.element;
}
