package org.driftpost.core.channel.contact;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.StaffEntry;
import org.driftpost.core.channel.api.StaffKeys;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** The contact records, and their indexes. Every change only stages, and marks what it affects. */
final class ContactStore {
  /** Leaves space for a numeric suffix within both limits of a name. */
  private static final int MAX_SUFFIXED_NAME_BYTES = ContactNames.MAX_CHARACTERS - 8;

  /** The kinds of value by which a contact is found. */
  private enum Field {
    ID,
    SUBJECT,
    DEVICE,
    FORMER_DEVICE,
    MISBOUND_DEVICE,
    CLAIMANT,
    NAME,
    FORMER_NAME,
    INVITED_NAME,
    STAFF_ID,
    SUPERVISOR_ID
  }

  /** A contact's record, and the ordinal and the value of each field that it had when saved. */
  private record Entry(int recordId, long[] keys) {}

  private final ChannelStore store;
  private final Changes changes;
  private final BiConsumer<ContactRecord, Set<Long>> marker;
  private final Map<ContactRecord, Entry> entries = new LinkedHashMap<>();

  /** For each {@link Field}, the contacts by its value. The lists are immutable. Never iterated. */
  private final List<LongObjectHashMap<List<ContactRecord>>> indexes = new ArrayList<>();

  private final Set<ContactRecord> removed = new LinkedHashSet<>(0);
  private int blockSerial;

