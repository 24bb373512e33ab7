package org.driftpost.operator.directory;

import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;

/**
 * The updates that a network file builds on. Serial numbers cannot show that, since two copies of
 * the operator's directory can each use the same ones.
 *
 * @param updateIds in ascending order; each is a serial number above 32 random bits
 * @param updateIdsByItem the update that last changed a setting or the design, or that added a key
 *     generation
 */
record UpdateHistory(List<Long> updateIds, Map<String, Long> updateIdsByItem) {
  static final UpdateHistory EMPTY = new UpdateHistory(List.of(), Map.of());
  static final String DESIGN_ITEM = "design";

  static String getItemName(KeyGeneration generation) {
    return "key generation " + generation.number();
  }

  /** Returns the history of {@code next}, which follows {@code previous}. */
  UpdateHistory addUpdate(NetworkFile previous, NetworkFile next) {
    long id =
        (long) next.getSerialNumber() << Integer.SIZE
            | Integer.toUnsignedLong(new SecureRandom().nextInt());
    Map<String, Object> previousValues = collectValues(previous);
    Map<String, Long> idsByItem = new TreeMap<>();
    collectValues(next)
        .forEach(
            (item, value) -> {
              if (!value.equals(previousValues.get(item))) {
                idsByItem.put(item, id);
              } else if (updateIdsByItem.containsKey(item)) {
                idsByItem.put(item, updateIdsByItem.get(item));
              }
            });
    return new UpdateHistory(mergeIds(List.of(id)), idsByItem);
  }

  UpdateHistory addMergedUpdates(UpdateHistory other) {
    return new UpdateHistory(mergeIds(other.updateIds), updateIdsByItem);
  }

  boolean containsAll(UpdateHistory other) {
    return other.updateIds.stream().allMatch(this::containsUpdate);
  }

  /** Returns whether this history has the update in which {@code other} changed {@code item}. */
  boolean containsChange(UpdateHistory other, String item) {
    Long id = other.updateIdsByItem.get(item);
    return id == null || containsUpdate(id);
  }

  /** A history starts again after a file without a snapshot, and must assume what preceded it. */
  private boolean containsUpdate(long id) {
    return updateIds.isEmpty()
        || id >> Integer.SIZE < updateIds.get(0) >> Integer.SIZE
        || updateIds.contains(id);
  }

  private List<Long> mergeIds(Collection<Long> otherIds) {
    return Stream.concat(updateIds.stream(), otherIds.stream()).distinct().sorted().toList();
  }

  private static Map<String, Object> collectValues(NetworkFile file) {
    Map<String, Object> values = new TreeMap<>();
    values.put(DESIGN_ITEM, file.getDesign());
    for (Setting setting : Setting.values()) {
      values.put(setting.getName(), file.get(setting));
    }
    for (KeyGeneration generation : file.getKeySchedule().addFirstGeneration().generations()) {
      values.put(getItemName(generation), generation.startSeconds());
    }
    return values;
  }
}
