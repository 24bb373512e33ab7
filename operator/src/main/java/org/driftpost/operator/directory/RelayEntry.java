package org.driftpost.operator.directory;

import org.driftpost.core.model.Position;
import org.driftpost.core.network.Projection;
import org.driftpost.operator.plan.RelayRow;
import org.driftpost.operator.plan.ZoneHistory;

/**
 * A row of the spreadsheet, and what the operator has issued for its village and its relay.
 *
 * @param villageHolder the holder number of the village's enrollment code
 * @param retiredZone the relay's zone before a merge, whose ID a split revives; or -1
 */
public record RelayEntry(RelayRow row, int villageHolder, int retiredZone, Provision provision) {

  /**
   * The valid certificate of a relay. Its number is also the relay's holder number.
   *
   * @param latitude with {@code longitude}, the position in the certificate
   * @param finished false while an interrupted command may not have written the bundle
   */
  public record Provision(
      int certificateNumber,
      long issuedSeconds,
      double latitude,
      double longitude,
      boolean finished) {
    static final Provision NONE = new Provision(-1, 0, 0, 0, false);

    static Provision create(int certificateNumber, long issuedSeconds, RelayRow row) {
      return new Provision(
          certificateNumber, issuedSeconds, row.latitude(), row.longitude(), false);
    }

    Position project(Projection projection) {
      return projection.toPosition(latitude, longitude);
    }

    Provision markFinished() {
      return new Provision(certificateNumber, issuedSeconds, latitude, longitude, true);
    }

    /** The name of the relay's channel on the operator's node, as release 0.1.0 chose it. */
    public String toContactName() {
      return formatContactName(certificateNumber);
    }

    static String formatContactName(int certificateNumber) {
      return "box " + certificateNumber;
    }
  }

  /** Returns the entry of a new row, whose village has no holder number yet. */
  static RelayEntry create(RelayRow row) {
    return new RelayEntry(row, -1, ZoneHistory.NONE, Provision.NONE);
  }

  public String name() {
    return row.name();
  }

  public boolean hasProvision() {
    return provision.certificateNumber() >= 0;
  }

  RelayEntry withProvision(Provision newProvision) {
    return new RelayEntry(row, villageHolder, retiredZone, newProvision);
  }

  RelayEntry withVillageHolder(int holderNumber) {
    return new RelayEntry(row, holderNumber, retiredZone, provision);
  }

  RelayEntry withRetiredZone(int zone) {
    return new RelayEntry(row, villageHolder, zone, provision);
  }
}