  /** {@code marker} marks whatever depends on a contact, and on the devices that it has or had. */
  ContactStore(ChannelStore store, Changes changes, BiConsumer<ContactRecord, Set<Long>> marker) {
    this.store = store;
    this.changes = changes;
    this.marker = marker;
    Arrays.stream(Field.values()).forEach(field -> indexes.add(new LongObjectHashMap<>(0)));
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

  /** Also finds the contact that {@code id} was merged into. */
  @Nullable ContactRecord find(long id) {
    return findFirst(Field.ID, id);
  }

  @Nullable ContactRecord findBySubject(long subject) {
    return findFirst(Field.SUBJECT, subject);
  }

  /** Finds a worker who has not departed, by any spelling of the ID. */
  @Nullable ContactRecord findByStaffId(String staffId) {
    ContactRecord worker = findRow(staffId);
    return worker != null && worker.isAccepted() ? worker : null;
  }

  /**
   * Also finds a departed worker. Of several {@link #listRows}, it prefers the exact spelling, so
   * that two workers whom an earlier release told apart stay apart.
   */
  @Nullable ContactRecord findRow(String staffId) {
    List<ContactRecord> rows = listRows(staffId);
    return rows.stream()
        .max(
            Comparator.comparing((ContactRecord row) -> hasId(row, staffId))
                .thenComparing(ContactRecord::isAccepted)
                .thenComparing(ContactRecord::hasDevices))
        .orElse(null);
  }

  private static boolean hasId(ContactRecord row, String staffId) {
    return Objects.requireNonNull(row.staffEntry).id().equals(ContactNames.getKey(staffId));
  }

  /** Returns the present and departed workers whose ID has the same key. */
  List<ContactRecord> listRows(String staffId) {
    return list(Field.STAFF_ID, hashStaffId(staffId));
  }

  List<ContactRecord> listBySupervisor(String staffId) {
    return list(Field.SUPERVISOR_ID, hashStaffId(staffId));
  }

  /** Returns the state word of a saved contact's record, which holds {@link ReceiptDelays}. */
  long getState(ContactRecord contact) {
    Entry entry = entries.get(contact);
    return entry == null ? 0 : store.records.getState(entry.recordId());
  }

  void setState(ContactRecord contact, long state) {
    store.records.setState(Objects.requireNonNull(entries.get(contact)).recordId(), state);
  }

  /** Finds a listed contact by its present name. */
  @Nullable ContactRecord findByName(String name) {
    return findFirst(Field.NAME, hashName(name));
  }

  /** Finds a listed contact by its present or a former name. */
  @Nullable ContactRecord find(String name) {
    ContactRecord contact = findByName(name);
    return contact != null ? contact : findFirst(Field.FORMER_NAME, hashName(name));
  }

  /** Returns the contacts that are bound to the device, by ID. */
  List<ContactRecord> listByDevice(long deviceId) {
    return list(Field.DEVICE, deviceId);
  }

  List<ContactRecord> listByFormerDevice(long deviceId) {
    return list(Field.FORMER_DEVICE, deviceId);
  }

  List<ContactRecord> listByMisboundDevice(long deviceId) {
    return list(Field.MISBOUND_DEVICE, deviceId);
  }

  /** Returns a new list of the contacts that have or had the device. */
  List<ContactRecord> listUsers(long deviceId) {
    List<ContactRecord> users = new ArrayList<>(listByDevice(deviceId));
    users.addAll(listByFormerDevice(deviceId));
    return users;
  }

  /** Returns the contacts whose outdated invitation the device has used. */
  List<ContactRecord> listByClaimant(long deviceId) {
    return list(Field.CLAIMANT, deviceId);
  }

  ContactRecord get(String name) {
    ContactRecord contact = find(name);
    if (contact == null) {
      throw ContactNames.createUnknownRefusal(name);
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
    return find(name) != null || findFirst(Field.INVITED_NAME, hashName(name)) != null;
  }

  /** A name that passes to {@code contact} must find no former or intended holder later. */
  void releaseFormerName(String name, ContactRecord contact) {
    long key = hashName(name);
    Set<ContactRecord> holders = new LinkedHashSet<>(list(Field.FORMER_NAME, key));
    for (ContactRecord invited : list(Field.INVITED_NAME, key)) {
      if (!invited.equals(contact)) {
        invited.namesByInvitationId.replaceAll((id, next) -> hashName(next) == key ? "" : next);
        holders.add(invited);
      }
    }
    for (ContactRecord holder : holders) {
      holder.formerNames.removeIf(former -> hashName(former) == key);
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
        store.put(
            previous == null ? -1 : previous.recordId(),
            RecordType.CONTACT,
            body,
            getState(contact));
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
    long[] keys = listKeys(contact);
    entries.put(contact, new Entry(recordId, keys));
    for (int offset = 0; offset < keys.length; offset += 2) {
      updateIndex((int) keys[offset], keys[offset + 1], matches -> matches.add(contact));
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
    long[] keys = entry == null ? Fields.NO_LONGS : entry.keys();
    for (int offset = 0; offset < keys.length; offset += 2) {
      int ordinal = (int) keys[offset];
      updateIndex(ordinal, keys[offset + 1], matches -> matches.remove(contact));
      if (ordinal >= Field.DEVICE.ordinal() && ordinal <= Field.CLAIMANT.ordinal()) {
        deviceIds.add(keys[offset + 1]);
      }
    }
    return deviceIds;
  }

  private void updateIndex(int ordinal, long value, Consumer<List<ContactRecord>> change) {
    LongObjectHashMap<List<ContactRecord>> index = indexes.get(ordinal);
    List<ContactRecord> matches = new ArrayList<>(index.getOrDefault(value, List.of()));
    change.accept(matches);
    matches.sort(Comparator.comparingLong(match -> match.id));
    if (matches.isEmpty()) {
      index.remove(value);
    } else {
      index.put(value, matches.size() == 1 ? Collections.singletonList(matches.get(0)) : matches);
    }
  }

  private static long[] listKeys(ContactRecord contact) {
    LongArrayList keys = new LongArrayList(8);
    keys.add(Field.ID.ordinal(), contact.id);
    contact.aliasIds.forEach(id -> keys.add(Field.ID.ordinal(), id));
    contact.subjects.forEach(subject -> keys.add(Field.SUBJECT.ordinal(), subject));
    contact.formerDeviceIds.forEach(id -> keys.add(Field.FORMER_DEVICE.ordinal(), id));
    contact.misboundDeviceIds.forEach(id -> keys.add(Field.MISBOUND_DEVICE.ordinal(), id));
    if (contact.deviceId != 0) {
      keys.add(Field.DEVICE.ordinal(), contact.deviceId);
    }
    if (contact.claimantId != 0) {
      keys.add(Field.CLAIMANT.ordinal(), contact.claimantId);
    }
    if (contact.isListed()) {
      keys.add(Field.NAME.ordinal(), hashName(contact.name));
      contact.formerNames.forEach(name -> keys.add(Field.FORMER_NAME.ordinal(), hashName(name)));
      for (String name : contact.namesByInvitationId.values()) {
        if (!name.isEmpty()) {
          keys.add(Field.INVITED_NAME.ordinal(), hashName(name));
        }
      }
    }
    StaffEntry entry = contact.staffEntry;
    if (entry != null) {
      keys.add(Field.STAFF_ID.ordinal(), hashStaffId(entry.id()));
      if (contact.isAccepted() && !entry.supervisorId().isEmpty()) {
        keys.add(Field.SUPERVISOR_ID.ordinal(), hashStaffId(entry.supervisorId()));
      }
    }
    return keys.toArray();
  }

  private static long hashName(String name) {
    return Fields.hash64(ContactNames.getKey(name).getBytes(UTF_8));
  }

  private static long hashStaffId(String staffId) {
    return Fields.hash64(StaffKeys.getIdKey(staffId).getBytes(UTF_8));
  }

  private List<ContactRecord> list(Field field, long value) {
    return indexes.get(field.ordinal()).getOrDefault(value, Collections.emptyList());
  }

  private @Nullable ContactRecord findFirst(Field field, long value) {
    List<ContactRecord> matches = list(field, value);
    return matches.isEmpty() ? null : matches.get(0);
  }
}
