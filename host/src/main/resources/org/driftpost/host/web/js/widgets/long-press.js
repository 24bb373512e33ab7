// A second action for a button that is held down, with a finger, a mouse or the space key.

// The transition of `.long-press.pressed` lasts as long.
const PRESS_MILLIS = 1500;

/** Runs `action` once `button` has been held. The release then causes no click. */
export function addLongPress(button, action) {
  let timeoutId = null;
  let hasFired = false;
  const endPress = () => {
    clearTimeout(timeoutId);
    button.classList.remove('pressed');
  };
  const startPress = () => {
    endPress();
    hasFired = false;
    button.classList.add('pressed');
    timeoutId = setTimeout(() => {
      endPress();
      hasFired = true;
      action();
    }, PRESS_MILLIS);
  };
  const handleClick = button.onclick;
  button.classList.add('long-press');
  button.onpointerdown = (event) => event.button === 0 && startPress();
  button.onkeydown = (event) => event.key === ' ' && !event.repeat && startPress();
  for (const type of ['pointerup', 'pointercancel', 'pointerleave', 'keyup', 'blur']) {
    button.addEventListener(type, endPress);
  }
  // On a touch screen, the menu of a long press would cancel the pointer.
  button.oncontextmenu = (event) => event.preventDefault();
  button.onclick = (event) => {
    if (!hasFired) {
      handleClick(event);
    }
    hasFired = false;
  };
  return button;
}
