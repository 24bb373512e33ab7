package org.driftpost.android.background;

import android.content.Context;
import android.media.AudioAttributes;
import android.media.AudioFormat;
import android.media.AudioTrack;
import android.os.VibrationEffect;
import android.os.Vibrator;
import org.jspecify.annotations.Nullable;

/**
 * Sounds and vibrates for a received alarm. A notification cannot: Android mutes one that follows
 * another within a second, and ends its sound at any later one. The tone is generated, because the
 * owner's alarm clock sound may be silent or unreadable. Thread-safe.
 */
final class AlarmRinger {
  private static final int SAMPLE_RATE_HERTZ = 8000;
  private static final int TONE_SAMPLE_COUNT = SAMPLE_RATE_HERTZ / 4;

  /** 0 is a pause. */
  private static final int[] TONE_FREQUENCIES_HERTZ = {880, 660, 880, 660, 880, 660, 0, 0};

  private static final long[] VIBRATION_PATTERN_MILLIS = {0, 1500, 500};

  /** A muted ringer does not silence this usage, and it may vibrate from the background. */
  private static final AudioAttributes ATTRIBUTES =
      new AudioAttributes.Builder()
          .setUsage(AudioAttributes.USAGE_ALARM)
          .setContentType(AudioAttributes.CONTENT_TYPE_SONIFICATION)
          .build();

  private final Vibrator vibrator;
  private @Nullable AudioTrack track;
  private boolean isClosed;

  AlarmRinger(Context context) {
    vibrator = context.getSystemService(Vibrator.class);
  }

  /** A repeat renews the vibration, which another app or the power button may have ended. */
  @SuppressWarnings("deprecation") // The replacement of vibrate needs API 33.
  synchronized void start() {
    if (isClosed) {
      return;
    }
    vibrator.vibrate(VibrationEffect.createWaveform(VIBRATION_PATTERN_MILLIS, 0), ATTRIBUTES);
    if (track == null) {
      track = createTrack();
    }
    // It requests no audio focus, so it cannot lose it. The audio server keeps the CPU awake.
    track.play();
  }

  synchronized void stop() {
    vibrator.cancel();
    if (track != null) {
      track.release();
      track = null;
    }
  }

  /** Also ignores a later {@link #start}, from a task that was already queued. */
  synchronized void close() {
    isClosed = true;
    stop();
  }

  private static AudioTrack createTrack() {
    short[] samples = new short[TONE_FREQUENCIES_HERTZ.length * TONE_SAMPLE_COUNT];
    for (int index = 0; index < samples.length; index++) {
      double cycleCount =
          (double) TONE_FREQUENCIES_HERTZ[index / TONE_SAMPLE_COUNT] * index / SAMPLE_RATE_HERTZ;
      samples[index] = (short) (Short.MAX_VALUE * Math.sin(2 * Math.PI * cycleCount));
    }
    AudioTrack track =
        new AudioTrack.Builder()
            .setAudioAttributes(ATTRIBUTES)
            .setAudioFormat(
                new AudioFormat.Builder()
                    .setSampleRate(SAMPLE_RATE_HERTZ)
                    .setEncoding(AudioFormat.ENCODING_PCM_16BIT)
                    .setChannelMask(AudioFormat.CHANNEL_OUT_MONO)
                    .build())
            .setTransferMode(AudioTrack.MODE_STATIC)
            .setBufferSizeInBytes(samples.length * Short.BYTES)
            .build();
    track.write(samples, 0, samples.length);
    track.setLoopPoints(0, samples.length, /* loopCount= */ -1);
    return track;
  }
}
