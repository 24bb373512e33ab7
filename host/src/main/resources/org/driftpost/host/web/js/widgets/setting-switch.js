import { describeError } from '../api/errors.js';
import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { changeNode } from '../store.js';
import { createChoice } from './controls.js';
import { showToast } from './toast.js';

/** Creates the checkbox of a boolean setting of the node. */
export function createSettingSwitch(name, settings) {
  const checkbox = createElement('input', { type: 'checkbox', name, checked: settings[name] });
  checkbox.onchange = () =>
    changeNode('PUT', '/v1/settings', { [name]: checkbox.checked }).catch((error) => {
      checkbox.checked = settings[name];
      showToast(describeError(error));
    });
  const detail = createElement('small', {}, translate(`setting.${name}.text`));
  return createChoice(checkbox, [translate(`setting.${name}`), detail]);
}
