package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.bouncycastle.util.Pack;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.crypto.Sha256;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.Design;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.core.testing.SettableClock;

/**
 * Measures the address tests of a phone with many channels, and the delivery that their budget
 * loses against an unbounded window. Real endpoints seal and open every envelope; a seeded model
 * decides when an envelope reaches the zone and which announcements hold it. Receipts and re-sends
 * are off, so that nothing hides a loss. See journal/address-ranking.md.
 */
public final class LookupBenchmark {
  private static final int HOUR_SECONDS = TestEndpoint.HOUR_SECONDS;
  private static final int DAY_SECONDS = TestEndpoint.DAY_SECONDS;
  private static final int STEP_SECONDS = 900;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int WARM_UP_DAYS = 2;
  private static final double MESSAGES_PER_CHANNEL_DAY = 1.25;
  private static final double RELAY_SHARE = 0.05;

  /** The probability that a relay announces an envelope that has reached the zone. */
  private static final double RELAY_HOLDING_PROBABILITY = 0.6;

  /** The entries of other nodes' envelopes among which each test is looked up. */
  private static final int ANNOUNCEMENT_ENTRY_COUNT = 512;

  /** The probabilities that an envelope is lost, and that a phone announces one that is not. */
  record Conditions(double lossProbability, double phoneHoldingProbability) {}

  static final Conditions DENSE = new Conditions(0.1, 0.08);
  static final Conditions LOSSY = new Conditions(0.3, 0.08);
  static final Conditions SPARSE = new Conditions(0.1, 0.02);

  /** The figures of one run. Delivery is in percent of the measured messages. */
  record Result(
      double meanTestCount,
      double meanMicros,
      double deliveredPercent,
      double unboundedPercent,
      double delivered24HoursPercent,
      double unbounded24HoursPercent) {}

  private static final class Transfer {
    byte[] envelope = new byte[0];
    boolean measured;
    long createdSeconds;
    long arrivalSeconds;
    long announcedSeconds = Long.MAX_VALUE;
    long deliveredSeconds = Long.MAX_VALUE;
  }

  private record Sender(TestEndpoint endpoint, double burstsPerDay, double delaySeconds) {}

  private final SettableClock clock = new SettableClock();
  private final Random random;
  private final Conditions conditions;
  private final TestEndpoint recipient;
  private final List<Sender> senders = new ArrayList<>();
  private final List<Transfer> transfers = new ArrayList<>();
  private final LongHashSet otherEntries;
  private long nowSeconds;
  private long announcementCount;
  private long testCount;
  private long testNanos;
  private long falseMatchCount;

  LookupBenchmark(Design design, int channelCount, Conditions conditions, long seed) {
    this.conditions = conditions;
    random = new Random(seed);
    otherEntries = LongHashSet.from(random.longs(ANNOUNCEMENT_ENTRY_COUNT).toArray());
    NetworkFile network =
        TestEndpoint.createNetworkBuilder().setDesign(design).set(Setting.RECEIPTS, 0).build();
    recipient = new TestEndpoint(clock, network, -1, 32_000_000);
    for (int i = 0; i < channelCount; i++) {
      TestEndpoint sender = new TestEndpoint(clock, network, i);
      TestEndpoint.importChannel(sender, "sender" + i, recipient, "recipient");
      // Log-normal activity with a mean of 1, in bursts with a mean length of 2.
      double activity = Math.exp(1.2 * random.nextGaussian() - 0.72);
      double delaySeconds = HOUR_SECONDS * Math.pow(48, random.nextDouble());
      senders.add(new Sender(sender, activity * MESSAGES_PER_CHANNEL_DAY / 2, delaySeconds));
    }
  }

  /** Each argument is a number of channels. */
  public static void main(String[] arguments) {
    System.out.println(
        "design   channels  loss  holding   tests      us  72 h (unbounded)  24 h (unbounded)");
    // The first run compiles the code.
    Result unused = new LookupBenchmark(Design.ZONED, 400, DENSE, 0).run(2);
    for (String argument : arguments) {
      int channelCount = Integer.parseInt(argument);
      for (Conditions conditions : List.of(DENSE, LOSSY, SPARSE)) {
        for (Design design : Design.values()) {
          int measuredDays = channelCount > 1000 ? 2 : 16;
          Result result =
              new LookupBenchmark(design, channelCount, conditions, 7).run(measuredDays);
          System.out.printf(
              "%-8s %8d %5.2f %8.2f %7.0f %7.0f  %6.2f (%6.2f)   %6.2f (%6.2f)%n",
              design,
              channelCount,
              conditions.lossProbability(),
              conditions.phoneHoldingProbability(),
              result.meanTestCount(),
              result.meanMicros(),
              result.deliveredPercent(),
              result.unboundedPercent(),
              result.delivered24HoursPercent(),
              result.unbounded24HoursPercent());
        }
      }
    }
  }

