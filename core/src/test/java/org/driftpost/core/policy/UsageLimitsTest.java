package org.driftpost.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.Consumer;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.Counters;
import org.driftpost.core.model.Role;
import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.testing.ScriptedPeer;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestLink;
import org.driftpost.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A phone meets a peer with new, rare copies every half hour for two days. */
@Execution(ExecutionMode.CONCURRENT)
class UsageLimitsTest {
  private static final int DAY_COUNT = 2;
  private static final int ENCOUNTERS_PER_DAY = 48;

  private record Usage(double airtimeSeconds, long writtenBytes, int storedCount) {}

  @ParameterizedTest
  @CsvSource({"RADIO, 2700, 254, 120", "BLE, 22000, 1200, 60", "WIFI, 250000, 1200, 10"})
  void lowerAirtimeLimitLowersAirtime(
      LinkKind kind, int bytesPerSecond, int mtuBytes, int limitSeconds) {
    LinkProperties link = new LinkProperties(kind, mtuBytes, bytesPerSecond);

    Usage usual = measureDailyUsage(link, UsageLimits.DEFAULT);
    Usage limited =
        measureDailyUsage(
            link,
            kind == LinkKind.WIFI
                ? new UsageLimits(86_400, limitSeconds, UsageLimits.DEFAULT.flashBytes())
                : new UsageLimits(limitSeconds, 86_400, UsageLimits.DEFAULT.flashBytes()));
    assertThat(usual.airtimeSeconds()).isGreaterThan(4.0 * limitSeconds);
    assertThat(limited.airtimeSeconds()).isLessThan(2.0 * limitSeconds);
  }

  @Test
  void bleIsNotChargedToTheWifiLimit() {
    LinkProperties link = new LinkProperties(LinkKind.BLE, 1200, 22_000);
    UsageLimits defaults = UsageLimits.DEFAULT;

    assertThat(
            measureDailyUsage(
                    link, new UsageLimits(defaults.radioSeconds(), 1, defaults.flashBytes()))
                .airtimeSeconds())
        .isEqualTo(measureDailyUsage(link, defaults).airtimeSeconds());
  }

  @ParameterizedTest
  @CsvSource({"22000, true", "100000, false"})
  void airtimeIsChargedAtTheRateThatABleLinkSustains(int actualBytesPerSecond, boolean throttled) {
    LinkProperties nominal = new LinkProperties(LinkKind.BLE, 670, 22_000);
    LinkProperties actual = new LinkProperties(LinkKind.BLE, 670, actualBytesPerSecond);
    TestNetwork network = new TestNetwork(TestNetwork.createBuilder(2).build(), 1);
    TestDevice phone = network.addPhone(0);
    phone.node.setUsageLimits(new UsageLimits(80, 360, UsageLimits.DEFAULT.flashBytes()));
    ScriptedPeer sender =
        new ScriptedPeer(network, Role.PHONE, nominal)
            .setSites(0, 0)
            .ignoreOffers()
            .sendCopies(network.createEnvelopes(8000, 6, network.getZone(0)), 1);

    // 1.2 MB take 53 s at the nominal rate, and throttling starts at 40 s.
    new TestLink(network.clock, actual, sender, phone.node.startEncounter(nominal))
        .runAndClose(Integer.MAX_VALUE);

    ScriptedPeer next = new ScriptedPeer(network, Role.PHONE, nominal).setSites(0, 0).visit(phone);
    assertThat(next.claims.get(0).throttle() > 0).isEqualTo(throttled);
  }

  @Test
  void lowerFlashLimitLowersWrites() {
    int limitBytes = 1_000_000;
    UsageLimits defaults = UsageLimits.DEFAULT;

    Usage usual = measureDailyUsage(TestLink.WIFI, defaults);
    Usage limited =
        measureDailyUsage(
            TestLink.WIFI,
            new UsageLimits(defaults.radioSeconds(), defaults.wifiSeconds(), limitBytes));

    assertThat(usual.writtenBytes()).isGreaterThan(3L * limitBytes);
    assertThat(limited.writtenBytes()).isLessThan(limitBytes);
  }

  @Test
  void killsDoNotResetTheLimits() {
    UsageLimits limits = new UsageLimits(10, 10, 1_000_000);

    Usage expected = measureDailyUsage(TestLink.WIFI, limits);
    Usage actual =
        measureDailyUsage(
            TestLink.WIFI,
            limits,
            phone -> {
              phone.node.runDueTasks();
              phone.restartAfterProcessKill();
            });

    assertThat(actual.storedCount()).isCloseTo(expected.storedCount(), withinPercentage(10));
  }

