package org.driftpost.core.channel;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.testing.SettableClock;

/** Times the lookup of streamed envelopes and the conversation views. Run its main method. */
final class MessengerBenchmark {
  private static final int STREAMED_COUNT = 20_000;
  private static final int REPEAT_COUNT = 41;

  private MessengerBenchmark() {}

  public static void main(String[] arguments) {
    for (int contactCount : new int[] {30, 400, 4000}) {
      measure(contactCount, 25);
    }
  }

  private static void measure(int contactCount, int messagesPerContact) {
    SettableClock clock = new SettableClock();
    NetworkFile network = TestEndpoint.createNetworkBuilder().build();
    TestEndpoint owner = new TestEndpoint(clock, network, 1, 128_000_000);
    List<byte[]> envelopes = new ArrayList<>();
    for (int index = 0; index < contactCount; index++) {
      TestEndpoint contact = new TestEndpoint(clock, network, 2 + index, 200_000);
      TestEndpoint.importChannel(owner, "owner", contact, "contact " + index);
      contact
          .getMessenger()
          .runBatch(
              () ->
                  IntStream.range(0, messagesPerContact)
                      .forEach(number -> contact.send("owner", "x".repeat(100))));
      envelopes.addAll(contact.takeEnvelopes());
    }
    for (byte[] envelope : envelopes) {
      owner.carry(List.of(envelope));
    }
    Messenger messenger = owner.getMessenger();
    long contactId = owner.getContact("contact 0").id();
    byte[] stream = new byte[STREAMED_COUNT * Envelope.getSizeClassBytes(0)];
    Random random = new Random(1);
    for (int offset = 0; offset < stream.length; offset += Envelope.getSizeClassBytes(0)) {
      byte[] envelope = Envelope.create(0, random.nextLong(), 0, 0);
      System.arraycopy(envelope, 0, stream, offset, envelope.length);
    }
    long revision = messenger.listConversations(0).revision();
    System.out.printf(
        "%d contacts, %d messages: miss %.0f ns, all conversations %.2f ms, changed ones %.2f ms, page %.2f ms, unread count %.2f ms%n",
        contactCount,
        messenger.getUnreadCount(),
        measureMillis(
                () -> {
                  for (int offset = 0;
                      offset < stream.length;
                      offset += Envelope.getSizeClassBytes(0)) {
                    owner.endpoint.acceptEnvelope(stream, offset);
                  }
                })
            * 1e6
            / STREAMED_COUNT,
        measureMillis(() -> messenger.listConversations(0)),
        measureMillis(() -> messenger.listConversations(revision)),
        measureMillis(() -> messenger.listConversation(contactId, null, false, 50)),
        measureMillis(messenger::getUnreadCount));
  }

  /** Returns the median thread CPU time. */
  private static double measureMillis(Runnable action) {
    long[] nanos = new long[REPEAT_COUNT];
    for (int repeat = 0; repeat < REPEAT_COUNT; repeat++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      action.run();
      nanos[repeat] = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    }
    Arrays.sort(nanos);
    return nanos[REPEAT_COUNT / 2] / 1e6;
  }
}
