// Choosing the members of a new group, or of one that this node created.

import { callApi } from '../api/client.js';
import { ApiError } from '../api/errors.js';

import { createElement, createUserText } from '../dom.js';
import { translate } from '../i18n.js';
import { goBack, openTopScreen } from '../router.js';
import { changeNode, getConversation, listConnectedPeople } from '../store.js';
import {
  createChoice,
  createField,
  createForm,
  createInput,
  getName,
} from '../widgets/controls.js';
import { openFormDialog } from '../widgets/dialog.js';
import { createListPage } from '../widgets/layout.js';
import { SearchableList } from '../widgets/searchable-list.js';

const MAX_TEAM_MEMBER_COUNT = 64;
const MAX_LIST_MEMBER_COUNT = 4000;

function checkGroupSize(memberIds, isAnnounceOnly) {
  if (memberIds.length > (isAnnounceOnly ? MAX_LIST_MEMBER_COUNT : MAX_TEAM_MEMBER_COUNT)) {
    throw new ApiError(isAnnounceOnly ? 'list_too_large' : 'team_too_large');
  }
}

/** Unless `isGroup`, the selection may be empty, and has no "Select all". */
export function createPickerScreen(titleKey, submitKey, initialIds, action, options = {}) {
  const { candidates = listConnectedPeople(), isGroup = true } = options;
  const selectedIds = new Set(initialIds);
  const counter = createElement('p');
  const allCheckbox = createElement('input', { type: 'checkbox', name: 'all' });
  const isSelected = ({ contact_id: contactId }) => selectedIds.has(contactId);
  const renderCounter = () => {
    counter.textContent = translate('group.selected', { count: selectedIds.size });
    allCheckbox.checked = list.matches.length > 0 && list.matches.every(isSelected);
  };
  // After a search, it applies to the matches.
  allCheckbox.onchange = () => {
    const { checked } = allCheckbox;
    list.matches.forEach((match) => selectedIds[checked ? 'add' : 'delete'](match.contact_id));
    list.rows.querySelectorAll('input').forEach((checkbox) => (checkbox.checked = checked));
    renderCounter();
  };
  const createRow = ({ contact_id: contactId, name }) => {
    const checkbox = createElement('input', {
      type: 'checkbox',
      checked: selectedIds.has(contactId),
    });
    checkbox.onchange = () => {
      selectedIds[checkbox.checked ? 'add' : 'delete'](contactId);
      renderCounter();
    };
    return createElement('label.row.choice', {}, checkbox, createUserText('span.name', name));
  };
  const submitMembers = () => {
    if (isGroup && selectedIds.size === 0) {
      throw new ApiError('group_empty');
    }
    return action([...selectedIds]);
  };
  const list = new SearchableList('search.contacts', createRow, translate('introduce.empty'));
  list.search.addEventListener('input', renderCounter);
  // A member that has a problem now must still be removable.
  const members = initialIds.map(getConversation);
  list.setItems([...new Set([...members, ...candidates])]);
  renderCounter();
  return {
    content: createListPage(
      translate(titleKey),
      createForm(submitKey, submitMembers, [
        counter,
        isGroup && createChoice(allCheckbox, translate('group.select_all')),
      ]),
      list.element,
    ),
  };
}

function openNameDialog(memberIds) {
  const nameInput = createInput('name');
  const checkbox = createElement('input', {
    type: 'checkbox',
    checked: memberIds.length > MAX_TEAM_MEMBER_COUNT,
  });
  const detail = createElement('small', {}, translate('group.announce_only.text'));
  openFormDialog('group', {
    children: [
      createField('group.name', nameInput),
      createChoice(checkbox, [translate('group.announce_only'), detail]),
    ],
    action: () => {
      checkGroupSize(memberIds, checkbox.checked);
      return changeNode('POST', '/v1/groups', {
        name: getName(nameInput),
        member_ids: memberIds,
        announce_only: checkbox.checked,
      });
    },
    onDone: (group) => openTopScreen('chat', group.contact_id),
  });
}

export function createGroupScreen() {
  return createPickerScreen('group.title', 'action.next', [], openNameDialog);
}

export function createMembersScreen(contactId) {
  const { group } = getConversation(contactId);
  if (!group || !group.owned) {
    return null;
  }
  const initialIds = group.member_ids.filter(getConversation);
  return createPickerScreen(
    'group.change_members',
    'rename.submit',
    initialIds,
    async (selectedIds) => {
      // The members can change while this screen is open, so only the owner's edits are applied.
      const members = await callApi('GET', '/v1/groups', { contact_id: contactId });
      const keptIds = members
        .map((member) => member.contact_id)
        .filter((id) => selectedIds.includes(id) || !initialIds.includes(id));
      const addedIds = selectedIds.filter((id) => !initialIds.includes(id));
      const memberIds = [...new Set([...keptIds, ...addedIds])];
      if (memberIds.length === 0) {
        throw new ApiError('group_empty');
      }
      checkGroupSize(memberIds, group.announce_only);
      await changeNode('PUT', '/v1/groups', { contact_id: contactId, member_ids: memberIds });
      await goBack();
    },
  );
}
