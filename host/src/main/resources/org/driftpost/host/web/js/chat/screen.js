// One conversation.

import { createElement, createRenderer } from '../dom.js';
import { translate } from '../i18n.js';
import { openScreen } from '../router.js';
import { getConversation } from '../store.js';
import { createActionButton, createButton, createIconButton } from '../widgets/controls.js';
import { createIcon } from '../widgets/icons.js';
import { createAvatar, createHeader, createTitle } from '../widgets/layout.js';
import { Composer } from './composer.js';
import { createContactNotices, selectNoticeFields } from './contact-notice.js';
import { getDraft } from './draft.js';
import { History } from './history.js';
import { canWriteTo, isReadOnlyList } from './states.js';

export function createChatScreen(contactId) {
  const history = new History(contactId, updateJumpButtons);
  const composer = new Composer(getDraft(contactId), () => history.jumpTo('end'));
  const title = createActionButton('button.chat-title', () => openScreen('contact', contactId));
  title.title = translate('contact.details');
  const notices = createElement('div.notices');
  const jumpButtons = createElement('div.jump-buttons');

  const renderTitle = createRenderer(title, (name) => [
    createAvatar(contactId, name),
    createTitle(name),
    createIcon('info'),
  ]);
  const renderNotice = createRenderer(notices, createContactNotices);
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
      createElement('div.history-frame', {}, history.element, jumpButtons),
      composer.element,
    ],
    update(conversation) {
      renderTitle(conversation.name);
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