  @ParameterizedTest
  @CsvSource({"10, 400000000", "360, 1000000"})
  void staysThatLapseBetweenFixesInOneZoneDoNotResetTheLimits(int wifiSeconds, long flashBytes) {
    UsageLimits limits = new UsageLimits(10, wifiSeconds, flashBytes);

    Usage expected = measureDailyUsage(TestLink.WIFI, limits);
    Usage actual = measureDailyUsage(TestLink.WIFI, limits, phone -> phone.setFix(0));

    // A claim applies the limits, so the round that reaches one may still bring its 400 copies.
    assertThat(actual.storedCount()).isLessThanOrEqualTo(expected.storedCount() + 400);
    assertThat(actual.airtimeSeconds()).isLessThan(1.1 * expected.airtimeSeconds());
  }

  @Test
  void linkThatStaysUpPausesAtTheLimitExceptForTheOwnersMessages() {
    TestNetwork network = new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);
    TestDevice phone = network.addPhone(0);
    TestDevice neighbor = network.addPhone(0);
    network.connect(neighbor, "neighbor", network.addPhone(0), "friend");
    network.connect(neighbor, "neighbor", phone, "phone");
    phone.node.setUsageLimits(new UsageLimits(3600, 2, UsageLimits.DEFAULT.flashBytes()));
    TestLink link = new TestLink(phone, neighbor, TestLink.WIFI);
    for (int i = 0; i < 200; i++) {
      neighbor.send("friend", "message " + i);
      link.runFor(1, false);
    }
    assertThat(getFrameBytes(phone)).isLessThan(2.2 * TestLink.WIFI.bytesPerSecond());

    phone.send("neighbor", "hello");
    link.runFor(3, false);
    assertThat(neighbor.receiveTexts()).containsExactly("hello");

    neighbor.send("phone", "reply");
    phone.node.setUsageLimits(UsageLimits.DEFAULT);
    link.runFor(3, false);
    assertThat(phone.receiveTexts()).containsExactly("reply");
  }

  @Test
  void restartsBetweenStaysInOneZoneDoNotResetTheLimits() {
    UsageLimits limits = new UsageLimits(10, 10, UsageLimits.DEFAULT.flashBytes());

    Usage expected = measureDailyUsage(TestLink.WIFI, limits);
    Usage actual =
        measureDailyUsage(
            TestLink.WIFI,
            limits,
            phone -> {
              phone.setFix(0);
              phone.restart();
              phone.setFix(0);
            });

    assertThat(actual.storedCount()).isCloseTo(expected.storedCount(), withinPercentage(10));
  }

  /** A relay would recognize the phone that it has drained, or one with a lower limit. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void airtimeLimitBindsRelayVisits() {
    TestNetwork network = new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);
    TestDevice phone = network.addPhone(0);
    TestDevice relay = network.addRelay(0);
    int limitSeconds = 2;
    phone.node.setUsageLimits(
        new UsageLimits(3600, limitSeconds, UsageLimits.DEFAULT.flashBytes()));

    for (int visit = 0; visit < 6; visit++) {
      network.meet(phone, relay);
    }

    assertThat(getFrameBytes(phone) / TestLink.WIFI.bytesPerSecond()).isLessThan(2 * limitSeconds);
  }

  private static double getFrameBytes(TestDevice phone) {
    Counters counters = phone.node.getCounters();
    return counters.get(Counter.FRAME_BYTES_SENT) + counters.get(Counter.FRAME_BYTES_RECEIVED);
  }

  private static Usage measureDailyUsage(LinkProperties link, UsageLimits limits) {
    return measureDailyUsage(link, limits, phone -> {});
  }

  private static Usage measureDailyUsage(
      LinkProperties link, UsageLimits limits, Consumer<TestDevice> afterEncounter) {
    TestNetwork network = new TestNetwork(TestNetwork.createUnbundledBuilder(2).build(), 1);
    TestDevice phone = network.addPhone(0);
    phone.node.setUsageLimits(limits);
    for (int i = 0; i < DAY_COUNT * ENCOUNTERS_PER_DAY; i++) {
      TestDevice peer = network.addPhone(0);
      network
          .createPeer(0, 0)
          .sendCopies(
              network.createEnvelopes(link.isFast() ? 400 : 100, 14, network.getZone(0)), 0.25f)
          .visit(peer);
      new TestLink(phone, peer, link).runFor(30, true).close();
      network.clock.advanceSeconds(24 * 3600 / ENCOUNTERS_PER_DAY);
      afterEncounter.accept(phone);
    }
    return new Usage(
        getFrameBytes(phone) / link.bytesPerSecond() / DAY_COUNT,
        phone.storage.getWrittenBytes() / DAY_COUNT,
        phone.getCounts().size());
  }
}
