package org.driftpost.core.encounter;

import java.util.Arrays;
import java.util.List;
import org.bouncycastle.util.Pack;
import org.driftpost.core.carry.CacheItem;
import org.driftpost.core.crypto.AddressPrf;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.keys.ZoneKey;
import org.jspecify.annotations.Nullable;

/**
 * Wraps items for the relay of one site. The result is the same for every phone, so the relay can
 * deduplicate, and differs at every other site, so relays cannot compare.
 */
public final class SiteCipher {
  private static final byte[] NO_ASSOCIATED_DATA = {};

  private final AddressPrf tags;
  private final byte[][] wrapKeys;

  /** The first of {@code zoneKeys} wraps, and all of them unwrap. */
  public SiteCipher(List<ZoneKey> zoneKeys, int site) {
    byte[] siteBytes = Pack.intToBigEndian(site);
    tags = new AddressPrf(zoneKeys.get(0).deriveKey("driftpost/2/relay/tag", siteBytes));
    wrapKeys = new byte[zoneKeys.size()][];
    Arrays.setAll(wrapKeys, i -> zoneKeys.get(i).deriveKey("driftpost/2/relay/wrap", siteBytes));
  }

  /** Returns the function from an address to the tag by which this site's relay knows it. */
  public AddressPrf getTags() {
    return tags;
  }

  /** Writes the ciphertext of {@code item} behind the outer header that starts at the offset. */
  public void wrap(byte[] item, byte[] target, int offset) {
    byte[] sealed = Siv.seal(wrapKeys[0], NO_ASSOCIATED_DATA, item);
    System.arraycopy(sealed, 0, target, offset + CacheItem.WRAP_HEADER_BYTES, sealed.length);
  }

  /**
   * Returns the inner item of the wrapped one at {@code offset}, or null if it is not authentic.
   */
  public byte @Nullable [] unwrap(byte[] buffer, int offset) {
    byte[] sealed =
        Arrays.copyOfRange(
            buffer,
            offset + CacheItem.WRAP_HEADER_BYTES,
            offset + CacheItem.getLength(buffer[offset]));
    for (byte[] key : wrapKeys) {
      byte[] item = Siv.open(key, NO_ASSOCIATED_DATA, sealed);
      if (item != null) {
        return CacheItem.getLength(item[0]) == item.length ? item : null;
      }
    }
    return null;
  }
}
