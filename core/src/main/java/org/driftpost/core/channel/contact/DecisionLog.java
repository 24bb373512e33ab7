package org.driftpost.core.channel.contact;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.Devices;
import org.driftpost.core.channel.fact.Position;
import org.driftpost.core.channel.protocol.Arrival;
import org.driftpost.core.channel.state.Changes;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.state.Identity;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Siv;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;

/**
 * Replicates the owner's blocks and replacements, encrypted, to a few contacts, whose {@link
 * DecisionReplicas} return them after a restore; see docs/protocol/stolen-devices.md. It only
 * stages.
 */
final class DecisionLog implements StateNotices.Source {
  /** Each costs one notice for each decision. */
  private static final int REPLICA_COUNT = 4;

  private static final int VERSION = 1;

  private final ChannelStore store;
  private final Changes changes;
  private final Identity identity;
  private final NodeClock clock;
  private final Devices devices;
  private final DeviceRules rules;
  private final DecisionPages pages = new DecisionPages();
  private final List<Long> replicaDeviceIds = new ArrayList<>(0);

  /** A lost disk's decisions that have yet to be applied, the oldest first. */
  private final List<Decision> pending = new ArrayList<>(0);

  DecisionLog(
      ChannelStore store,
      Changes changes,
      Identity identity,
      NodeClock clock,
      Devices devices,
      DeviceRules rules) {
    this.store = store;
    this.changes = changes;
    this.identity = identity;
    this.clock = clock;
    this.devices = devices;
    this.rules = rules;
    store.forEach(RecordType.DECISION_LOG, this::decode);
  }

  /** Follows the owner's command, which a full store must not make fail. */
  void append(Decision.Kind kind, ContactRecord contact, long deviceId) {
    // Until a restore has drawn its incarnation, the lost disk may have used the next numbers.
    long incarnation = identity.getIncarnation() + (identity.isRestorePending() ? 1 : 0);
    long position = Position.pack(incarnation, 1);
    for (byte[] page : pages.list()) {
      position = Math.max(position, DecisionPages.getLastPosition(page) + 1);
    }
    byte[] known = pages.find(position);
    List<Decision> decisions = known == null ? new ArrayList<>() : openPage(known);
    Decision decision = new Decision(position, kind, contact.id, deviceId);
    decisions.add(decision);
    pages.add(sealPage(position, decisions));
    pending.removeIf(earlier -> earlier.isSupersededBy(decision));
    selectReplicas();
    save();
  }

  /** Keeps the number of replicas as contacts come and go. */
  void reconcileContact(ContactRecord contact) {
    if (pages.list().isEmpty()) {
      return;
    }
    boolean hasChanged =
        contact.listDeviceIds().stream()
            .anyMatch(id -> replicaDeviceIds.contains(id) && rules.findUsableContact(id) == null);
    if (hasChanged) {
      selectReplicas();
    }
    if (addReplica(contact) || hasChanged) {
      save();
    }
  }

  /** An office is online the most, and the earlier contacts are in the most backups. */
  private void selectReplicas() {
    replicaDeviceIds.removeIf(deviceId -> !canReplicate(deviceId) || isSilent(deviceId));
    Collection<ContactRecord> all = rules.contacts().getAll();
    Stream.concat(all.stream().filter(ContactRecord::hasAcceptedCard), all.stream())
        .filter(contact -> !isSilent(contact.deviceId))
        .forEach(this::addReplica);
    // To a node that has been out of reach, every contact is silent.
    all.forEach(this::addReplica);
  }

  private boolean isSilent(long deviceId) {
    Device device = devices.find(deviceId);
    return device != null && device.isSilent(clock.getEstimatedSeconds());
  }

  private boolean addReplica(ContactRecord contact) {
    return replicaDeviceIds.size() < REPLICA_COUNT
        && !replicaDeviceIds.contains(contact.deviceId)
        && canReplicate(contact.deviceId)
        && replicaDeviceIds.add(contact.deviceId);
  }

  private boolean canReplicate(long deviceId) {
    Device device = devices.find(deviceId);
    return device != null
        && device.hasKeys()
        && !device.isImported()
        && rules.findUsableContact(deviceId) != null;
  }

  /** Returns a copy of the lost disk's decisions that have yet to be applied. */
  List<Decision> listPending() {
    return new ArrayList<>(pending);
  }

