package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds contacts of any status, for code that changes none. */
interface ContactIndex {
  /** Also finds the contact that {@code id} was merged into. */
  @Nullable ContactRecord find(long id);

  @Nullable ContactRecord findBySubject(long subject);

  /** Returns the contacts that are bound to the device, by ID. */
  List<ContactRecord> listByDevice(long deviceId);

  List<ContactRecord> listByFormerDevice(long deviceId);

  /** Returns the contacts whose invitation from a backup the device has used. */
  List<ContactRecord> listByClaimant(long deviceId);

  /** Returns a new list of the contacts that have or had the device. */
  default List<ContactRecord> listUsers(long deviceId) {
    List<ContactRecord> users = new ArrayList<>(listByDevice(deviceId));
    users.addAll(listByFormerDevice(deviceId));
    return users;
  }
}
