// The daemon's API, as openapi.json describes it.

const RECONNECT_MILLIS = 2000;

// The token arrives in the fragment. Session storage keeps it across a reload, but not in history.
function storeToken() {
  if (location.hash.length > 1) {
    sessionStorage.setItem('token', location.hash.slice(1));
    history.replaceState(null, '', '/');
  }
}
storeToken();
addEventListener('hashchange', storeToken);

async function sendRequest(path, options = {}) {
  let response;
  try {
    const authorization = `Bearer ${sessionStorage.getItem('token')}`;
    response = await fetch(path, { ...options, headers: { Authorization: authorization } });
  } catch {
    throw new Error('The daemon is not reachable.');
  }
  if (response.status === 401) {
    throw new Error("Open the address that 'driftpost chat' prints.");
  }
  if (!response.ok) {
    throw new Error((await response.json()).error);
  }
  return response;
}

/** Returns the operation's result, or throws an Error whose message is meant for the user. */
export async function callApi(method, path, parameters = {}) {
  const response = ['POST', 'PUT'].includes(method)
    ? await sendRequest(path, { method, body: JSON.stringify(parameters) })
    : await sendRequest(`${path}?${new URLSearchParams(parameters)}`, { method });
  return response.json();
}

/** Calls `listener` after each change and each lost connection. EventSource cannot send a token. */
export async function watchChanges(listener) {
  for (;;) {
    try {
      const response = await sendRequest('/v1/events');
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      let pending = '';
      for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        const events = (pending + chunk.value).split('\n\n');
        pending = events.pop();
        if (events.some((event) => event.startsWith('event: changed'))) {
          listener();
        }
      }
    } catch {
      // The listener's own requests fail too, and it reports that.
    }
    listener();
    await new Promise((resolve) => setTimeout(resolve, RECONNECT_MILLIS));
  }
}
