// The second tap of a double tap can land on a control that the first one has just shown.

// Longer than a double tap, and shorter than reading a question.
const GUARD_MILLIS = 500;

const shownTimesByElement = new WeakMap();

/** Makes `element` ignore taps for a moment, and returns it. Call it when the element appears. */
export function guardAgainstTaps(element) {
  shownTimesByElement.set(element, performance.now());
  return element;
}

addEventListener(
  'click',
  (event) => {
    // A slow phone handles a tap late, so the event's own time decides.
    const isGuarded = (element) => event.timeStamp < shownTimesByElement.get(element) + GUARD_MILLIS;
    if (event.composedPath().some(isGuarded)) {
      event.preventDefault();
      event.stopPropagation();
    }
  },
  { capture: true },
);
