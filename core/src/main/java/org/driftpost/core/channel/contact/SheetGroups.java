package org.driftpost.core.channel.contact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.driftpost.core.channel.api.GroupRename;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.fact.Member;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.platform.RandomSource;
import org.jspecify.annotations.Nullable;

/** Maps the names in an office's sheet to its groups: creates, labels and renames their parts. */
final class SheetGroups {
  /** A team or a list as the sheet names it. Each can have several parts. */
  record SheetGroup(boolean isList, String name) {
    static SheetGroup of(GroupRecord group) {
      return new SheetGroup(group.isList, group.sheetName);
    }
  }

  private final ChannelStore store;
  private final Changes changes;
  private final RandomSource random;
  private final ContactStore contacts;
  private final GroupStore groups;
  private final DeviceRules rules;
  private final GroupSigner signer;
  private final Map<SheetGroup, List<GroupRecord>> parts = new HashMap<>(0);

  /** The present name for each {@link GroupRecord#formerSheetName}. */
  private final Map<SheetGroup, SheetGroup> aliases = new LinkedHashMap<>(0);

  private long lastNameVersion;

  SheetGroups(
      ChannelStore store,
      Changes changes,
      RandomSource random,
      GroupStore groups,
      GroupSigner signer) {
    this.store = store;
    this.changes = changes;
    this.random = random;
    this.groups = groups;
    this.signer = signer;
    rules = signer.rules();
    contacts = rules.contacts();
    groups.listBySourceOrCreator(rules.ownId()).stream()
        .filter(group -> !group.sheetName.isEmpty())
        .sorted(Comparator.comparingInt(group -> group.partNumber))
        .forEach(this::index);
  }

  private void index(GroupRecord part) {
    parts.computeIfAbsent(SheetGroup.of(part), key -> new ArrayList<>(1)).add(part);
    lastNameVersion = Math.max(lastNameVersion, part.nameVersion);
    if (!part.formerSheetName.isEmpty()) {
      aliases.put(new SheetGroup(part.isList, part.formerSheetName), SheetGroup.of(part));
    }
  }

  /** Returns the parts by number. The caller does not change the list. */
  List<GroupRecord> listParts(SheetGroup sheetGroup) {
    return parts.getOrDefault(sheetGroup, List.of());
  }

  /** Returns a new set of the groups that the contact's row names. */
  Set<SheetGroup> listSheetGroups(ContactRecord contact) {
    Set<SheetGroup> sheetGroups = new LinkedHashSet<>(4);
    listNamesInRow(contact).forEach(named -> sheetGroups.add(aliases.getOrDefault(named, named)));
    return sheetGroups;
  }

  @Nullable SheetGroup findTeam(ContactRecord contact) {
    StaffEntry entry = contact.findPresentEntry();
    if (entry == null || entry.team().isEmpty()) {
      return null;
    }
    SheetGroup named = new SheetGroup(false, entry.team());
    return aliases.getOrDefault(named, named);
  }

  private static List<SheetGroup> listNamesInRow(ContactRecord contact) {
    List<SheetGroup> names = new ArrayList<>(4);
    StaffEntry entry = contact.findPresentEntry();
    if (entry != null) {
      if (!entry.team().isEmpty()) {
        names.add(new SheetGroup(false, entry.team()));
      }
      entry.lists().forEach(name -> names.add(new SheetGroup(true, name)));
    }
    return names;
  }

  /** Omits the parts that have no member, and a list whose bare name is another contact's. */
  Map<String, List<String>> listSplitLists() {
    Map<String, List<String>> namesBySheetName = new TreeMap<>();
    for (List<GroupRecord> listParts : parts.values()) {
      for (GroupRecord part :
          listParts.size() > 1 && listParts.get(0).isList ? listParts : List.<GroupRecord>of()) {
        ContactRecord label = contacts.find(part.id);
        if (label != null
            && contacts.find(part.sheetName) == null
            && rules.facts().getLog(part.logId).getMembers().stream().anyMatch(Member::isPresent)) {
          namesBySheetName
              .computeIfAbsent(part.sheetName, name -> new ArrayList<>())
              .add(label.name);
        }
      }
    }
    return namesBySheetName;
  }

