package org.driftpost.core.channel.contact;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.OfficeKeys.OfficeEntry;

/** What the network file says about offices, by their device IDs. */
final class Offices {
  private static final String AD_HOC_NAME = "Office";

  private final boolean isAdHoc;
  private final Map<Long, OfficeEntry> entries = new HashMap<>(0);

  private final ToLongFunction<Fact> arrivalTimes;

  /** {@code arrivalTimes} returns when this node has stored a fact, in seconds. */
  Offices(NetworkFile network, ToLongFunction<Fact> arrivalTimes) {
    this.arrivalTimes = arrivalTimes;
    isAdHoc = network.isAdHoc();
    for (OfficeEntry office : network.getOfficeKeys().offices()) {
      entries.put(Device.computeId(office.publicKey()), office);
    }
  }

  boolean isListed(long deviceId) {
    return entries.containsKey(deviceId);
  }

  /** An ad hoc network has no operator, so there any node can be an office. */
  boolean isAuthorized(long deviceId) {
    return isAdHoc || (isListed(deviceId) && !isRevoked(deviceId));
  }

  boolean isRevoked(long deviceId) {
    OfficeEntry office = entries.get(deviceId);
    return office != null && office.isRevoked();
  }

  /**
   * Returns whether the thief of a revoked office may have issued {@code fact}. A thief can
   * backdate a fact, but not its arrival.
   */
  boolean isSuspect(Fact fact) {
    OfficeEntry office = entries.get(fact.getLog().issuerId());
    return office != null
        && office.isRevoked()
        && arrivalTimes.applyAsLong(fact) >= office.theftSeconds();
  }

  String getName(long deviceId) {
    OfficeEntry office = entries.get(deviceId);
    return office == null ? AD_HOC_NAME : office.name();
  }
}
