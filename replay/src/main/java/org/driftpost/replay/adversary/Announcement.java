package org.driftpost.replay.adversary;

import com.carrotsearch.hppc.IntHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.encounter.wire.Page;

/** The pages of one announcement of a phone, kept encoded, and their salt. */
final class Announcement {
  private final byte[] salt;
  private final List<byte[]> pages = new ArrayList<>();

  Announcement(byte[] salt) {
    this.salt = salt;
  }

  /** Adds what follows the kind byte of a page, and returns its number of entries. */
  int addPage(ByteBuffer body) {
    pages.add(Arrays.copyOfRange(body.array(), body.position(), body.limit()));
    return Page.decode(body).values().length;
  }

  HashedSet decode() {
    List<Page> decoded = pages.stream().map(page -> Page.decode(ByteBuffer.wrap(page))).toList();
    IntHashSet values = new IntHashSet(decoded.size() * Page.ENTRY_COUNT);
    decoded.forEach(page -> values.addAll(page.values()));
    return new HashedSet(
        new AddressPrf(salt), decoded.isEmpty() ? 1 : decoded.get(0).valueBits(), values);
  }
}
