package org.driftpost.cli.operator;

import java.util.List;
import java.util.Map;
import org.driftpost.core.model.RefusedException;

/**
 * The content of operator.json. The key and the file are in Base64, and {@code provisions} is keyed
 * by box name.
 */
record OperatorState(
    int version,
    String signingKey,
    String networkFile,
    List<RelayRow> boxes,
    Map<String, Provision> provisions) {
  static final int VERSION = 1;

  /** The valid certificate of a box, and the Unix time of its issue. */
  record Provision(int certificateNumber, long issuedSeconds) {
    /** Returns the name of the box's channel on the operator's node. */
    String toContactName() {
      return "box " + certificateNumber;
    }
  }

  /** Returns the row of {@code rows} called {@code name}, in any letter case. */
  static RelayRow findBox(List<RelayRow> rows, String name) {
    String key = RelayRow.toNameKey(name);
    return rows.stream()
        .filter(row -> RelayRow.toNameKey(row.name()).equals(key))
        .findFirst()
        .orElseThrow(() -> new RefusedException("the network has no box called '" + name + "'"));
  }
}
