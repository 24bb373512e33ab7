package org.driftpost.core.channel.state;

/**
 * What another contact says about a contact's device.
 *
 * @param introducerId that contact, or the team whose roster alone names the device
 * @param introduction the body of the notice that introduces the device; empty for a group, and for
 *     a report that release 0.3.0 stored
 */
public record Referral(long introducerId, byte[] introduction) {
  public boolean hasIntroduction() {
    return introduction.length > 0;
  }
}
