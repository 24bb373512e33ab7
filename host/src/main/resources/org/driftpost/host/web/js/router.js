// Navigation. Each screen and each dialog is a history entry, so Back closes one of them.
// `history.state.depth` counts the entries above the conversation list.

let showRoute = null;
let shownHash = null;
let closeDialog = null;
let resolveTraversal = null;
let traversal = Promise.resolve();
let depth = 0;

// Segments are screen names and hexadecimal IDs, which need no escaping.
const toHash = (segments) => `#/${segments.join('/')}`;

/** Calls `listener(name, ...parameters)` for the current route, and after each navigation. */
export function startRouter(listener) {
  showRoute = listener;
  addEventListener('popstate', handleHistoryChange);
  const hash = location.hash;
  if (!history.state) {
    // A link to a screen, as from a notification, gets the conversation list below it.
    history.replaceState({ depth: 0 }, '', '#/');
    if (hash.length > '#/'.length) {
      history.pushState({ depth: 1 }, '', hash);
    }
  }
  handleHistoryChange();
}

function handleHistoryChange() {
  if (!history.state) {
    // The host or the user loaded another fragment, which added an entry.
    history.replaceState({ depth: depth + 1 }, '');
  }
  depth = history.state.depth;
  if (closeDialog) {
    closeDialog();
    closeDialog = null;
  }
  if (history.state.isDialog) {
    // Forward and reload can reach the entry of a dialog that no longer exists.
    history.back();
    return;
  }
  renderRoute();
  if (resolveTraversal) {
    resolveTraversal();
    resolveTraversal = null;
  }
}

function renderRoute() {
  if (location.hash !== shownHash) {
    shownHash = location.hash;
    showRoute(...shownHash.slice('#/'.length).split('/'));
  }
}

export function openScreen(...segments) {
  history.pushState({ depth: ++depth }, '', toHash(segments));
  renderRoute();
}

/** Opens a screen directly above the conversation list. */
export async function openTopScreen(...segments) {
  await goHome();
  openScreen(...segments);
}

export function goBack() {
  return traverseBack(Math.min(1, depth));
}

export function goHome() {
  return traverseBack(depth);
}

/** Resolves once the entry `entryCount` below the current one is shown. */
function traverseBack(entryCount) {
  // A second traversal before the first one ends would go past the conversation list.
  if (entryCount > 0 && !resolveTraversal) {
    traversal = new Promise((resolve) => (resolveTraversal = resolve));
    history.go(-entryCount);
  }
  return traversal;
}

/** Adds the history entry of a dialog. `onClose` runs when that entry is left. */
export function pushDialogEntry(onClose) {
  history.pushState({ depth: ++depth, isDialog: true }, '');
  closeDialog = onClose;
}
