package org.driftpost.core.channel.contact;

import java.util.regex.Pattern;

/** At a worker, makes the label of an office's group follow the name in its headers. */
record StaffGroupLabels(ContactStore contacts, GroupStore groups) {
  /** Takes the name of a newer header, unless the owner has renamed {@code label}. Saves. */
  void followHeader(GroupRecord group, ContactRecord label, GroupHeader header) {
    String name = HeaderReceiver.toValidName(header.name(), HeaderReceiver.getDefaultName(group));
    boolean isRenamedByOwner =
        !group.sheetName.isEmpty() && !isDerived(label.name, group.sheetName);
    group.sheetName = name;
    group.isClosed = header.isClosed();
    group.nameVersion = header.nameVersion();
    if (!isRenamedByOwner && !label.name.equals(name)) {
      String nextName = name;
      if (label.isListed() && !tryReleaseName(name, group)) {
        nextName = isDerived(label.name, name) ? label.name : contacts.selectUnusedName(name);
      }
      if (label.isListed() && !isDerived(label.name, name)) {
        label.formerNames.remove(label.name);
        label.formerNames.add(label.name);
      }
      label.name = nextName;
      contacts.save(label);
    }
    groups.save(group);
  }

  /** Returns whether {@link ContactStore#selectUnusedName} can give {@code labelName}. */
  static boolean isDerived(String labelName, String name) {
    return labelName.matches(Pattern.quote(name) + "(-\\d+)?");
  }

  /**
   * An office has one group for each name, so one that it has named earlier has been renamed or has
   * ended. This node may learn of that later, or never.
   */
  private boolean tryReleaseName(String name, GroupRecord claimant) {
    ContactRecord holder = contacts.find(name);
    if (holder == null || holder.id == claimant.id) {
      return true;
    }
    GroupRecord held = groups.find(holder.id);
    if (held == null || !held.isManaged || held.logId.issuerId() != claimant.logId.issuerId()) {
      return false;
    }
    if (holder.equals(contacts.findByName(name))) {
      if (held.nameVersion >= claimant.nameVersion) {
        return false;
      }
      holder.name = contacts.selectUnusedName(name);
      contacts.save(holder);
    }
    return true;
  }
}
