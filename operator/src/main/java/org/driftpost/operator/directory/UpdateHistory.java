package org.driftpost.operator.directory;

import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.operator.plan.RelayRow;

/**
 * The updates that a network file builds on. Serial numbers cannot show that, since two copies of
 * the operator's directory can each use the same ones.
 *
 * @param updateIds in ascending order; each is a serial number above 32 random bits
 * @param updateIdsByItem the update that last added, changed or removed each item, such as a row
 */
record UpdateHistory(List<Long> updateIds, Map<String, Long> updateIdsByItem) {
  static final UpdateHistory EMPTY = new UpdateHistory(List.of(), Map.of());
  static final String DESIGN_ITEM = "design";
  static final String OFFICE_ITEM = "office";
  private static final String ROW_PREFIX = "row ";

  static String getItemName(KeyGeneration generation) {
    return "key generation " + generation.number();
  }

  static String getItemName(RelayRow row) {
    return ROW_PREFIX + RelayRow.toNameKey(row.name());
  }

  static String getItemName(Courier courier) {
    return "courier " + courier.holderNumber();
  }

  /** Returns the history of {@code next}, which follows {@code previous}. */
  UpdateHistory addUpdate(OperatorState previous, OperatorState next) {
    long id =
        (long) next.network().getSerialNumber() << Integer.SIZE
            | Integer.toUnsignedLong(new SecureRandom().nextInt());
    Map<String, Object> previousValues = collectValues(previous);
    Map<String, Object> nextValues = collectValues(next);
    Map<String, Long> idsByItem = new TreeMap<>(updateIdsByItem);
    Stream.concat(previousValues.keySet().stream(), nextValues.keySet().stream())
        .filter(item -> !Objects.equals(previousValues.get(item), nextValues.get(item)))
        .forEach(item -> idsByItem.put(item, id));
    // Only a removed row needs an entry: a removed courier is revoked, and a generation expires.
    idsByItem
        .keySet()
        .removeIf(item -> !nextValues.containsKey(item) && !item.startsWith(ROW_PREFIX));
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

  private static Map<String, Object> collectValues(OperatorState state) {
    NetworkFile file = state.network();
    Map<String, Object> values = new TreeMap<>();
    values.put(DESIGN_ITEM, file.getDesign());
    // Positions, so that renaming a village changes neither the office nor a route.
    values.put(OFFICE_ITEM, state.getOfficePosition());
    for (Courier courier : state.couriers()) {
      values.put(
          getItemName(courier),
          List.of(state.toCourierHolder(courier).positions(), courier.gateway()));
    }
    state.listRows().forEach(row -> values.put(getItemName(row), row));
    for (Setting setting : Setting.values()) {
      values.put(setting.getName(), file.get(setting));
    }
    for (KeyGeneration generation : file.getKeySchedule().addFirstGeneration().generations()) {
      values.put(getItemName(generation), generation.startSeconds());
    }
    return values;
  }
}
