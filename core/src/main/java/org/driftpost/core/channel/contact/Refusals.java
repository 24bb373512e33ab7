package org.driftpost.core.channel.contact;

import org.driftpost.core.model.RefusedException;

/** The refusals that name a contact. */
final class Refusals {
  private Refusals() {}

  static RefusedException create(String code, ContactRecord contact, String reason) {
    return new RefusedException(code, "contact '" + contact.name + "' " + reason);
  }

  static RefusedException createNothingPending(ContactRecord contact) {
    return create("nothing_pending", contact, "has nothing to confirm or decline");
  }

  static RefusedException createNotWritable(ContactRecord contact, String reason) {
    return new RefusedException(
        "contact_blocked", "nothing can be sent to '" + contact.name + "': " + reason);
  }
}
