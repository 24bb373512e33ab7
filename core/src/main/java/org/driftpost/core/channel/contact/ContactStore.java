package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** The contact records, and their indexes. Every change only stages, and marks what it affects. */
final class ContactStore implements ContactIndex {
  /** Leaves space for a numeric suffix within both limits of a name. */
  private static final int MAX_SUFFIXED_NAME_BYTES = ContactNames.MAX_CHARACTERS - 8;

  /** The kinds of value by which a contact is found. */
  private enum Field {
    ID,
    SUBJECT,
    DEVICE,
    FORMER_DEVICE,
    CLAIMANT,
    NAME,
    FORMER_NAME,
    INVITED_NAME
  }

  private record Key(Field field, Object value) {}

  /** A contact's record, and the keys that it had when it was saved. */
  private record Entry(int recordId, List<Key> keys) {}

  private final ChannelStore store;
  private final Changes changes;
  private final BiConsumer<ContactRecord, Set<Long>> marker;
  private final Map<ContactRecord, Entry> entries = new LinkedHashMap<>();
  private final Map<Key, List<ContactRecord>> byKey = new HashMap<>();
  private final Set<ContactRecord> removed = new LinkedHashSet<>(0);
  private int blockSerial;

  /** {@code marker} marks whatever depends on a contact, and on the devices that it has or had. */
  ContactStore(ChannelStore store, Changes changes, BiConsumer<ContactRecord, Set<Long>> marker) {
    this.store = store;
    this.changes = changes;
    this.marker = marker;
    store.forEach(
        RecordType.CONTACT,
        (input, recordId) -> {
          ContactRecord contact = ContactRecord.decode(input);
          if (contact.isListed() && findByName(contact.name) != null) {
            // Damage has undone the change that freed the name.
            contact.name = selectUnusedName(contact.name);
          }
          index(contact, recordId);
        });
  }

  Collection<ContactRecord> getAll() {
    return Collections.unmodifiableSet(entries.keySet());
  }

  List<ContactRecord> listRemoved() {
    return new ArrayList<>(removed);
  }

  @Override
  public @Nullable ContactRecord find(long id) {
    return findFirst(Field.ID, id);
  }

  @Override
  public @Nullable ContactRecord findBySubject(long subject) {
    return findFirst(Field.SUBJECT, subject);
  }

  /** Finds a listed contact by its present name. */
  @Nullable ContactRecord findByName(String name) {
    return findFirst(Field.NAME, ContactNames.getKey(name));
  }

  /** Finds a listed contact by its present or a former name. */
  @Nullable ContactRecord find(String name) {
    ContactRecord contact = findByName(name);
    return contact != null ? contact : findFirst(Field.FORMER_NAME, ContactNames.getKey(name));
  }

  @Override
  public List<ContactRecord> listByDevice(long deviceId) {
    return list(Field.DEVICE, deviceId);
  }

  @Override
  public List<ContactRecord> listByFormerDevice(long deviceId) {
    return list(Field.FORMER_DEVICE, deviceId);
  }

  @Override
  public List<ContactRecord> listByClaimant(long deviceId) {
    return list(Field.CLAIMANT, deviceId);
  }

  ContactRecord get(String name) {
    ContactRecord contact = find(name);
    if (contact == null) {
      throw new RefusedException("unknown_contact", "there is no contact named '" + name + "'");
    }
    return contact;
  }

  ContactRecord get(long id) {
    ContactRecord contact = getIncludingRemoved(id);
    if (contact.status == ContactRecord.Status.REMOVED) {
      throw Refusals.create("unknown_contact", contact, "was removed");
    }
    return contact;
  }

  ContactRecord getIncludingRemoved(long id) {
    ContactRecord contact = find(id);
    if (contact == null) {
      throw new RefusedException(
          "unknown_contact", "there is no contact with the ID " + Long.toHexString(id));
    }
    return contact;
  }

  /** Returns the count of the owner's decisions: blocks, unblocks and replacements. */
  int getBlockSerial() {
    return blockSerial;
  }

  /** Returns the stored form of a name, or refuses an invalid one, or that of another contact. */
  String checkName(String typedName, @Nullable ContactRecord owner) {
    String name = ContactNames.normalize(typedName);
    if (!ContactNames.isValid(name)) {
      throw new RefusedException(
          "name_invalid",
          "a contact name must have 1 to "
              + ContactNames.MAX_CHARACTERS
              + " characters and no control characters");
    }
    ContactRecord holder = findByName(name);
    if (holder != null && !holder.equals(owner)) {
      throw new RefusedException(
          "name_taken",
          "a contact named '"
              + holder.name
              + "' exists; use another name, or rename or remove that contact first. If this is"
              + " their new phone, replace the contact's phone instead");
    }
    return name;
  }

