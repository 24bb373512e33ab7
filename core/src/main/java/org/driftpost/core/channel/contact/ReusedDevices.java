package org.driftpost.core.channel.contact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.LongStream;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.protocol.ChannelContext;
import org.driftpost.core.channel.protocol.ChannelService;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Notice;
import org.driftpost.core.channel.wire.RosterEntry;
import org.driftpost.core.crypto.Kdf;
import org.jspecify.annotations.Nullable;

/**
 * Handles the replaced devices of an introduced person that have passed to other people. The
 * recipient's contact with such a device may stand for either holder, and only its name tells.
 */
record ReusedDevices(ChannelContext context) implements ChannelService {
  /** The part of a holder tag that identifies the device. The rest depends on the holder's name. */
  private static final long DEVICE_MASK = -1L << Integer.SIZE;

  /** Returns a tag for each of {@code keyHashes} that is the current device of a contact. */
  long[] listHolderTags(long[] keyHashes) {
    DeviceIndex index = new DeviceIndex(channels());
    LongStream.Builder tags = LongStream.builder();
    for (long hash : keyHashes) {
      Channel holder = index.find(hash);
      byte[] key = holder == null || holder.isIntroduced() ? null : holder.session.peerStaticKey;
      if (holder != null && key != null && Fields.hash64(key) == hash) {
        tags.add(computeHolderTag(key, holder.name));
      }
    }
    return tags.build().toArray();
  }

  /** Returns {@code introduction} without the replaced keys that are now another person's. */
  Notice removeKeysOfOtherPeople(Notice introduction) {
    DeviceIndex index = new DeviceIndex(channels());
    return introduction.copyWithKeys(
        Arrays.stream(introduction.replacedKeyHashes())
            .filter(hash -> !isOtherPerson(index.find(hash), introduction))
            .toArray());
  }

  /** Returns the replaced keys whose contacts stand for the introduced person, or are blocked. */
  long[] listSubjectKeys(Notice introduction) {
    DeviceIndex index = new DeviceIndex(channels());
    return Arrays.stream(introduction.replacedKeyHashes())
        .filter(hash -> !isAmbiguous(index.find(hash), hash, introduction))
        .toArray();
  }

  private static boolean isAmbiguous(@Nullable Channel contact, long keyHash, Notice introduction) {
    return contact != null
        && !contact.removed
        && !isSameName(contact.name, introduction.name())
        && Arrays.stream(introduction.holderTags())
            .anyMatch(tag -> (tag & DEVICE_MASK) == (keyHash & DEVICE_MASK));
  }

  /** Returns whether {@code contact} has the introducer's name for the device's next holder. */
  private static boolean isOtherPerson(@Nullable Channel contact, Notice introduction) {
    if (contact == null || isSameName(contact.name, introduction.name())) {
      return false;
    }
    byte[] key =
        contact.removed && contact.restriction != null
            ? contact.restriction.staticKey()
            : contact.session.peerStaticKey;
    return key != null
        && key.length > 0
        && org.bouncycastle.util.Arrays.contains(
            introduction.holderTags(), computeHolderTag(key, contact.name));
  }

  /** Only a recipient that knows {@code staticKey} can test a name against the tag. */
  private static long computeHolderTag(byte[] staticKey, String name) {
    byte[] digest =
        Kdf.derive(staticKey, "driftpost next holder", computeNameKey(name).getBytes(UTF_8));
    return (Fields.hash64(staticKey) & DEVICE_MASK) | (Fields.hash64(digest) >>> Integer.SIZE);
  }

  static boolean isSameName(String first, String second) {
    return computeNameKey(first).equals(computeNameKey(second));
  }

  /** A notice or a roster may have truncated the name. */
  private static String computeNameKey(String name) {
    return ContactNames.getKey(ContactNames.truncate(name, RosterEntry.MAX_NAME_BYTES))
        .toLowerCase(Locale.ROOT);
  }
}
