package org.driftpost.operator.directory;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.network.KeyGeneration;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Setting;
import org.driftpost.operator.plan.RelayRow;

/**
 * The updates that a network file builds on. Serial numbers cannot show that, since two copies of
 * the operator's directory can each use the same ones.
 *
 * @param updateIds in ascending order; each is a serial number above 32 random bits
 * @param updateIdsByItem the update that last added, changed or removed each item, such as a
 *     setting
 * @param initialRowsDigest identifies the rows of the file without a snapshot that precedes the
 *     updates
 */
record UpdateHistory(
    List<Long> updateIds, Map<String, Long> updateIdsByItem, String initialRowsDigest) {
  static final String DESIGN_ITEM = "design";
  static final String OFFICE_ITEM = "office";
  static final String ROWS_ITEM = "rows";

  /** Returns the history of a file without a snapshot. */
  static UpdateHistory createEmpty(OperatorState state) throws IOException {
    List<RelayRow> sortedRows =
        state.listRows().stream()
            .sorted(Comparator.comparing(RelayRow::name))
            .map(
                row ->
                    new RelayRow(
                        row.name(),
                        row.latitude(),
                        row.longitude(),
                        row.workers(),
                        new TreeMap<>(row.adjoining())))
            .toList();
    byte[] digest =
        Kdf.derive(state.signingKey(), "rows digest", JsonFiles.encodeCompactly(sortedRows));
    return new UpdateHistory(List.of(), Map.of(), HexFormat.of().formatHex(digest, 0, Long.BYTES));
  }

  static String getItemName(KeyGeneration generation) {
    return "key generation " + generation.number();
  }

  static String getItemName(Courier courier) {
    return "courier " + courier.holderNumber();
  }

  /**
   * Returns the history of {@code next}, which follows {@code previous}. {@code newNames} has the
   * name in {@code next} of each village that it keeps, by its previous name.
   */
  UpdateHistory addUpdate(
      OperatorState previous, OperatorState next, Map<String, String> newNames) {
    long id =
        (long) next.network().getSerialNumber() << Integer.SIZE
            | Integer.toUnsignedLong(new SecureRandom().nextInt());
    // Renaming or moving a village changes neither the office nor a route.
    Map<String, Object> previousValues =
        collectValues(
            previous
                .withOffice(newNames.getOrDefault(previous.office(), ""))
                .withCouriers(NetworkUpdate.renameStops(previous.couriers(), newNames)));
    Map<String, Object> nextValues = collectValues(next);
    Map<String, Long> idsByItem = new TreeMap<>(updateIdsByItem);
    Stream.concat(previousValues.keySet().stream(), nextValues.keySet().stream())
        .filter(item -> !Objects.equals(previousValues.get(item), nextValues.get(item)))
        .forEach(item -> idsByItem.put(item, id));
    // A removed courier is revoked, and a generation expires, so neither needs an entry.
    idsByItem.keySet().retainAll(nextValues.keySet());
    return new UpdateHistory(mergeIds(List.of(id)), idsByItem, initialRowsDigest);
  }

  UpdateHistory addMergedUpdates(UpdateHistory other) {
    return new UpdateHistory(mergeIds(other.updateIds), updateIdsByItem, initialRowsDigest);
  }

  boolean containsAll(UpdateHistory other) {
    return Set.copyOf(updateIds).containsAll(other.updateIds);
  }

  /** Returns whether this history has the update in which {@code other} changed {@code item}. */
  boolean containsChange(UpdateHistory other, String item) {
    Long id = other.updateIdsByItem.get(item);
    return id == null || updateIds.contains(id);
  }

  /** As {@link #containsChange}, but a change that precedes {@code other} needs a common update. */
  boolean provesChange(UpdateHistory other, String item) {
    return containsChange(other, item)
        && !Collections.disjoint(Set.copyOf(updateIds), other.updateIds);
  }

  private List<Long> mergeIds(Collection<Long> otherIds) {
    return Stream.concat(updateIds.stream(), otherIds.stream()).distinct().sorted().toList();
  }

  private static Map<String, Object> collectValues(OperatorState state) {
    NetworkFile file = state.network();
    Map<String, Object> values = new TreeMap<>();
    values.put(DESIGN_ITEM, file.getDesign());
    values.put(OFFICE_ITEM, state.office());
    for (Courier courier : state.couriers()) {
      values.put(getItemName(courier), List.of(courier.stops(), courier.gateway()));
    }
    values.put(ROWS_ITEM, Set.copyOf(state.listRows()));
    for (Setting setting : Setting.values()) {
      values.put(setting.getName(), file.get(setting));
    }
    for (KeyGeneration generation : file.getKeySchedule().addFirstGeneration().generations()) {
      values.put(getItemName(generation), generation.startSeconds());
    }
    return values;
  }
}
