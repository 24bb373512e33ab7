package org.driftpost.host.ble;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.driftpost.core.platform.RandomSource;

class FrameDecoderTest {
  @Property(tries = 100)
  void framesSurviveAnySplitOfTheStream(
      @ForAll @Size(max = 5) List<@IntRange(min = 1, max = 670) Integer> lengths,
      @ForAll @IntRange(min = 1, max = 700) int chunkBytes) {
    RandomSource random = new Random(1)::nextLong;
    List<byte[]> frames = lengths.stream().map(random::nextBytes).toList();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    frames.forEach(frame -> output.writeBytes(FrameDecoder.encodeFrame(frame, frame.length)));
    byte[] stream = output.toByteArray();
    FrameDecoder decoder = new FrameDecoder();
    List<byte[]> decoded = new ArrayList<>();

    for (int offset = 0; offset < stream.length; offset += chunkBytes) {
      byte[] chunk =
          Arrays.copyOfRange(stream, offset, Math.min(stream.length, offset + chunkBytes));
      assertThat(decoder.decodeBytes(chunk, decoded::add)).isTrue();
    }

    assertThat(decoded).containsExactlyElementsOf(frames);
  }

  @Example
  void emptyAndOversizedFramesAreInvalid() {
    for (int length : new int[] {0, FrameDecoder.MAX_FRAME_BYTES + 1}) {
      byte[] stream = FrameDecoder.encodeFrame(new byte[length], length);
      assertThat(new FrameDecoder().decodeBytes(stream, frame -> {})).isFalse();
    }
  }
}
