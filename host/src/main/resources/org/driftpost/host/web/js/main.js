// Starts the page, and shows the screen of the current route.
//
// A screen is a function of the route's parameters. It returns `{content, update, close}`: its
// elements, an optional function that runs at once and after each change of the store, and an
// optional function that runs when the screen is left. It returns null if the parameters do not fit.

import { startAlarmBanner } from './alarm/banner.js';
import { createAlarmRecipientsScreen, createAlarmScreen } from './alarm/screen.js';
import { connectionChanged, getConnectionError, startClient } from './api/client.js';
import { createChatScreen } from './chat/screen.js';
import { setChildren } from './dom.js';
import { loadTranslations, translate } from './i18n.js';
import { goHome, startRouter } from './router.js';
import { createAcceptScreen, createAddScreen, createInviteScreen } from './screens/add-contact.js';
import { createBackupScreen } from './screens/backup.js';
import { createBlockedScreen } from './screens/blocked.js';
import { createContactScreen } from './screens/contact.js';
import { createColleagueScreen, createEnrollmentScreen } from './screens/enrollment.js';
import { createGroupScreen, createMembersScreen } from './screens/group.js';
import { createHelpScreen } from './screens/help.js';
import { createHomeScreen } from './screens/home.js';
import { createIntroduceScreen, createReportScreen } from './screens/introduce.js';
import { createInvitationScreen } from './screens/invitation.js';
import { createMenuScreen } from './screens/menu.js';
import { createPositionScreen } from './screens/position.js';
import { createStaffScreen } from './screens/staff.js';
import { createTravelScreen, createTripScreen } from './screens/travel.js';
import { createWarningsScreen } from './screens/warnings.js';
import { getConversation, getStatus, refreshStore, startPolling, storeChanged } from './store.js';
import { showToast } from './widgets/toast.js';

// The parameter of these routes is a contact ID. Their `update` gets its conversation.
const CONTACT_SCREENS = new Map([
  ['chat', createChatScreen],
  ['contact', createContactScreen],
  ['introduce', createIntroduceScreen],
  ['invitation', createInvitationScreen],
  ['members', createMembersScreen],
  ['report', createReportScreen],
]);
const SCREENS = new Map([
  ...CONTACT_SCREENS,
  ['accept', createAcceptScreen],
  ['add', createAddScreen],
  ['alarm', createAlarmScreen],
  ['alarm-recipients', createAlarmRecipientsScreen],
  ['backup', createBackupScreen],
  ['blocked', createBlockedScreen],
  ['colleague', createColleagueScreen],
  ['enrollment', createEnrollmentScreen],
  ['group', createGroupScreen],
  ['help', createHelpScreen],
  ['invite', createInviteScreen],
  ['menu', createMenuScreen],
  ['position', createPositionScreen],
  ['staff', createStaffScreen],
  ['travel', createTravelScreen],
  ['trip', createTripScreen],
  ['warnings', createWarningsScreen],
]);

let home = null;
let screen = {};
let contactId = null;
let shownConversation = null;

function showScreen(name, parameter) {
  const container = document.getElementById('screen');
  if (screen.close) {
    screen.close();
  }
  contactId = CONTACT_SCREENS.has(name) ? parameter : null;
  shownConversation = null;
  const isKnown = SCREENS.has(name) && (contactId === null || getConversation(contactId));
  screen = (isKnown && SCREENS.get(name)(parameter)) || {};
  const exists = Boolean(screen.content);
  if (!exists && isKnown) {
    goHome();
  }
  setChildren(container, screen.content);
  container.dataset.name = exists ? name : '';
  document.body.classList.toggle('screen-open', exists);
  updateScreens();
  const focusTarget = container.querySelector('[autofocus]') || container.querySelector('h1');
  if (focusTarget) {
    focusTarget.focus();
  }
}

function updateScreens() {
  home.update(contactId);
  const previous = shownConversation;
  shownConversation = getConversation(contactId);
  if (contactId !== null && !shownConversation) {
    // The owner removes a group, an introduction, or a contact on its own screen, and expects it.
    const isChat = document.getElementById('screen').dataset.name === 'chat';
    if (isChat && previous && !previous.group && previous.state !== 'introduced') {
      showToast(translate('chat.gone', { name: previous.name }));
    }
    goHome();
  } else if (screen.update) {
    screen.update(shownConversation);
  }
}

function renderConnection() {
  const code = getConnectionError();
  const banner = document.getElementById('connection');
  banner.hidden = !code;
  banner.textContent = code ? translate(`error.${code}`) : '';
}

function waitForFirstStatus() {
  return new Promise((resolve) => {
    const removeListener = storeChanged.addListener(() => resolve(removeListener()));
  });
}

async function startPage() {
  startClient(refreshStore);
  startPolling();
  refreshStore();
  await loadTranslations();
  connectionChanged.addListener(renderConnection);
  renderConnection();
  if (!getStatus()) {
    await waitForFirstStatus();
  }
  home = createHomeScreen();
  setChildren(document.getElementById('home'), home.content);
  storeChanged.addListener(updateScreens);
  startAlarmBanner(document.getElementById('alarms'));
  startRouter(showScreen);
}

startPage();