  /**
   * The key derives from the first name, so that a restored office continues the log of a group
   * that its backup lacks. A member may have returned that group already, without the sheet's name.
   */
  GroupRecord addPart(SheetGroup sheetGroup) {
    store.commitIfStagingIsFull();
    store.requireSpace(FactStore.RECORD_BYTES);
    List<GroupRecord> existing = listParts(sheetGroup);
    int number = existing.isEmpty() ? 1 : existing.get(existing.size() - 1).partNumber + 1;
    String seed = sheetGroup.isList() + " " + number + " " + sheetGroup.name();
    int tag =
        (int)
            Fields.hash64(
                Kdf.derive(
                    signer.identity().getPrivateKey(),
                    "driftpost staff group",
                    seed.getBytes(UTF_8)));
    GroupRecord group = findOrCreate(tag, sheetGroup.isList());
    while (!group.isManaged || !group.sheetName.isEmpty() || group.isList != sheetGroup.isList()) {
      // Of 2,000 teams, two share a tag with a probability of 0.05%.
      group = findOrCreate(++tag, sheetGroup.isList());
    }
    group.partNumber = number;
    setSheetName(group, sheetGroup.name());
    index(group);
    open(group);
    if (number > 1 && !group.isList) {
      closeTeam(existing.get(existing.size() - 2));
    } else if (number == 2) {
      // A message to the bare name must not reach only the first part.
      open(existing.get(0));
    }
    return group;
  }

  /** Its members stay for their pending messages, and also join the next part. */
  private void closeTeam(GroupRecord part) {
    part.isClosed = true;
    setSheetName(part, part.sheetName);
    open(part);
    for (Member member : rules.facts().getLog(part.logId).getMembers()) {
      ContactRecord contact = contacts.findBySubject(member.getSubject());
      changes.markContact(contact == null || !member.isPresent() ? 0 : contact.id);
    }
  }

  private GroupRecord findOrCreate(int tag, boolean isList) {
    GroupRecord group = signer.createGroup(random.nextLong() | 1, tag, isList);
    group.isManaged = true;
    GroupRecord known = groups.find(group.logId);
    return known != null ? known : group;
  }

  private void setSheetName(GroupRecord part, String name) {
    long seconds = Math.max(signer.clock().getNowSeconds(), signer.identity().getRestoreSeconds());
    lastNameVersion = Math.max(lastNameVersion, GroupRecord.toNameVersion(seconds)) + 1;
    part.sheetName = name;
    part.nameVersion = lastNameVersion;
  }

  void reopenIfRemoved(GroupRecord group) {
    if (Roster.of(group, rules).isHidden()) {
      store.requireSpace(0);
      open(group);
    }
  }

  private void open(GroupRecord group) {
    String name = group.sheetName;
    if (listParts(SheetGroup.of(group)).size() > 1) {
      name += " (" + group.partNumber + ")";
    }
    ContactRecord known = contacts.find(group.id);
    ContactRecord label =
        known != null ? known : new ContactRecord(group.id, ContactRecord.Status.ACCEPTED, name);
    ContactRecord namesake = contacts.find(name);
    boolean isFree =
        namesake == null
            || namesake.equals(label)
            // It is a renamed group's former name.
            || (groups.find(namesake.id) != null && contacts.findByName(name) == null);
    label.name =
        isFree ? name : contacts.selectUnusedName(name + (group.isList ? " (list)" : " (team)"));
    label.status = ContactRecord.Status.ACCEPTED;
    label.introducerId = 0;
    group.acceptedLeaveCount = 0;
    group.isLeaving = false;
    contacts.save(label);
    groups.save(group);
  }