  /** Returns whether an unblock that has yet to return may have ended the contact's block. */
  boolean hasPendingBlock(ContactRecord contact) {
    return pending.stream()
        .anyMatch(
            each ->
                each.isBlockOf(contact.deviceId)
                    || (each.kind() == Decision.Kind.BLOCK && each.contactId() == contact.id));
  }

  void markPendingContacts() {
    for (Decision decision : pending) {
      changes.markContact(decision.contactId());
      rules.contacts().listByDevice(decision.deviceId()).forEach(c -> changes.markContact(c.id));
    }
  }

  void markApplied(Decision decision) {
    pending.remove(decision);
    save();
  }

  @Override
  public void collectNotices(Device device, List<byte[]> bodies) {
    if (replicaDeviceIds.contains(device.getId())) {
      pages.list().forEach(page -> bodies.add(Arrays.prepend(page, (byte) NoticeCodes.PAGE)));
    }
  }

  @Override
  public boolean handlesCode(int code) {
    return code == NoticeCodes.RETURNED_PAGE;
  }

  @Override
  public void applyNotice(Device device, byte[] body, Arrival arrival) {
    byte[] page =
        Fields.getBytes(ByteBuffer.wrap(body, 1, body.length - 1), DecisionPages.PAGE_BYTES);
    List<Decision> returned = openPage(page);
    byte[] known = pages.find(DecisionPages.getLastPosition(page));
    if (returned.isEmpty() || !pages.add(page)) {
      return;
    }
    returned.removeAll(known == null ? List.of() : openPage(known));
    List<Decision> all = new ArrayList<>();
    pages.list().forEach(each -> all.addAll(openPage(each)));
    List<Decision> unapplied = new ArrayList<>(all);
    unapplied.removeIf(
        decision ->
            !(returned.contains(decision) || pending.contains(decision))
                || all.stream().anyMatch(decision::isSupersededBy));
    pending.clear();
    pending.addAll(unapplied);
    markPendingContacts();
    selectReplicas();
    save();
  }

  private byte[] sealPage(long lastPosition, List<Decision> decisions) {
    ByteBuffer plaintext = ByteBuffer.allocate(DecisionPages.PLAINTEXT_BYTES);
    decisions.forEach(decision -> decision.encode(plaintext));
    byte[] header = Pack.longToBigEndian(lastPosition);
    return Arrays.concatenate(header, Siv.seal(deriveKey(), header, plaintext.array()));
  }

  /** Returns no decision unless a disk with this node's static key has sealed {@code page}. */
  private List<Decision> openPage(byte[] page) {
    byte[] plaintext =
        Siv.open(
            deriveKey(),
            Arrays.copyOf(page, Long.BYTES),
            Arrays.copyOfRange(page, Long.BYTES, page.length));
    List<Decision> decisions = new ArrayList<>();
    if (plaintext != null) {
      ByteBuffer input = ByteBuffer.wrap(plaintext);
      long last = DecisionPages.getLastPosition(page);
      for (long position = DecisionPages.getFirstPosition(last); position <= last; position++) {
        decisions.add(Decision.decode(position, input));
      }
    }
    return decisions;
  }

  private byte[] deriveKey() {
    return Kdf.derive(identity.getPrivateKey(), "driftpost decisions");
  }

  /** On a full store the change stays in memory, and the next one stores it. */
  private void save() {
    store.reserveSpace(DecisionPages.PAGE_BYTES);
    pages.recordId =
        store.records.tryPut(pages.recordId, RecordType.DECISION_LOG, Fields.encode(this::encode));
    replicaDeviceIds.forEach(changes::markDevice);
  }

  private void encode(ByteBuffer output) {
    pages.encode(output.put((byte) VERSION));
    Ids.encode(output, replicaDeviceIds);
    pending.forEach(decision -> decision.encode(output.putLong(decision.position())));
  }

  private void decode(ByteBuffer input, int recordId) {
    Fields.getVersion(input, VERSION);
    pages.recordId = recordId;
    pages.decode(input);
    replicaDeviceIds.addAll(Ids.decode(input));
    while (input.hasRemaining()) {
      pending.add(Decision.decode(input.getLong(), input));
    }
  }
}
