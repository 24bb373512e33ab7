package org.driftpost.core.channel;

/**
 * What another contact says about a contact's device.
 *
 * @param introduction the body of the notice that introduces the device; empty if the notice only
 *     reported a replacement
 */
record Referral(long introducerId, byte[] introduction) {
  boolean hasIntroduction() {
    return introduction.length > 0;
  }
}
