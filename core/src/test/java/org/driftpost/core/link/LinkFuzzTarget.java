package org.driftpost.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.driftpost.core.fuzz.FuzzTarget;
import org.driftpost.core.testing.SeededRandom;
import org.driftpost.core.testing.SettableClock;

/** Sends each chunk to a busy link twice: as it is, and as the plaintext of an authentic frame. */
public final class LinkFuzzTarget implements FuzzTarget {
  private static final int MTU_BYTES = Link.MIN_MTU_BYTES;

  @Override
  public List<byte[]> createSeeds() {
    return List.of(
        FuzzTarget.joinChunks(
            List.of(
                new byte[] {0, 0, 2, 7, 7, (byte) 0x80},
                new byte[] {0x41, 5, 3, 2, 9, 9},
                new byte[] {4, (byte) 0x81, 3, 9},
                new byte[] {(byte) 0xc6, 20, 1, 2, 3, 0, (byte) 0x80})));
  }

  @Override
  public void runInput(byte[] input) {
    SettableClock clock = new SettableClock();
    Random random = new Random(1);
    LinkPeer target =
        new LinkPeer(false, new LinkProperties(LinkKind.RADIO, MTU_BYTES, 680), clock, random);
    target.offerRecords(100, 0, 200, random);
    LinkHandshake handshake = new LinkHandshake(true, LinkPeer.NETWORK_KEY, new SeededRandom(2));
    byte[] first = new byte[LinkHandshake.FRAME_BYTES];
    handshake.pollTransmit(first);
    target.handleFrame(first);
    handshake.handleFrame(target.pollFrame(), LinkHandshake.FRAME_BYTES);
    FrameCipher cipher = Objects.requireNonNull(handshake.getCipher());
    for (byte[] chunk : FuzzTarget.splitChunks(input)) {
      assertThat(target.handleFrame(chunk))
          .isEqualTo(target.handshakeHash == null && Arrays.equals(chunk, first));
      byte[] frame = Arrays.copyOf(chunk, chunk.length + FrameCipher.OVERHEAD_BYTES);
      target.link.handleFrame(frame, cipher.seal(frame, chunk.length));
      clock.advanceMillis(700);
      target.link.handleTimeout();
      // At most a window of segments, a probe and an acknowledgment.
      for (int count = 1; target.pollFrame().length > 0; count++) {
        assertThat(count).isLessThanOrEqualTo(FrameFormat.WINDOW_SEGMENTS + 2);
      }
    }
    assertThat(target.receivedRecords).allMatch(record -> record.length <= Link.MAX_RECORD_BYTES);
  }
}
