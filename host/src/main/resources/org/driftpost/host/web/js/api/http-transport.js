// Requests to the daemon. After any break, the server must prove that it knows the login key before
// it gets a token or a user's text, because another process may have taken the port.

import { waitMillis } from '../tasks.js';
import { ApiError } from './errors.js';
import { computeHmac, createRandomHex, takeKeyFromUrl } from './login-key.js';

const RECONNECT_DELAY_MILLIS = 1000;
const EVENTS_NAME = 'driftpost-events';

let tokenPromise = null;

export function startTransport(onChange) {
  takeKeyFromUrl();
  addEventListener('popstate', takeKeyFromUrl);
  watchEvents(onChange);
}

async function startSession() {
  const nonce = createRandomHex();
  const response = await fetch('v1/sessions', { method: 'POST', body: JSON.stringify({ nonce }) });
  const { run_nonce: runNonce, proof } = await response.json();
  if (!response.ok) {
    throw new ApiError('unavailable');
  }
  const expectedProof = await computeHmac(`driftpost server ${nonce} ${runNonce}`);
  if (!expectedProof || proof !== expectedProof) {
    throw new ApiError('unauthorized');
  }
  return computeHmac(`driftpost session ${runNonce}`);
}

/** Runs `request(headers)` in a session, and ends the session if it fails. */
async function runInSession(request) {
  const session = (tokenPromise = tokenPromise || startSession());
  try {
    return await request({ Authorization: `Bearer ${await session}` });
  } catch (error) {
    if (tokenPromise === session) {
      tokenPromise = null;
    }
    throw error instanceof ApiError ? error : new ApiError('unavailable');
  }
}

export function awaitSession() {
  return runInSession(() => {});
}

/** Resolves to the response's `{status, body}`. */
export function sendRequest(method, path, parameters) {
  const hasBody = ['POST', 'PUT'].includes(method);
  const url = hasBody ? `.${path}` : `.${path}?${new URLSearchParams(parameters)}`;
  const body = hasBody ? JSON.stringify(parameters) : undefined;
  return runInSession(async (headers) => {
    // With keepalive, the last draft is saved although the page unloads.
    const response = await fetch(url, { method, headers, body, keepalive: path === '/v1/drafts' });
    if (response.status === 401) {
      throw new ApiError('unavailable');
    }
    return { status: response.status, body: await response.json() };
  });
}

/**
 * Calls `onChange` for each event and each lost connection. EventSource cannot send a token.
 * A browser opens only 6 connections to one origin, so one tab reads the stream for all of them.
 * Without Web Locks, each tab reads its own.
 */
async function watchEvents(onChange) {
  const tabs = navigator.locks && new BroadcastChannel(EVENTS_NAME);
  const handleEvent = (isDisconnected) => {
    tokenPromise = isDisconnected ? null : tokenPromise;
    onChange();
  };
  const publishEvent = (isDisconnected) => {
    if (tabs) {
      tabs.postMessage(isDisconnected);
    }
    handleEvent(isDisconnected);
  };
  const relayEvents = () => {
    // The previous holder of the lock may have lost the daemon.
    tokenPromise = null;
    return runInSession((headers) => readEvents(headers, () => publishEvent(false))).catch(() =>
      publishEvent(true),
    );
  };
  if (tabs) {
    tabs.onmessage = ({ data }) => handleEvent(data);
  }
  for (;;) {
    await (tabs ? navigator.locks.request(EVENTS_NAME, relayEvents) : relayEvents());
    await waitMillis(RECONNECT_DELAY_MILLIS);
  }
}

/** Always ends with an error, since the end of the stream may be the end of the daemon. */
async function readEvents(headers, onChange) {
  const response = await fetch('v1/events', { headers });
  const reader = response.body.getReader();
  const decoder = new TextDecoder();
  let remainder = '';
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const events = (remainder + decoder.decode(chunk.value)).split('\n\n');
    remainder = events.pop();
    if (events.some((event) => event.startsWith('event: changed'))) {
      onChange();
    }
  }
  throw new ApiError('unavailable');
}
