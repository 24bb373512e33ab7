package org.driftpost.core.channel.list;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.driftpost.core.channel.contact.Directory;
import org.driftpost.core.channel.device.Channels;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.device.ReceiveChain;
import org.driftpost.core.channel.mailbox.ListMessages;
import org.driftpost.core.channel.protocol.Outcome;
import org.driftpost.core.channel.protocol.Receipts;
import org.driftpost.core.channel.state.ChannelStore;
import org.driftpost.core.channel.wire.Epochs;
import org.driftpost.core.channel.wire.Packet;
import org.driftpost.core.store.RecordType;
import org.driftpost.core.time.NodeClock;
import org.jspecify.annotations.Nullable;

/** The keys of other nodes' lists. A superseded one stays until its messages have expired. */
public final class Subscriptions {
  /** For one owner. The oldest is dropped beyond it. */
  private static final int MAX_COUNT = 127;

  private final Channels channels;
  private final NodeClock clock;
  private final Receipts receipts;
  private final Directory directory;
  private final ListMessages messages;
  private final List<Subscription> all = new ArrayList<>(0);

  public Subscriptions(
      Channels channels,
      NodeClock clock,
      ChannelStore store,
      Receipts receipts,
      Directory directory,
      ListMessages messages) {
    this.channels = channels;
    this.clock = clock;
    this.receipts = receipts;
    this.directory = directory;
    this.messages = messages;
    store.forEach(
        RecordType.LIST_SUBSCRIPTION,
        (input, recordId) -> {
          Subscription loaded = Subscription.decode(this, input);
          channels.addLoaded(loaded, recordId);
          all.add(loaded);
        });
  }

  @Nullable Device findOwner(Subscription subscription) {
    return channels.find(subscription.ownerId) instanceof Device owner ? owner : null;
  }

  private Directory.Admission admit(Subscription subscription) {
    return directory.admitGroup(subscription.ownerId, subscription.bindHash);
  }

  /** Notices may arrive in any order, and the highest version is the key that is in use. */
  void addKey(Device owner, KeyNotice notice) {

    Subscription added =
        new Subscription(
            this, owner.getId(), notice.bindHash(), notice.version(), notice.signatureKey());
    if (channels.find(added.getId()) != null) {
      return;
    }
    added
        .getSession()
        .addReceiveChain(ReceiveChain.Kind.LIST, 0, notice.keys())
        .setSender(0, notice.stream());
    added.startSequence = notice.startSequence();
    added.membershipPosition = notice.membershipPosition();
    all.add(added);
    List<Subscription> sameOwner = new ArrayList<>(all);
    sameOwner.removeIf(other -> other.ownerId != owner.getId());
    int lastEpoch = Epochs.getEpoch(clock.getNowSeconds()) + 1;
    for (Subscription other : sameOwner) {
      if (other.bindHash == added.bindHash && other.keyVersion != added.keyVersion) {
        Subscription superseded = other.keyVersion < added.keyVersion ? other : added;
        if (superseded.endAfter(lastEpoch)) {
          channels.saveIfStored(superseded);
        }
      }
    }
    channels.save(added);
    channels.markRekeyed(added);
    applyStarts();
    if (sameOwner.size() > MAX_COUNT) {
      removeIf(sameOwner.get(0)::equals);
    }
  }

  /** Stages from which message on each list that has become known shows gaps. */
  void applyStarts() {
    for (Subscription subscription : all) {
      Device owner = findOwner(subscription);
      long groupId = subscription.startSequence < 0 ? 0 : admit(subscription).conversationId();
      if (owner != null && groupId != 0) {
        for (ReceiveChain chain : subscription.getSession().getReceiveChains()) {
          owner
              .getReceivedRanges()
              .markListStated(
                  groupId,
                  chain.getDefaultStream(),
                  subscription.startSequence,
                  subscription.membershipPosition);
        }
        subscription.startSequence = -1;
        channels.save(owner);
        channels.save(subscription);
      }
    }
  }

  Outcome deliver(Subscription subscription, Packet packet) {
    Device owner = findOwner(subscription);
    if (owner == null || !owner.hasKeys() || !channels.isOpen(owner)) {
      return Outcome.DEFERRED;
    }
    Outcome outcome =
        receipts.answerItem(
            owner, packet, messages.handleSharedPacket(owner, subscription.bindHash, packet));
    if (outcome != Outcome.DEFERRED) {
      channels.save(owner);
    }
    return outcome;
  }

  /** Stages the removal of the keys that have ended, or whose owner is cut off. */
  void removeUnusable() {
    removeIf(
        subscription -> {
          Device owner = findOwner(subscription);
          return owner == null
              || !owner.hasKeys()
              || subscription.getSession().getReceiveChains().isEmpty();
        });
  }

  void removeIf(Predicate<Subscription> filter) {
    for (Subscription subscription : new ArrayList<>(all)) {
      if (filter.test(subscription)) {
        all.remove(subscription);
        channels.remove(subscription);
      }
    }
  }

  /** Lets the keys of the lists end that this node has left. A late message is still answered. */
  void endRefused() {
    for (Subscription subscription : all) {
      if (admit(subscription).verdict() == Directory.Admission.Verdict.REFUSE
          && subscription.endAfter(Epochs.getEpoch(clock.getNowSeconds()) + 1)) {
        channels.save(subscription);
      }
    }
  }
}
