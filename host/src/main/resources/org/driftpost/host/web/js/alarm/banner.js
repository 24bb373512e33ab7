// The received alarms, which stay above every screen until a person acknowledges them.

import { IS_APP } from '../api/client.js';
import { createElement, createListRenderer, createUserText } from '../dom.js';
import { formatDayAndTime, translate } from '../i18n.js';
import { getAlarms, storeChanged } from '../store.js';
import { createButton, createParagraph } from '../widgets/controls.js';
import { guardAgainstTaps } from '../widgets/tap-guard.js';
import { acknowledgeAlarm, createPositionLine } from './details.js';
import { isSoundBlocked, setSoundPlaying, soundChanged } from './sound.js';

function createAlarm(alarm) {
  const { from, author, text, created } = alarm;
  const title = author
    ? translate('alarm.from.group', { name: author, group: from })
    : translate('alarm.from', { name: from });
  return createElement(
    'article',
    {},
    createElement(
      'div',
      {},
      createElement('h2', {}, title),
      createUserText('p.text', text),
      createPositionLine(alarm),
      createElement('small', {}, formatDayAndTime(created)),
    ),
    createButton('alarm.acknowledge', () => acknowledgeAlarm(alarm), { style: 'primary' }),
  );
}

export function startAlarmBanner(container) {
  const list = createElement('div');
  const counter = createElement('p.alarm-count');
  const soundNote = createParagraph('alarm.sound_blocked');
  const renderList = createListRenderer(list, createAlarm);
  let shownIds = '';
  const renderBanner = () => {
    const { received, received_count: count } = getAlarms();
    renderList(received.map((alarm) => ({ ...alarm, unread: undefined })).reverse());
    counter.hidden = count < 2;
    counter.textContent = translate('alarm.open_count', { count });
    // In the app, the notification sounds.
    setSoundPlaying(!IS_APP && received.length > 0);
    soundNote.hidden = !isSoundBlocked();
    const ids = received.map(({ id }) => id).join();
    if (ids !== shownIds) {
      // A tap that was meant for something else must not acknowledge an alarm unseen.
      shownIds = ids;
      guardAgainstTaps(container);
    }
  };
  container.append(counter, list, soundNote);
  [storeChanged, soundChanged].forEach((signal) => signal.addListener(renderBanner));
  renderBanner();
}
