package org.driftpost.core.encounter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.conscrypt.Conscrypt;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.crypto.Backend;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Setting;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.ScriptedUploader;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;

/**
 * Measures delivery from a relay that holds 60,000 envelopes, which arrive evenly over 3 days. All
 * nodes are real, and the passes use a radio link with 5% loss.
 */
public final class AnnouncementBenchmark {
  private static final int STEP_SECONDS = 1200;
  private static final int STEPS_PER_DAY = 24 * 3600 / STEP_SECONDS;
  private static final int ENVELOPES_PER_STEP = 60_000 / 3 / STEPS_PER_DAY;
  private static final int STEPS_PER_PASS = STEPS_PER_DAY / 3;
  private static final int DAY_COUNT = 7;
  private static final int CONTACT_COUNT = 30;
  private static final int PHONES_PER_PATTERN = 12;
  private static final double MESSAGES_PER_PHONE_DAY = 37.5;

  /** How a recipient passes the relay. */
  private enum Pattern {
    EVERY_8_HOURS_FOR_30_S,
    EVERY_8_HOURS_FOR_10_S,
    FOUR_PASSES_AFTER_3_DAYS
  }

  /** A recipient, with the arrival time at the relay of each message, by message ID. */
  private record Recipient(
      String name, TestDevice device, Pattern pattern, Map<Long, Long> arrivalSeconds) {}

  private final TestNetwork network;
  private final TestDevice relay;
  private final List<TestDevice> senders = new ArrayList<>();
  private final List<Recipient> recipients = new ArrayList<>();
  private final Set<Long> depositedAddresses = new HashSet<>();
  private final long startSeconds;

  private AnnouncementBenchmark(long seed) {
    network = new TestNetwork(TestNetwork.createBuilder(1).set(Setting.RECEIPTS, 0).build(), seed);
    startSeconds = getNowSeconds();
    relay = network.addDevice(Role.RELAY, 0, 20_000_000, NodeListener.NONE);
    for (int i = 0; i < CONTACT_COUNT; i++) {
      senders.add(network.addPhone(0));
    }
    for (int i = 0; i < PHONES_PER_PATTERN * Pattern.values().length; i++) {
      Recipient recipient =
          new Recipient(
              "r" + i,
              network.addPhone(0),
              Pattern.values()[i / PHONES_PER_PATTERN],
              new HashMap<>());
      recipients.add(recipient);
      for (int sender = 0; sender < CONTACT_COUNT; sender++) {
        network.connect(senders.get(sender), "s" + sender, recipient.device(), recipient.name());
      }
    }
  }

  public static void main(String[] args) {
    Backend.useProvider(Conscrypt.newProvider());
    new AnnouncementBenchmark(args.length > 0 ? Long.parseLong(args[0]) : 1).run();
  }

  private void run() {
    for (int step = 0; step < DAY_COUNT * STEPS_PER_DAY; step++) {
      network.clock.advanceSeconds(
          Math.max(0, startSeconds + (long) step * STEP_SECONDS - getNowSeconds()));
      depositEnvelopes();
      for (int i = step % STEPS_PER_PASS; i < recipients.size(); i += STEPS_PER_PASS) {
        Recipient recipient = recipients.get(i);
        if (recipient.pattern() != Pattern.FOUR_PASSES_AFTER_3_DAYS
            || step < (DAY_COUNT - 3) * STEPS_PER_DAY) {
          passRelay(recipient);
        }
      }
    }
    long returnSeconds = getNowSeconds();
    System.out.println(relay.node.getStatus().envelopeCount() + " envelopes");
    for (Pattern pattern : Pattern.values()) {
      printDelivery(pattern, returnSeconds);
    }
  }

  private void depositEnvelopes() {
    List<byte[]> envelopes = new ArrayList<>();
    for (Recipient recipient : recipients) {
      // Bursts of two messages on average, from contacts of uneven activity.
      if (network.random.nextDouble() < MESSAGES_PER_PHONE_DAY / 2 / STEPS_PER_DAY) {
        TestDevice sender =
            senders.get((int) (CONTACT_COUNT * Math.pow(network.random.nextDouble(), 3)));
        do {
          recipient
              .arrivalSeconds()
              .put(
                  sender.send(recipient.name(), "x".repeat(1 + network.random.nextInt(200))),
                  getNowSeconds());
        } while (network.random.nextInt(2) == 0);
        for (byte[] envelope :
            new ScriptedPeer(network, Role.PHONE, TestLink.WIFI)
                .acceptBatches()
                .visit(sender)
                .offeredEnvelopes) {
          if (depositedAddresses.add(Envelope.getAddress(envelope, 0))) {
            envelopes.add(envelope);
          }
        }
      }
    }
    envelopes.addAll(network.createEnvelopes(ENVELOPES_PER_STEP - envelopes.size(), 4, 0));
    ScriptedUploader.upload(network, 0, relay, envelopes);
  }

  private void passRelay(Recipient recipient) {
    int seconds = recipient.pattern() == Pattern.EVERY_8_HOURS_FOR_10_S ? 10 : 30;
    new TestLink(recipient.device(), relay, TestLink.RADIO)
        .withLoss(0.05, network.random)
        .runFor(seconds, true)
        .close();
  }

  private void printDelivery(Pattern pattern, long returnSeconds) {
    boolean away = pattern == Pattern.FOUR_PASSES_AFTER_3_DAYS;
    // The relay is full from day 3. Messages that expire during the passes are not "waiting".
    long fromSeconds = returnSeconds - Envelope.MAX_TTL_SECONDS + (away ? 3600 : -24 * 3600);
    long toSeconds = returnSeconds - (away ? 0 : 24 * 3600);
    int offeredCount = 0;
    int deliveredCount = 0;
    for (Recipient recipient : recipients) {
      if (recipient.pattern() != pattern) {
        continue;
      }
      for (int pass = 0; away && pass < 4; pass++) {
        passRelay(recipient);
      }
      Map<Long, Long> deliverySeconds = new HashMap<>();
      for (ReceivedMessage message :
          recipient.device().node.getMessenger().listInbox(null, Integer.MAX_VALUE)) {
        deliverySeconds.put(message.id(), message.deliveredSeconds());
      }
      for (Map.Entry<Long, Long> arrival : recipient.arrivalSeconds().entrySet()) {
        if (arrival.getValue() >= fromSeconds && arrival.getValue() < toSeconds) {
          long delaySeconds =
              deliverySeconds.getOrDefault(arrival.getKey(), Long.MAX_VALUE) - arrival.getValue();
          offeredCount++;
          deliveredCount += delaySeconds <= (away ? Envelope.MAX_TTL_SECONDS : 24 * 3600) ? 1 : 0;
        }
      }
    }
    System.out.printf(
        Locale.ROOT,
        "  %s: %.1f%% of %d messages%n",
        pattern,
        100.0 * deliveredCount / offeredCount,
        offeredCount);
  }

  private long getNowSeconds() {
    return network.clock.getWallMillis() / 1000;
  }
}