  /** Returns {@code name}, with a numeric suffix if it finds a contact, or is about to. */
  String selectUnusedName(String name) {
    String candidate = name;
    for (int number = 2; isNameInUse(candidate); number++) {
      candidate = name + "-" + number;
      if (!ContactNames.isValid(candidate)) {
        candidate = ContactNames.truncate(name, MAX_SUFFIXED_NAME_BYTES) + "-" + number;
      }
    }
    return candidate;
  }

  private boolean isNameInUse(String name) {
    return find(name) != null || findFirst(Field.INVITED_NAME, ContactNames.getKey(name)) != null;
  }

  /** A name that passes to {@code contact} must find no former or intended holder later. */
  void releaseFormerName(String name, ContactRecord contact) {
    String key = ContactNames.getKey(name);
    Set<ContactRecord> holders = new LinkedHashSet<>(list(Field.FORMER_NAME, key));
    for (ContactRecord invited : list(Field.INVITED_NAME, key)) {
      if (!invited.equals(contact)) {
        invited.namesByInvitationId.replaceAll(
            (id, next) -> key.equals(ContactNames.getKey(next)) ? "" : next);
        holders.add(invited);
      }
    }
    for (ContactRecord holder : holders) {
      holder.formerNames.removeIf(former -> key.equals(ContactNames.getKey(former)));
      if (!holder.equals(contact)) {
        save(holder);
      }
    }
  }

  /** The caller has reserved space for the record's growth. */
  void save(ContactRecord contact) {
    if (contact.isListed()) {
      releaseFormerName(contact.name, contact);
    }
    Entry previous = entries.get(contact);
    byte[] body = Fields.encode(contact::encode);
    int recordId =
        store.put(previous == null ? -1 : previous.recordId(), RecordType.CONTACT, body, 0);
    Set<Long> deviceIds = unindex(contact);
    index(contact, recordId);
    deviceIds.addAll(contact.listDeviceIds());
    changes.markDevice(contact.claimantId);
    changes.markContact(contact.id);
    changes.markConversation(contact.id);
    marker.accept(contact, deviceIds);
  }

  void delete(ContactRecord contact) {
    marker.accept(contact, unindex(contact));
    Entry entry = entries.remove(contact);
    if (entry != null) {
      store.records.remove(entry.recordId());
    }
    changes.markContact(contact.id);
    changes.markConversationRemoved(contact.id);
  }

  private void index(ContactRecord contact, int recordId) {
    List<Key> keys = listKeys(contact);
    entries.put(contact, new Entry(recordId, keys));
    for (Key key : keys) {
      List<ContactRecord> matches = byKey.computeIfAbsent(key, absent -> new ArrayList<>(1));
      matches.add(contact);
      matches.sort(Comparator.comparingLong(match -> match.id));
    }
    if (contact.status == ContactRecord.Status.REMOVED) {
      removed.add(contact);
    }
    blockSerial = Math.max(blockSerial, contact.getLatestSerial());
  }

  /** Returns the devices by which the contact was found. */
  private Set<Long> unindex(ContactRecord contact) {
    Set<Long> deviceIds = new LinkedHashSet<>();
    Entry entry = entries.get(contact);
    removed.remove(contact);
    for (Key key : entry == null ? List.<Key>of() : entry.keys()) {
      byKey.computeIfPresent(
          key, (present, matches) -> matches.remove(contact) && matches.isEmpty() ? null : matches);
      if (key.field() == Field.DEVICE
          || key.field() == Field.FORMER_DEVICE
          || key.field() == Field.CLAIMANT) {
        deviceIds.add((Long) key.value());
      }
    }
    return deviceIds;
  }

  private static List<Key> listKeys(ContactRecord contact) {
    List<Key> keys = new ArrayList<>(4);
    keys.add(new Key(Field.ID, contact.id));
    contact.aliasIds.forEach(id -> keys.add(new Key(Field.ID, id)));
    contact.subjects.forEach(subject -> keys.add(new Key(Field.SUBJECT, subject)));
    contact.formerDeviceIds.forEach(id -> keys.add(new Key(Field.FORMER_DEVICE, id)));
    if (contact.deviceId != 0) {
      keys.add(new Key(Field.DEVICE, contact.deviceId));
    }
    if (contact.claimantId != 0) {
      keys.add(new Key(Field.CLAIMANT, contact.claimantId));
    }
    if (contact.isListed()) {
      keys.add(new Key(Field.NAME, ContactNames.getKey(contact.name)));
      for (String name : contact.formerNames) {
        keys.add(new Key(Field.FORMER_NAME, ContactNames.getKey(name)));
      }
      for (String name : contact.namesByInvitationId.values()) {
        if (!name.isEmpty()) {
          keys.add(new Key(Field.INVITED_NAME, ContactNames.getKey(name)));
        }
      }
    }
    return keys;
  }

  private List<ContactRecord> list(Field field, Object value) {
    return byKey.getOrDefault(new Key(field, value), Collections.emptyList());
  }

  private @Nullable ContactRecord findFirst(Field field, Object value) {
    List<ContactRecord> matches = list(field, value);
    return matches.isEmpty() ? null : matches.get(0);
  }
}
