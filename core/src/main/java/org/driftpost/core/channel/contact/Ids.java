package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.driftpost.core.channel.wire.Fields;

/** The stored form of any number of 8-byte IDs. */
final class Ids {
  private Ids() {}

  static void encode(ByteBuffer output, Collection<Long> ids) {
    Fields.putVarint(output, ids.size());
    ids.forEach(output::putLong);
  }

  static List<Long> decode(ByteBuffer input) {
    List<Long> ids = new ArrayList<>(0);
    for (int count = Fields.getVarint(input); count > 0; count--) {
      ids.add(input.getLong());
    }
    return ids;
  }
}
