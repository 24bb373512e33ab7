// The page's copy of the node's status and conversation list. Values are replaced, never mutated.

import { IS_APP, callApi, callSlowApi, getConnectionError } from './api/client.js';
import { ApiError, ignoreApiError } from './api/errors.js';
import { getCondition, needsDecision } from './chat/states.js';
import { Signal, coalesceCalls } from './tasks.js';

// The poll finds a hung node. Expiry raises no event, so every few polls refresh everything.
const POLL_INTERVAL_MILLIS = 5000;
const POLLS_PER_REFRESH = 6;
// The conversations and the pinned alarms show these.
const CONTACT_WARNING_CODES = ['messages_refused', 'contact_needs_decision', 'alarms_open'];
const MAX_ALARM_COUNT = 100;
const nameCollator = new Intl.Collator(undefined, { numeric: true });

/** Notified when `getStatus` or `listConversations` may have changed. */
export const storeChanged = new Signal();
/** Notified when any message may have changed. */
export const messagesChanged = new Signal();

let status = null;
let revision = null;
let conversations = [];
let alarms = null;
const conversationsById = new Map();

/** Returns null until the first response. */
export function getStatus() {
  return status;
}

/** Returns the result of `GET /v1/alarms`, or null until the first response. */
export function getAlarms() {
  return alarms;
}

/** Returns the conversations: those with an unread urgent message, those that need a decision, then the most recent. */
export function listConversations() {
  return conversations;
}

/** Returns, by name, the contacts that can be introduced or put in a group. */
export function listConnectedPeople() {
  return conversations
    .filter((contact) => !contact.group && getCondition(contact) === 'established')
    .sort(compareNames);
}

export function getConversation(contactId) {
  return conversationsById.get(contactId);
}

export function compareNames(first, second) {
  return nameCollator.compare(first.name, second.name);
}

function compareConversations(first, second) {
  const getTime = ({ last_message: message }) => (message ? message.stored : '');
  const [firstTime, secondTime] = [getTime(first), getTime(second)];
  return (
    (second.urgent_count > 0) - (first.urgent_count > 0) ||
    needsDecision(second) - needsDecision(first) ||
    (secondTime > firstTime) - (secondTime < firstTime) ||
    compareNames(first, second)
  );
}

function applyConversations(result) {
  revision = result.revision;
  if (result.complete) {
    conversationsById.clear();
  } else if (result.removed_ids.length + result.conversations.length === 0) {
    return;
  }
  result.removed_ids.forEach((contactId) => conversationsById.delete(contactId));
  result.conversations.forEach((changed) => conversationsById.set(changed.contact_id, changed));
  conversations = [...conversationsById.values()].sort(compareConversations);
}

async function fetchStatus() {
  const [nodeStatus, appStatus] = await Promise.all([
    callApi('GET', '/v1/status'),
    IS_APP && callSlowApi('GET', '/app/status').catch(ignoreApiError),
  ]);
  const appWarnings = (appStatus ? appStatus.warnings : []).map((warning) => ({
    ...warning,
    isApp: true,
  }));
  const nodeWarnings = nodeStatus.warnings.filter(
    ({ code }) => !CONTACT_WARNING_CODES.includes(code),
  );
  return { ...nodeStatus, warnings: [...appWarnings, ...nodeWarnings] };
}

/** Reloads everything. It resolves also in an outage, which the connection banner shows. */
export const refreshStore = coalesceCalls(async () => {
  messagesChanged.notifyListeners();
  try {
    const [newStatus, result, newAlarms] = await Promise.all([
      fetchStatus(),
      callApi('GET', '/v1/conversations', { include_departed: true, ...(revision && { since: revision }) }),
      callApi('GET', '/v1/alarms', { limit: MAX_ALARM_COUNT }),
    ]);
    status = newStatus;
    alarms = newAlarms;
    applyConversations(result);
  } catch (error) {
    return ignoreApiError(error);
  }
  storeChanged.notifyListeners();
});

const refreshStatus = coalesceCalls(async () => {
  status = await fetchStatus();
  storeChanged.notifyListeners();
});

/** Calls an operation that changes the node, and resolves to its result once the store shows it. */
export async function changeNode(method, path, parameters) {
  const result = await callApi(method, path, parameters).catch((error) => {
    // Enrolling gives the phone its first position.
    const needsEnrollment = ['missing', 'pending'].includes(status.enrollment.state);
    throw error.code === 'zone_unknown' && needsEnrollment ? new ApiError('not_enrolled') : error;
  });
  await refreshStore();
  return result;
}

/**
 * Runs the async `load` after each change of a message, until `element` has left the document.
 * Returns a function that requests a further run.
 */
export function watchMessages(element, load) {
  const loadOnce = coalesceCalls(() => load().catch(ignoreApiError));
  const removeListener = messagesChanged.addListener(() =>
    element.isConnected ? loadOnce() : removeListener(),
  );
  return loadOnce;
}

export function startPolling() {
  let pollCount = 0;
  setInterval(() => {
    if (document.hidden) {
      return;
    }
    if (!status || getConnectionError() || ++pollCount % POLLS_PER_REFRESH === 0) {
      refreshStore();
    } else {
      refreshStatus().catch(ignoreApiError);
    }
  }, POLL_INTERVAL_MILLIS);
  document.addEventListener('visibilitychange', () => document.hidden || refreshStore());
}
