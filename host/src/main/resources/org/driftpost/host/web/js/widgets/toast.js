const DURATION_MILLIS = 5000;

let timeoutId = 0;

/** Shows the result of an action for a few seconds. */
export function showToast(text) {
  const toast = Object.assign(document.getElementById('toast'), {
    textContent: text,
    hidden: false,
  });
  clearTimeout(timeoutId);
  timeoutId = setTimeout(() => (toast.hidden = true), DURATION_MILLIS);
}
