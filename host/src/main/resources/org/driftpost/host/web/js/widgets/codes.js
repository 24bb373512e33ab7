// Showing and entering invitations and enrollment codes.

import { IS_APP, callApi, callSlowApi } from '../api/client.js';
import { describeError } from '../api/errors.js';
import { createElement, setChildren } from '../dom.js';
import { translate } from '../i18n.js';
import { createButton, createField, createInput } from './controls.js';
import { showToast } from './toast.js';

/** Unlike `navigator.clipboard`, a copy command needs no permission in a WebView. */
export function copyText(text) {
  const handleCopy = (event) => {
    event.clipboardData.setData('text/plain', text);
    event.preventDefault();
  };
  document.addEventListener('copy', handleCopy);
  const isCopied = document.execCommand('copy');
  document.removeEventListener('copy', handleCopy);
  showToast(translate(isCopied ? 'code.copied' : 'error.other'));
}

function drawQrCode(rows) {
  const size = rows.length;
  const label = translate('code.qr_code');
  const canvas = createElement('canvas.qr-code', {
    width: size,
    height: size,
    role: 'img',
    'aria-label': label,
  });
  const context = canvas.getContext('2d');
  rows.forEach((row, y) =>
    [...row].forEach((module, x) => {
      context.fillStyle = module === '1' ? '#000' : '#fff';
      context.fillRect(x, y, 1, 1);
    }),
  );
  return canvas;
}

/** Creates an element that shows the `uri` of a request's result, as a QR code and as text. */
export function createCodeView(resultPromise, { canShare, nextButton }) {
  const view = createElement('div');
  const showCode = async ({ uri: text }) => {
    const { rows } = await callApi('POST', '/v1/qr-codes', { text });
    const shareText = () => callSlowApi('POST', '/app/share', { text });
    const buttons = createElement(
      'div.buttons',
      {},
      createButton('action.copy', () => copyText(text), { icon: 'copy' }),
      IS_APP && canShare && createButton('code.share', shareText, { icon: 'share' }),
      nextButton,
    );
    setChildren(view, drawQrCode(rows), buttons, createElement('p.code', {}, text));
  };
  resultPromise
    .then(showCode)
    .catch((error) => setChildren(view, createElement('p.error', {}, describeError(error))));
  return view;
}

/** Returns a field for a pasted code, with a scan button in the app. `onScan` follows a scan. */
export function createCodeField(labelKey, onScan) {
  const input = createInput(
    'code',
    { rows: 3, autocapitalize: 'off', spellcheck: false },
    'textarea',
  );
  const scanCode = async () => {
    const { text } = await callSlowApi('POST', '/app/scan');
    if (text) {
      input.value = text;
      onScan();
    }
  };
  const scanButton =
    IS_APP && createButton('code.scan', scanCode, { style: 'primary', icon: 'scan' });
  return {
    input,
    content: [
      scanButton && createElement('div.buttons', {}, scanButton),
      createField(labelKey, input),
    ],
  };
}
