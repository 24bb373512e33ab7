// A second action for a button that is held down, with a finger, a mouse or the space key.

import { guardAgainstTaps } from './tap-guard.js';

// The transition of `.long-press.pressed` lasts as long.
const PRESS_MILLIS = 1500;
const RELEASE_EVENT_TYPES = ['pointerup', 'pointercancel', 'keyup'];

/** The action may open a dialog under the finger, or move the focus to a button under the key. */
function ignoreRestOfPress() {
  const handleEvent = (event) => {
    if (event.key === ' ' || event.type === 'contextmenu') {
      event.preventDefault();
    }
    if (RELEASE_EVENT_TYPES.includes(event.type)) {
      guardAgainstTaps(document.body);
      types.forEach((type) => removeEventListener(type, handleEvent, true));
    }
  };
  const types = [...RELEASE_EVENT_TYPES, 'keydown', 'contextmenu'];
  types.forEach((type) => addEventListener(type, handleEvent, true));
}

/** Runs `action` once `button` has been held. The release then causes no click. */
export function addLongPress(button, action) {
  let timeoutId = null;
  const endPress = () => {
    clearTimeout(timeoutId);
    button.classList.remove('pressed');
  };
  const startPress = () => {
    endPress();
    button.classList.add('pressed');
    timeoutId = setTimeout(() => {
      endPress();
      ignoreRestOfPress();
      action();
    }, PRESS_MILLIS);
  };
  button.classList.add('long-press');
  button.onpointerdown = (event) => event.button === 0 && startPress();
  button.onkeydown = (event) => event.key === ' ' && !event.repeat && startPress();
  for (const type of [...RELEASE_EVENT_TYPES, 'pointerleave', 'blur']) {
    button.addEventListener(type, endPress);
  }
  // On a touch screen, the menu of a long press would cancel the pointer.
  button.oncontextmenu = (event) => event.preventDefault();
  return button;
}
