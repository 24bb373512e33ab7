package org.driftpost.daemon.serial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class KissCodecTest {
  @Test
  void escapesDelimitersAndEscapes() {
    assertThat(KissCodec.encodeFrame(0, (byte) 0xc0, (byte) 0xdc, (byte) 0xdb))
        .asHexString()
        .isEqualTo("C000DBDCDCDBDDC0");
  }

  @Property(tries = 300, seed = "1")
  void decodesAFrameByteByByteAfterNoise(
      @ForAll @Size(max = 600) byte[] noise, @ForAll @Size(max = 254) byte[] payload) {
    List<byte[]> payloads = new ArrayList<>();
    KissCodec codec = new KissCodec((type, decoded) -> payloads.add(decoded));
    codec.decodeBytes(noise, noise.length);
    for (byte value : KissCodec.encodeFrame(KissCodec.DATA, payload)) {
      codec.decodeBytes(new byte[] {value}, 1);
    }
    assertThat(payloads).last().isEqualTo(payload);
  }

  @Test
  void dropsHeadlessOverlongAndMisescapedFrames() {
    List<String> frames = new ArrayList<>();
    byte[] input =
        HexFormat.of().parseHex("0001c000" + "11".repeat(255) + "c000db01c000dbc0c02307c0");
    new KissCodec((type, payload) -> frames.add(type + ":" + HexFormat.of().formatHex(payload)))
        .decodeBytes(input, input.length);
    assertThat(frames).containsExactly("35:07");
  }
}
