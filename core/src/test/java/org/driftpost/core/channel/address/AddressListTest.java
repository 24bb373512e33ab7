package org.driftpost.core.channel.address;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.LongArrayList;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AddressListTest {
  private final long[] addresses = new Random(1).longs(5000).toArray();
  private final AddressList list = new AddressList(0);

  @Test
  void findsEachAddressWhileItGrows() {
    for (int position = 0; position < addresses.length; position++) {
      assertThat(list.find(addresses[position])).isEqualTo(-1);
      list.add(addresses[position], null, position);
      assertThat(list.find(addresses[position])).isEqualTo(position);
      assertThat(list.find(addresses[position / 2])).isEqualTo(position / 2);
    }
  }

  @Test
  void removalMovesNoOtherAddress() {
    Arrays.stream(addresses).forEach(address -> list.add(address, null, 0));

    list.remove(addresses[7]);

    assertThat(list.find(addresses[7])).isEqualTo(-1);
    assertThat(list.find(addresses[8])).isEqualTo(8);
  }

  @Test
  void scanTestsEachAddressOnce() {
    LongArrayList found = new LongArrayList();
    for (int position = 0; position < 3; position++) {
      list.add(addresses[position], null, 0);
      list.scanAddresses(address -> address != addresses[1], found);
    }

    assertThat(found.toArray()).containsExactly(addresses[0], addresses[2]);
  }
}
