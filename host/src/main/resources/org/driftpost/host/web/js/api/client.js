// The node's API (openapi.json) over either transport, and the state of the connection.
// Requests have no timeout: both transports are local, so a request ends when the node answers or
// dies, and one that was abandoned could still take effect later, out of order.

import { Signal } from '../tasks.js';
import * as bridgeTransport from './bridge-transport.js';
import { ApiError, isOutage } from './errors.js';
import * as httpTransport from './http-transport.js';

const STALL_MILLIS = 2500;

/** Whether the page runs in the Android app, which also serves the paths under `/app`. */
export const IS_APP = 'DriftpostBridge' in window;
const transport = IS_APP ? bridgeTransport : httpTransport;

export const connectionChanged = new Signal();
let connectionError = null;

export const startClient = transport.startTransport;

/** Returns null, or the error code `stalled`, `unavailable` or `unauthorized`. */
export function getConnectionError() {
  return connectionError;
}

function setConnectionError(code) {
  if (code !== connectionError) {
    connectionError = code;
    connectionChanged.notifyListeners();
  }
}

/** Resolves once a request would be dispatched at once. After an ApiError, none was dispatched. */
export async function awaitConnection() {
  const timeoutId = setTimeout(() => setConnectionError('stalled'), STALL_MILLIS);
  try {
    await transport.awaitSession();
  } catch (error) {
    setConnectionError(error.code);
    throw error;
  } finally {
    clearTimeout(timeoutId);
  }
}

/** As `callApi`, for an operation that is slow by design or waits for the user. */
export async function callSlowApi(method, path, parameters = {}) {
  const { status, body } = await transport.sendRequest(method, path, parameters);
  if (status !== 200) {
    throw new ApiError(status === 503 ? 'unavailable' : body.code);
  }
  return body;
}

/** Returns the operation's result, or throws an ApiError. */
export async function callApi(method, path, parameters) {
  const timeoutId = setTimeout(() => setConnectionError('stalled'), STALL_MILLIS);
  try {
    const result = await callSlowApi(method, path, parameters);
    setConnectionError(null);
    return result;
  } catch (error) {
    setConnectionError(isOutage(error) ? error.code : null);
    throw error;
  } finally {
    clearTimeout(timeoutId);
  }
}
