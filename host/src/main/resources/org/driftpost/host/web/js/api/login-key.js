// The page's login key. It arrives once in the URL's fragment, and is kept as a non-extractable
// CryptoKey, so that another program that later serves this origin cannot read it.

const STORE_NAME = 'keys';
const RECORD_KEY = 'login';
const KEY_FRAGMENT = /^#([0-9a-f]{64})$/;
const encoder = new TextEncoder();

let keyPromise = null;

function awaitResult(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

async function openKeyStore() {
  const request = indexedDB.open('driftpost');
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
  const database = await awaitResult(request);
  return database.transaction(STORE_NAME, 'readwrite').objectStore(STORE_NAME);
}

async function storeKey(text) {
  const algorithm = { name: 'HMAC', hash: 'SHA-256' };
  const key = await crypto.subtle.importKey('raw', encoder.encode(text), algorithm, false, [
    'sign',
  ]);
  await awaitResult((await openKeyStore()).put(key, RECORD_KEY));
  return key;
}

/** Moves a key from the fragment to the browser's storage, if the fragment holds one. */
export function takeKeyFromUrl() {
  const match = KEY_FRAGMENT.exec(location.hash);
  if (match) {
    history.replaceState(history.state, '', '#/');
    keyPromise = storeKey(match[1]);
  }
}

function toHex(bytes) {
  return [...new Uint8Array(bytes)].map((byte) => byte.toString(16).padStart(2, '0')).join('');
}

export function createRandomHex() {
  return toHex(crypto.getRandomValues(new Uint8Array(16)));
}

/** Returns the hexadecimal HMAC of `message`, or null if this browser has no key. */
export async function computeHmac(message) {
  keyPromise = keyPromise || openKeyStore().then((store) => awaitResult(store.get(RECORD_KEY)));
  const key = await keyPromise;
  return key ? toHex(await crypto.subtle.sign('HMAC', key, encoder.encode(message))) : null;
}
