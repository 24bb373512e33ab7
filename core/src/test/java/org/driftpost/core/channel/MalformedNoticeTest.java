package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A contact's malformed notices about facts fail no command, and affect no other contact. */
class MalformedNoticeTest extends GroupFixture {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("driftpost.seedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recipientStaysReconciledAndReachable(int seed) {
    Random random = new Random(seed * 0x9e3779b97f4a7c15L);
    TestEndpoint ben = addContact("ben");
    TestEndpoint dawa = createEndpoint();
    addContact("cai");
    connect(ben, "ben", dawa, "dawa");
    alice.getMessenger().createGroup("group", List.of("ben", "cai"), seed % 2 == 0);
    MemoryStorage backup = alice.storage.copy();

    for (int round = 0; round < 12; round++) {
      switch (round % 4) {
        case 0 -> {
          replaceDevice("cai");
          alice.getMessenger().introduceContacts("ben", "cai");
          backup = alice.storage.copy();
        }
        case 1 ->
            setMembers(random.nextBoolean() ? new String[] {"cai"} : new String[] {"ben", "cai"});
        case 2 -> restore(alice, backup);
        default -> acceptGroup(ben);
      }
      clock.advanceSeconds(HOUR_SECONDS);
      for (byte[] envelope : listEnvelopesFor(ben, alice.takeEnvelopes())) {
        ben.fetch(List.of(rewritePacket(ben, envelope, packet -> mutate(packet, random))));
        assertThat(ben.endpoint.checkReconciled()).isTrue();
        ben.getMessenger().listConversations(0);
      }
      alice.fetch(ben.takeEnvelopes());
    }
    ben.restart();
    ben.send("dawa", "hello");
    dawa.fetch(ben.takeEnvelopes());

    assertThat(dawa.receiveTexts()).containsExactly("hello");
  }

  private static Packet mutate(Packet packet, Random random) {
    if (packet.getNoticeCode() >= 16 && packet.getNoticeCode() < 48 && random.nextInt(3) > 0) {
      byte[] body = packet.body();
      int start = 9 + random.nextInt(Math.max(1, body.length - 9));
      byte value = (byte) (random.nextBoolean() ? -1 : random.nextInt(256));
      for (int index = start;
          index < Math.min(body.length, start + 1 + random.nextInt(12));
          index++) {
        body[index] = value;
      }
    }
    return packet;
  }
}
