package org.driftpost.core.channel.state;

/**
 * What another contact says about a contact's device.
 *
 * @param introducerId that contact, or the team whose roster alone names the device
 * @param introduction the body of the notice that introduces the device; empty if the notice only
 *     reported a replacement
 */
public record Referral(long introducerId, byte[] introduction) {
  public boolean hasIntroduction() {
    return introduction.length > 0;
  }
}
