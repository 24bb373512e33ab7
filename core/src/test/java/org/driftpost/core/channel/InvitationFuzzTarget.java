package org.driftpost.core.channel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import org.driftpost.core.channel.wire.Invitation;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.fuzz.FuzzTarget;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.SettableClock;

/** Accepts the input as a URI, and as the content of a URI with a valid checksum. */
public final class InvitationFuzzTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    String uri = createEndpoint(2).messenger.createInvitation("guest");
    ByteBuffer content = ByteBuffer.allocate(Invitation.ENCODED_BYTES);
    Invitation.parse(uri).encode(content);
    assertThat(createUri(content.array())).isEqualTo(uri);
    return List.of(uri.getBytes(UTF_8), content.array());
  }

  @Override
  public void runInput(byte[] input) {
    for (String uri : List.of(new String(input, UTF_8), createUri(input))) {
      FuzzedEndpoint endpoint = createEndpoint(1);
      try {
        endpoint.messenger.acceptInvitation("host", uri);
      } catch (RefusedException expected) {
        assertThat(endpoint.messenger.listContacts()).isEmpty();
        continue;
      }
      endpoint.messenger.send("host", new byte[230], 3600, null);
      endpoint.checkRestart();
    }
  }

  private static String createUri(byte[] content) {
    int checksum = (int) (Sha256.hash64(content, 0, content.length) >>> Integer.SIZE);
    byte[] bytes = ByteBuffer.allocate(content.length + 4).put(content).putInt(checksum).array();
    return "driftpost:" + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private static FuzzedEndpoint createEndpoint(long seed) {
    return new FuzzedEndpoint(new MemoryStorage(), new SettableClock(), seed);
  }
}
