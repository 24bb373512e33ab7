// One conversation.

import { callApi } from '../api/client.js';
import { ignoreApiError } from '../api/errors.js';
import { createElement, createRenderer } from '../dom.js';
import { translate } from '../i18n.js';
import { openScreen } from '../router.js';
import { getConversation } from '../store.js';
import { createActionButton, createButton, createIconButton, createNotice } from '../widgets/controls.js';
import { createIcon } from '../widgets/icons.js';
import { createAvatar, createHeader, createTitle } from '../widgets/layout.js';
import { Composer } from './composer.js';
import { createContactNotices, selectNoticeFields } from './contact-notice.js';
import { getDraft } from './draft.js';
import { History } from './history.js';
import { canWriteTo, isReadOnlyList } from './states.js';

/** Returns the `name` and the part `count` of the office's list that has this conversation, or null. */
async function findSplitList({ name, group }) {
  if (!(group && group.managed && group.owned && group.announce_only)) {
    return null;
  }
  const { split_lists: partsByName } = await callApi('GET', '/v1/office');
  const entry = Object.entries(partsByName).find(([, parts]) => parts.length > 1 && parts.includes(name));
  return entry ? { name: entry[0], count: entry[1].length } : null;
}

export function createChatScreen(contactId) {
  const history = new History(contactId, updateJumpButtons);
  const composer = new Composer(getDraft(contactId), () => history.jumpTo('end'));
  const title = createActionButton('button.chat-title', () => openScreen('contact', contactId));
  title.title = translate('contact.details');
  const notices = createElement('div.notices');
  const partNotice = createElement('div.notices.advisory');
  const jumpButtons = createElement('div.jump-buttons');
  let shownName = null;

  const renderTitle = createRenderer(title, (name) => [
    createAvatar(contactId, name),
    createTitle(name),
    createIcon('info'),
  ]);
  const renderNotice = createRenderer(notices, createContactNotices);
  const renderPartNotice = createRenderer(partNotice, (list) => list && createNotice('staff.list_part', list));
  const renderJumpButtons = createRenderer(jumpButtons, ([count, isAtEnd]) => [
    count > 0 &&
      createButton('chat.unread', () => history.jumpTo('unread'), {
        style: 'primary',
        values: { count },
      }),
    !isAtEnd && createIconButton('chat.newest', 'down', () => history.jumpTo('end')),
  ]);

  function updateJumpButtons() {
    const unreadCount = (getConversation(contactId) || {}).unread_count;
    const hiddenCount =
      history.page.items.length > 0 ? unreadCount - history.listVisibleUnreadIds().length : 0;
    renderJumpButtons([hiddenCount, history.isAtEnd]);
  }

  history.jumpTo('unread');
  return {
    content: [
      createHeader(title),
      notices,
      partNotice,
      createElement('div.history-frame', {}, history.element, jumpButtons),
      composer.element,
    ],
    update(conversation) {
      renderTitle(conversation.name);
      // A split renames the list.
      if (conversation.name !== shownName) {
        shownName = conversation.name;
        findSplitList(conversation).then(renderPartNotice, ignoreApiError);
      }
      renderNotice(selectNoticeFields(conversation));
      composer.element.hidden = !canWriteTo(conversation) || isReadOnlyList(conversation);
      history.element.classList.toggle('read-only', composer.element.hidden);
      notices.classList.toggle('advisory', !composer.element.hidden);
      composer.update();
      history.checkVisibleMessages();
    },
    close() {
      history.close();
      composer.close();
    },
  };
}
