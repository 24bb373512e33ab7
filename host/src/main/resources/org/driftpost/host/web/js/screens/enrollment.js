// This phone's enrollment in a village, and the one-time code that enrolls a colleague.

import { ignoreApiError } from '../api/errors.js';
import { createElement } from '../dom.js';
import { translate } from '../i18n.js';
import { openScreen } from '../router.js';
import { changeNode, getStatus } from '../store.js';
import { createCodeField, createCodeView } from '../widgets/codes.js';
import { createForm, createMenuItem, createNotice, createParagraph } from '../widgets/controls.js';
import { createLiveScreen } from '../widgets/layout.js';
import { showToast } from '../widgets/toast.js';
import { describePlace } from './travel.js';

export function describeEnrollment({ state, village, zone }) {
  return translate(`enrollment.${state}`, { village: describePlace(village, zone) });
}

function createEnrollmentForm() {
  const code = createCodeField('enrollment.code', () =>
    form.querySelector('[data-key="enrollment.submit"]').click(),
  );
  const enrollPhone = async () => {
    showToast(
      describeEnrollment(await changeNode('PUT', '/v1/enrollment', { code: code.input.value })),
    );
    code.input.value = '';
  };
  const form = createForm('enrollment.submit', enrollPhone, code.content);
  return form;
}

function createBody(enrollment) {
  const { state } = enrollment;
  return [
    createElement('h2', {}, describeEnrollment(enrollment)),
    ['used', 'expired'].includes(enrollment.accepted_code)
      ? createNotice(`warning.enrollment_${enrollment.accepted_code}.text`)
      : createParagraph(`enrollment.${state}.text`),
    enrollment.courier && createParagraph('enrollment.courier'),
    enrollment.can_enroll_others &&
      createElement(
        'div.menu',
        {},
        createMenuItem('colleague.title', 'qrCode', () => openScreen('colleague')),
      ),
    state !== 'not_required' && [
      state === 'enrolled' && [
        createElement('h2', {}, translate('enrollment.moved')),
        createParagraph('enrollment.missing.text'),
      ],
      createEnrollmentForm(),
    ],
  ];
}

export function createEnrollmentScreen() {
  return createLiveScreen(translate('enrollment.title'), () => getStatus().enrollment, createBody);
}

export function createColleagueScreen() {
  let codeId = null;
  // Null until a status has listed the code.
  let lastState = null;
  const code = changeNode('POST', '/v1/enrollment-codes');
  const instruction = [createParagraph('colleague.text'), createCodeView(code, { canShare: false })];
  code.then(({ id }) => (codeId = id), ignoreApiError);
  const selectState = () => {
    if (codeId !== null) {
      // The node forgets a code only after it has finished or expired.
      const finalState = lastState === null || lastState === 'finished' ? lastState : 'expired';
      lastState = getStatus().enrollment.issued_codes[codeId] || finalState;
    }
    return lastState || 'waiting';
  };
  return createLiveScreen(translate('colleague.title'), selectState, (state) =>
    state === 'waiting' ? instruction : createParagraph(`colleague.${state}`),
  );
}
