// What the banner, the history and the alarm screen show of an alarm.

import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { changeNode } from '../store.js';

// About one metre.
const DECIMAL_COUNT = 5;

export function acknowledgeAlarm({ id }) {
  return changeNode('POST', '/v1/messages/acknowledge', { id });
}

/** The digits stay Latin, so that a map accepts the copied text. */
export function createPositionLine({ latitude, longitude }) {
  if (latitude === null) {
    return createElement('p', {}, translate('alarm.no_position'));
  }
  const text = `${latitude.toFixed(DECIMAL_COUNT)}, ${longitude.toFixed(DECIMAL_COUNT)}`;
  const coordinates = createElement('span.coordinates', { dir: 'ltr' }, text);
  return createElement('p', {}, `${translate('alarm.position')} `, coordinates);
}

/** Takes a received or a sent alarm. */
export function describeAcknowledgment(alarm) {
  const { acknowledged, acknowledged_count: count, recipient_count: total } = alarm;
  if (count > 0 && total > 1) {
    return translate('alarm.acknowledged.group', { count, total });
  }
  return translate(acknowledged || count > 0 ? 'alarm.acknowledged' : 'alarm.unacknowledged');
}
