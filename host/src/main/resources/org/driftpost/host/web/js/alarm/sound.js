// The alarm's sound in a browser, which plays nothing before the first tap or key on the page.

import { Signal } from '../tasks.js';

const TONE_FREQUENCIES_HERTZ = [880, 660, 880, 660];
const TONE_SECONDS = 0.25;
const REPEAT_SECONDS = 3;
const SAMPLE_RATE_HERTZ = 8000;

/** Notified when `isSoundBlocked` may have changed. */
export const soundChanged = new Signal();

let context = null;
let source = null;

/** The pause is part of the buffer, since a hidden tab's timers may fire only once a minute. */
function createLoop() {
  const buffer = context.createBuffer(1, REPEAT_SECONDS * SAMPLE_RATE_HERTZ, SAMPLE_RATE_HERTZ);
  const samples = buffer.getChannelData(0);
  samples.forEach((unused, index) => {
    const seconds = index / SAMPLE_RATE_HERTZ;
    const hertz = TONE_FREQUENCIES_HERTZ[Math.floor(seconds / TONE_SECONDS)] || 0;
    samples[index] = Math.sin(2 * Math.PI * hertz * seconds) / 2;
  });
  const loop = Object.assign(context.createBufferSource(), { buffer, loop: true });
  loop.connect(context.destination);
  return loop;
}

export function setSoundPlaying(isPlaying) {
  if (isPlaying && !context) {
    context = new AudioContext();
    context.onstatechange = () => soundChanged.notifyListeners();
    ['click', 'keydown'].forEach((type) => addEventListener(type, () => context.resume()));
  }
  if (isPlaying && !source) {
    source = createLoop();
    source.start();
  } else if (!isPlaying && source) {
    source.stop();
    source = null;
  }
}

export function isSoundBlocked() {
  return source !== null && context.state !== 'running';
}
