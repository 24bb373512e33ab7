package org.driftpost.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.model.UsageLimits;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.store.RecordStore;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.testing.MemoryStorage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreferencesTest {
  @ParameterizedTest
  @CsvSource({"1, 50000000, 400000000", "1, 7000000, 7000000", "2, 50000000, 50000000"})
  void onlyTheFormerDefaultFlashLimitIsRaised(byte version, long storedBytes, long expectedBytes) {
    byte[] body =
        new Preferences(
                true, true, new UsageLimits(100, 10, storedBytes), null, Preferences.UNLIMITED)
            .encode();
    body[0] = version;
    RecordStore records = RecordStore.create(new MemoryStorage(), 100_000, 0, NodeListener.NONE);
    records.putSingle(RecordType.PREFERENCES, body);

    assertThat(Preferences.load(records))
        .isEqualTo(
            new Preferences(
                true, true, new UsageLimits(100, 10, expectedBytes), null, Preferences.UNLIMITED));
  }
}
