// An encrypted backup of the whole node.

import { IS_APP, callSlowApi } from '../api/client.js';
import { ApiError } from '../api/errors.js';
import { createElement, setChildren } from '../dom.js';
import { translate } from '../i18n.js';
import { createField, createForm, createInput, createParagraph } from '../widgets/controls.js';
import { createPage } from '../widgets/layout.js';

const MIN_PASSPHRASE_LENGTH = 8;

export function createBackupScreen() {
  const [passphrase, repetition] = ['passphrase', 'repetition'].map((name) =>
    createInput(name, { type: 'password', autocomplete: 'new-password' }),
  );
  const saveBackup = async () => {
    // A phone's keyboard adds a space after a word, which the masked field hides.
    const secret = passphrase.value.trim();
    if ([...secret.replace(/\s+/g, ' ')].length < MIN_PASSPHRASE_LENGTH) {
      throw new ApiError('passphrase_short');
    }
    if (secret !== repetition.value.trim()) {
      throw new ApiError('passphrase_differs');
    }
    const result = await callSlowApi('POST', IS_APP ? '/app/backup' : '/v1/backups', {
      passphrase: secret,
    });
    if (!result.cancelled) {
      const file = result.file && createElement('p.code', {}, result.file);
      setChildren(
        body,
        createElement('h2', {}, translate('backup.saved')),
        createParagraph('backup.copy'),
        file,
      );
    }
  };
  const form = createForm('backup.submit', saveBackup, [
    createParagraph('backup.text'),
    createField('backup.passphrase', passphrase),
    createField('backup.repetition', repetition),
  ]);
  const body = createElement('div', {}, form);
  return { content: createPage(translate('backup.title'), body) };
}
