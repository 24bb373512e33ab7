// The removed contacts, whose phones stay blocked until the owner undoes it here.

import { callApi } from '../api/client.js';
import { ignoreApiError } from '../api/errors.js';
import { translate } from '../i18n.js';
import { openTopScreen } from '../router.js';
import { changeNode } from '../store.js';
import { createParagraph } from '../widgets/controls.js';
import { openMenuDialog } from '../widgets/dialog.js';
import { createAvatar, createListPage, createNameRow } from '../widgets/layout.js';
import { SearchableList } from '../widgets/searchable-list.js';

export function createBlockedScreen() {
  const loadContacts = async () => {
    const contacts = await callApi('GET', '/v1/blocks');
    const erasedName = translate('contact.removed_introducer');
    list.setItems(contacts.map((contact) => ({ ...contact, name: contact.name || erasedName })));
  };
  const openMenu = ({ contact_id, name }) =>
    openMenuDialog(name, createParagraph('unblock.text'), [
      {
        key: 'unblock.submit',
        icon: 'repeat',
        action: () =>
          changeNode('DELETE', '/v1/blocks', { contact_id }).then(() =>
            openTopScreen('chat', contact_id),
          ),
      },
      {
        key: 'blocked.erase_name',
        icon: 'trash',
        isDanger: true,
        action: () => changeNode('DELETE', '/v1/conversation', { contact_id }).then(loadContacts),
      },
    ]);
  const createRow = (contact) =>
    createNameRow(createAvatar(contact.contact_id, contact.name), contact.name, () =>
      openMenu(contact),
    );
  const list = new SearchableList('search.contacts', createRow, translate('blocked.empty'));
  loadContacts().catch(ignoreApiError);
  return {
    content: createListPage(translate('blocked.title'), createParagraph('blocked.text'), list.element),
  };
}
