package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.driftpost.core.Node;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Position;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.RelaySite;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.storage.SecureRandomSource;

/** The size of a phone's data, which real sends and encounters create. */
record BenchmarkPhone(int contactCount, int messageCount, int relayCount) {
  private static final byte[] TEXT =
      "The road to the east villages is open again, so the truck leaves at seven.".getBytes(UTF_8);
  private static final Projection PROJECTION = Projection.centerOn(0, 0);
  static final Position POSITION = PROJECTION.toPosition(1, 1);
  private static final long STORAGE_BYTES = 64_000_000;
  private static final int WRITING_CONTACT_COUNT = 40;
  private static final int MAX_ROUND_COUNT = 50;
  private static final int MESSAGES_PER_REPLY = 20;

  NetworkFile createNetwork() {
    Random random = new Random(1);
    NetworkBuilder builder = new NetworkBuilder(new byte[32], new byte[32]);
    for (int relay = 0; relay < relayCount; relay++) {
      builder.addRelay(
          new RelaySite(
              "relay" + relay,
              PROJECTION.toPosition(3 * random.nextDouble(), 3 * random.nextDouble()),
              130));
    }
    return builder.build();
  }

  /** Creates the phone in {@code path}, and the node of all its contacts in {@code peerPath}. */
  void createNodes(Path path, Path peerPath) throws IOException {
    NetworkFile network = createNetwork();
    HostedNode.create(
        path,
        null,
        Role.PHONE,
        STORAGE_BYTES,
        network,
        phone -> {
          try {
            HostedNode.create(
                peerPath, null, Role.PHONE, STORAGE_BYTES, network, peer -> fill(phone, peer));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void fill(Node phone, Node peer) {
    EnrollmentCode code =
        new KeyAuthority(new byte[32], phone.getNetwork()).issueVillageCode(POSITION);
    for (Node node : List.of(phone, peer)) {
      node.enroll(code);
      node.setPosition(POSITION);
      node.setStationary(true);
    }
    int zone = phone.getStatus().homeZone();
    for (int contact = 0; contact < contactCount; contact++) {
      byte[] secret = new SecureRandomSource().nextBytes(32);
      phone.getMessenger().importChannel("c" + contact, secret, true, zone);
      if (contact < WRITING_CONTACT_COUNT) {
        peer.getMessenger().importChannel("c" + contact, secret, false, zone);
      }
    }
    for (int contact = 0; contact < WRITING_CONTACT_COUNT; contact++) {
      for (int i = 0; i < messageCount / WRITING_CONTACT_COUNT; i++) {
        sendText(peer.getMessenger(), "c" + contact);
        if (i % MESSAGES_PER_REPLY == 0) {
          sendText(phone.getMessenger(), "c" + contact);
        }
      }
      // One round delivers only a part of so many messages.
      for (int round = 0;
          round < MAX_ROUND_COUNT
              && phone.getMessenger().getUnreadCount()
                  < (contact + 1) * (messageCount / WRITING_CONTACT_COUNT);
          round++) {
        InProcessLink.runEncounter(phone, peer);
      }
    }
    int deliveredCount = phone.getMessenger().listInbox(null, Integer.MAX_VALUE).size();
    if (deliveredCount != messageCount) {
      throw new IllegalStateException(
          "deliveredCount is " + deliveredCount + ", expected " + messageCount);
    }
  }

  static long sendText(Messenger messenger, String name) {
    return messenger.send(name, TEXT, Envelope.MAX_TTL_SECONDS, null);
  }
}