  Result run(int measuredDays) {
    long measuredEndSeconds = (long) (WARM_UP_DAYS + measuredDays) * DAY_SECONDS;
    while (nowSeconds < measuredEndSeconds + TestEndpoint.TTL_SECONDS) {
      clock.advanceSeconds(STEP_SECONDS);
      nowSeconds += STEP_SECONDS;
      long hour = nowSeconds % DAY_SECONDS / HOUR_SECONDS;
      if (hour >= 6 && hour < 21) {
        sendMessages(nowSeconds >= WARM_UP_DAYS * DAY_SECONDS && nowSeconds < measuredEndSeconds);
        announce(random.nextDouble() < RELAY_SHARE ? Role.RELAY : Role.PHONE);
      }
    }
    return new Result(
        (double) testCount / announcementCount,
        testNanos / 1000.0 / announcementCount,
        getPercent(false, TestEndpoint.TTL_SECONDS),
        getPercent(true, TestEndpoint.TTL_SECONDS),
        getPercent(false, DAY_SECONDS),
        getPercent(true, DAY_SECONDS));
  }

  private void sendMessages(boolean measured) {
    for (Sender sender : senders) {
      if (random.nextDouble() >= sender.burstsPerDay() * STEP_SECONDS / (15 * HOUR_SECONDS)) {
        continue;
      }
      // Half of the losses take a whole burst, and half a single envelope.
      boolean burstLost = random.nextDouble() < conditions.lossProbability() / 2;
      do {
        sender.endpoint().send("recipient", "message");
        Transfer transfer = new Transfer();
        transfer.envelope = sender.endpoint().envelopes.remove(0);
        transfer.measured = measured;
        transfer.createdSeconds = nowSeconds;
        long delaySeconds = (long) (sender.delaySeconds() * Math.exp(0.5 * random.nextGaussian()));
        boolean lost = random.nextDouble() < conditions.lossProbability() / 2 || burstLost;
        transfer.arrivalSeconds = lost ? Long.MAX_VALUE : nowSeconds + delaySeconds;
        transfers.add(transfer);
      } while (random.nextBoolean());
    }
  }

  private void announce(Role role) {
    double probability =
        role == Role.RELAY ? RELAY_HOLDING_PROBABILITY : conditions.phoneHoldingProbability();
    Map<Long, Transfer> announced = new HashMap<>();
    for (Transfer transfer : transfers) {
      if (transfer.arrivalSeconds <= nowSeconds
          && nowSeconds < transfer.createdSeconds + TestEndpoint.TTL_SECONDS
          && random.nextDouble() < probability) {
        transfer.announcedSeconds = Math.min(transfer.announcedSeconds, nowSeconds);
        announced.put(Envelope.getAddress(transfer.envelope, 0), transfer);
      }
    }
    recipient.runDueTasks();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    LongArrayList addresses = new LongArrayList();
    recipient.endpoint.collectExpectedAddresses(role, addresses);
    List<Transfer> matches = new ArrayList<>();
    testNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    for (int i = 0; i < addresses.size(); i++) {
      Transfer match = announced.remove(addresses.get(i));
      if (match != null) {
        matches.add(match);
        startNanos = THREADS.getCurrentThreadCpuTime();
        recipient.endpoint.collectFollowingAddresses(addresses.get(i), addresses);
        testNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
      }
    }
    timeLookups(addresses);
    for (Transfer match : matches) {
      if (recipient.endpoint.acceptEnvelope(match.envelope, 0)) {
        match.deliveredSeconds = nowSeconds;
      }
    }
    recipient.receiveTexts();
  }

  /** Times what a requester does with the addresses: one salted hash and one lookup each. */
  private void timeLookups(LongArrayList addresses) {
    byte[] salt = Sha256.hash(Pack.longToBigEndian(announcementCount++));
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long[] hashes = new long[addresses.size()];
    new AddressPrf(salt).apply(addresses.buffer, 0, hashes.length, hashes, 0);
    for (long hash : hashes) {
      falseMatchCount += otherEntries.contains(hash) ? 1 : 0;
    }
    testNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    testCount += hashes.length;
    assertThat(falseMatchCount).isZero();
  }

  private double getPercent(boolean unbounded, int limitSeconds) {
    return 100
        * transfers.stream()
            .filter(transfer -> transfer.measured)
            .mapToInt(
                transfer -> {
                  long seconds = unbounded ? transfer.announcedSeconds : transfer.deliveredSeconds;
                  return seconds - transfer.createdSeconds <= limitSeconds ? 1 : 0;
                })
            .average()
            .orElseThrow();
  }
}
