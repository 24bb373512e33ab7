package org.driftpost.host.ble;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.driftpost.core.model.Role;
import org.driftpost.host.ble.BleTestBed.Device;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * From its next token on, phones with different stores and histories but equal randomness dial the
 * same advertisers at the same times. The advertisers have no key.
 */
class DialPrivacyTest {
  private static final int TOKEN_COUNT = 20;
  private static final int HISTORY_COUNT = 12;
  private static final long MINUTE_MILLIS = 60_000;

  /** The dialed advertiser, and the time since the phone changed its token. */
  private record Dial(int advertiserIndex, long delayMillis) {}

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void dialsDoNotDependOnHistory(boolean active) throws IOException {
    List<Dial> expected = recordDialsAfterHistory(0, active);
    assertThat(expected).hasSizeGreaterThan(active ? DialPolicy.DIAL_BURST_COUNT : 1);

    for (int seed = 1; seed <= HISTORY_COUNT; seed++) {
      assertThat(recordDialsAfterHistory(seed, active)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  /** With seed 0 the phone has met nobody. */
  private List<Dial> recordDialsAfterHistory(int seed, boolean active) throws IOException {
    try (BleTestBed bed = new BleTestBed(directory, seed)) {
      Random random = new Random(seed);
      Device phone = bed.addDevice(Role.PHONE, 0);
      List<SimulatedRadio> advertisers =
          Stream.generate(() -> bed.air.addPhoneRadio(0, () -> {})).limit(TOKEN_COUNT).toList();
      List<Device> colleagues = new ArrayList<>();
      while (colleagues.size() < seed % 4) {
        colleagues.add(bed.addDevice(Role.PHONE, 0));
        phone.sendTo(colleagues.get(colleagues.size() - 1), random.nextInt(50));
      }
      if (seed > 0) {
        recordDials(bed, advertisers, (1 + random.nextInt(20)) * MINUTE_MILLIS);
      }
      advertisers.forEach(SimulatedRadio::close);
      colleagues.forEach(colleague -> colleague.radio.close());
      colleagues.forEach(colleague -> colleague.asleep = true);
      assertThat(bed.runUntil(() -> !phone.transport.isBusy(), MINUTE_MILLIS)).isTrue();

      // Switching Bluetooth off and on changes the token at once, so no state has time to decay.
      phone.radio.close();
      phone.transport.resetBackoff();
      phone.setActive(active);
      phone.transportRandom.setSeed(0);
      bed.air.random.setSeed(0);
      return recordDials(bed, advertisers, 20 * MINUTE_MILLIS);
    }
  }

  private static List<Dial> recordDials(
      BleTestBed bed, List<SimulatedRadio> advertisers, long durationMillis) {
    for (int index = 0; index < TOKEN_COUNT; index++) {
      advertisers.get(index).batteryExempt = true;
      advertisers.get(index).restart(index, 0);
    }
    List<Dial> dials = new ArrayList<>();
    long startMillis = bed.air.getMonotonicMillis();
    bed.runUntil(
        () -> {
          for (int index = 0; index < TOKEN_COUNT; index++) {
            BleChannel channel = advertisers.get(index).pollAcceptedChannel();
            if (channel != null) {
              dials.add(new Dial(index, bed.air.getMonotonicMillis() - startMillis));
              channel.close();
            }
          }
          return false;
        },
        durationMillis);
    return dials;
  }
}
