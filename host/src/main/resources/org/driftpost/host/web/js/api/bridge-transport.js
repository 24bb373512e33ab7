// Requests through the Android app's bridge, which needs no socket and no token.

const resolversById = new Map();
// The response to a request from before a reload must not match a new request.
let nextRequestId = Math.floor(Math.random() * 2 ** 30);

export function startTransport(onChange) {
  window.driftpostHandleChange = onChange;
  window.driftpostHandleResponse = (id, status, body) => {
    if (resolversById.has(id)) {
      resolversById.get(id)({ status, body });
      resolversById.delete(id);
    }
  };
}

export async function awaitSession() {}

/** Resolves to the response's `{status, body}`. */
export function sendRequest(method, path, parameters) {
  const id = nextRequestId++;
  return new Promise((resolve) => {
    resolversById.set(id, resolve);
    window.DriftpostBridge.sendRequest(id, method, path, JSON.stringify(parameters));
  });
}