  /** Precedes the storing of {@code entries}, and renames the groups that they move as a whole. */
  void renameMovedGroups(List<StaffEntry> entries) {
    Set<ContactRecord> changed = new HashSet<>();
    entries.forEach(entry -> changed.add(contacts.findByStaffId(entry.id())));
    changed.remove(null);
    if (changed.isEmpty()) {
      return;
    }
    List<StaffEntry> before = new ArrayList<>();
    List<StaffEntry> after = new ArrayList<>(entries);
    for (ContactRecord contact : contacts.getAll()) {
      StaffEntry entry = contact.findPresentEntry();
      if (entry != null) {
        before.add(entry);
        if (!changed.contains(contact)) {
          after.add(entry);
        }
      }
    }
    renameGroups(GroupRename.detect(before, after));
  }

  /**
   * Gives groups their new names before their rows change, which takes several commits. Until then
   * both names mean that group. It skips an unknown old name, and a new one that a row has.
   */
  void renameGroups(List<GroupRename> renames) {
    Set<SheetGroup> usedNames = renames.isEmpty() ? Set.of() : listUsedNames();
    for (GroupRename rename : renames) {
      SheetGroup source = new SheetGroup(rename.isList(), rename.oldName());
      SheetGroup target = new SheetGroup(rename.isList(), rename.newName());
      if (parts.containsKey(source)
          && !source.equals(target)
          && !usedNames.contains(target)
          && !aliases.containsValue(source)
          && !aliases.containsValue(target)) {
        renameParts(source, target, source.name());
      }
    }
  }

  /** Stages all parts for one commit. */
  private void renameParts(SheetGroup source, SheetGroup target, String aliasName) {
    store.commitIfStagingIsFull();
    List<GroupRecord> renamed = listParts(source);
    store.requireSpace((renamed.size() + listParts(target).size()) * FactStore.RECORD_BYTES);
    listParts(target).forEach(this::detachEmptyPart);
    aliases.remove(target);
    parts.remove(target);
    parts.remove(source);
    for (GroupRecord part : renamed) {
      setSheetName(part, target.name());
      part.formerSheetName = aliasName;
      index(part);
    }
    for (GroupRecord part : renamed) {
      ContactRecord label = contacts.find(part.id);
      if (label != null && label.isListed()) {
        // A rename is a guess, so a program that uses the old name must not reach the new members.
        label.formerNames.clear();
        open(part);
      } else {
        groups.save(part);
      }
    }
  }

  /** Frees the name of a group that no row has. Its history stays. */
  private void detachEmptyPart(GroupRecord part) {
    ContactRecord label = contacts.find(part.id);
    if (label != null && label.isListed()) {
      label.name = contacts.selectUnusedName(label.name);
      contacts.save(label);
    }
    part.sheetName = "";
    part.isClosed = false;
    groups.save(part);
  }

  /** Ends each alias that no row uses, or all if {@code isSheetComplete}. */
  void removeAliases(boolean isSheetComplete) {
    Set<SheetGroup> usedNames = aliases.isEmpty() ? Set.of() : listUsedNames();
    for (Map.Entry<SheetGroup, SheetGroup> alias : new LinkedHashMap<>(aliases).entrySet()) {
      if (!usedNames.contains(alias.getKey())) {
        removeAlias(alias.getKey(), alias.getValue());
      } else if (isSheetComplete && !usedNames.contains(alias.getValue())) {
        // An interrupted sync was followed by one of the earlier sheet.
        renameParts(alias.getValue(), alias.getKey(), "");
      } else if (isSheetComplete) {
        removeAlias(alias.getKey(), alias.getValue());
        contacts.getAll().stream()
            .filter(contact -> listNamesInRow(contact).contains(alias.getKey()))
            .forEach(contact -> changes.markContact(contact.id));
      }
    }
  }

  private void removeAlias(SheetGroup alias, SheetGroup target) {
    store.prepareRewrite();
    aliases.remove(alias);
    for (GroupRecord part : listParts(target)) {
      part.formerSheetName = "";
      groups.save(part);
    }
  }

  private Set<SheetGroup> listUsedNames() {
    Set<SheetGroup> names = new HashSet<>();
    contacts.getAll().forEach(contact -> names.addAll(listNamesInRow(contact)));
    return names;
  }
}
