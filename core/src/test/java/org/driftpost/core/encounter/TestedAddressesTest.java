package org.driftpost.core.encounter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TestedAddressesTest {
  private static final int VALUE_BITS = 18;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3000, 600_000})
  void findsTheMatchesOfALinearScanInItsOrder(int addressCount) {
    Random random = new Random(addressCount);
    AddressPrf salt = new AddressPrf(new byte[16]);
    long[] addresses = random.longs(addressCount).toArray();
    int[] values =
        Arrays.stream(addresses).mapToInt(a -> Page.getValue(salt.apply(a), VALUE_BITS)).toArray();
    int[] pageValues = random.ints(200, 0, 1 << VALUE_BITS).toArray();
    pageValues[0] = 0;
    System.arraycopy(values, 0, pageValues, 1, Math.min(addressCount, 100));
    TestedAddresses tested = new TestedAddresses();
    tested.addresses.add(addresses);
    tested.addValues(salt, VALUE_BITS);

    // A longer page leaves its entries in the buffers.
    tested.forEachMatch(Arrays.copyOf(values, 300), position -> {});

    List<Integer> actual = new ArrayList<>();
    tested.forEachMatch(pageValues, actual::add);

    List<Integer> expected = new ArrayList<>();
    for (int value : pageValues) {
      for (int position = addressCount - 1; position >= 0; position--) {
        if (values[position] == value) {
          expected.add(position);
        }
      }
    }
    assertThat(actual).isEqualTo(expected);
  }
}
