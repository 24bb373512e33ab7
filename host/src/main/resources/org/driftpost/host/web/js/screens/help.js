// How messages travel, and what their states mean.

import { MESSAGE_STATE_ICONS } from '../chat/states.js';
import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { createParagraph } from '../widgets/controls.js';
import { createIcon } from '../widgets/icons.js';
import { createPage } from '../widgets/layout.js';

function createTopic(topic) {
  return [
    createElement('h2', {}, translate(`help.${topic}`)),
    createParagraph(`help.${topic}.text`),
  ];
}

function createStateLegend([state, icon]) {
  const detail = createElement('small', {}, translate(`state.${state}.text`));
  return createElement(
    'div.menu-item',
    {},
    createIcon(icon),
    createElement('span', {}, translate(`state.${state}`), detail),
  );
}

export function createHelpScreen() {
  const legend = createElement(
    'div.menu',
    {},
    Object.entries(MESSAGE_STATE_ICONS).map(createStateLegend),
  );
  return {
    content: createPage(
      translate('help.title'),
      createTopic('delivery'),
      legend,
      createTopic('lost_phone'),
    ),
  };
}
