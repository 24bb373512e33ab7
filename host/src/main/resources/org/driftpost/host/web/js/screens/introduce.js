// Telling other contacts about one contact: an introduction, or a report that its phone is replaced.
// Both screens stay open, so that several contacts can be told in a row.

import { translate } from '../i18n.js';
import { changeNode, getConversation, listConnectedPeople } from '../store.js';
import { createParagraph } from '../widgets/controls.js';
import { openFormDialog } from '../widgets/dialog.js';
import { createAvatar, createListPage, createNameRow } from '../widgets/layout.js';
import { SearchableList } from '../widgets/searchable-list.js';
import { showToast } from '../widgets/toast.js';

/** `key` prefixes the screen's translation keys, and `action` gets the chosen contact's ID. */
function createRecipientScreen(key, contactId, action) {
  const contact = getConversation(contactId);
  const confirmChoice = (other) => {
    const values = { name: contact.name, other: other.name };
    openFormDialog(key, {
      children: createParagraph(`${key}.confirm`, values),
      action: () => action(other.contact_id),
      onDone: () => showToast(translate(`${key}.done`, values)),
    });
  };
  const createRow = (other) =>
    createNameRow(createAvatar(other.contact_id, other.name), other.name, () =>
      confirmChoice(other),
    );
  const list = new SearchableList('search.contacts', createRow, translate('introduce.empty'));
  list.setItems(listConnectedPeople().filter((other) => other !== contact));
  return {
    content: createListPage(
      translate(`${key}.title`),
      createParagraph(`${key}.text`, contact),
      list.element,
    ),
  };
}

export function createIntroduceScreen(contactId) {
  return createRecipientScreen('introduce', contactId, (otherId) =>
    changeNode('POST', '/v1/introductions', { first_id: contactId, second_id: otherId }),
  );
}

export function createReportScreen(contactId) {
  return createRecipientScreen('report', contactId, (otherId) =>
    changeNode('POST', '/v1/replacement-reports', {
      replaced_id: contactId,
      recipient_id: otherId,
    }),
  );
}
