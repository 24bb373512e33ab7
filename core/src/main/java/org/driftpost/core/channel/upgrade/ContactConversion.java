package org.driftpost.core.channel.upgrade;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.driftpost.core.channel.contact.ContactImporter;
import org.driftpost.core.channel.contact.ContactImporter.ContactData;
import org.driftpost.core.channel.contact.ContactImporter.DeviceData;
import org.driftpost.core.channel.contact.ContactImporter.Status;
import org.driftpost.core.channel.upgrade.OldChannel.Restriction;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.store.RecordType;
import org.jspecify.annotations.Nullable;

/** Turns the channels into contacts, and their reports, offers and introductions into facts. */
final class ContactConversion {
  private final OldStore store;
  private final GroupConversion groups;
  private final ContactImporter importer;

  /** The channels that become each contact. The first gives it its ID. */
  private final Map<Long, List<OldChannel>> channelsByContactId = new LinkedHashMap<>();

  /** The contacts that the owner has accepted, by their devices. */
  private final Map<Long, OldChannel> acceptedByDeviceId = new HashMap<>();

  ContactConversion(OldStore store, GroupConversion groups, byte[] privateKey) {
    this.store = store;
    this.groups = groups;
    importer = new ContactImporter(privateKey);
    for (OldChannel channel : store.getChannels()) {
      OldChannel contact = store.findContact(channel.id());
      if (contact != null && !isOverwrittenIntroduction(contact)) {
        List<OldChannel> channels =
            channelsByContactId.computeIfAbsent(contact.id(), id -> new ArrayList<>(1));
        channels.add(channel.id() == contact.id() ? 0 : channels.size(), channel);
      }
      if (!channel.isRemoved() && !channel.isIntroduced() && getDeviceId(channel) != 0) {
        acceptedByDeviceId.putIfAbsent(getDeviceId(channel), contact);
      }
    }
  }

  /** In release 0.3.0, a report took the place of the introduction of its device. */
  private boolean isOverwrittenIntroduction(OldChannel contact) {
    return contact.isIntroduced()
        && contact.findIntroduction() == null
        && store.findGroup(contact.id()) == null;
  }

  private static long getDeviceId(OldChannel contact) {
    byte[] key = contact.findClaimedHolder() != null ? null : contact.findConfirmedKey();
    return key == null ? 0 : Fields.hash64(key);
  }

  void forEachRecord(BiConsumer<RecordType, byte[]> writer) {
    channelsByContactId.values().forEach(channels -> importer.addContact(describe(channels)));
    groups.importGroups(importer);
    for (OldStore.Report report : store.getReports()) {
      if (report.reporterId() != 0) {
        importer.addReport(getIssuerId(report.reporterId()), report.keyHash());
      }
    }
    for (OldChannel channel : store.getChannels()) {
      if (store.findGroup(channel.id()) == null && channel.findClaimedHolder() == null) {
        importPendingDecision(channel);
      }
    }
    importSentNotices();
    importer.forEachRecord(writer);
  }

  private ContactData describe(List<OldChannel> channels) {
    OldChannel contact = channels.get(0);
    List<String> formerNames = new ArrayList<>();
    List<Long> aliasIds = new ArrayList<>();
    Set<Long> formerDeviceIds = new LinkedHashSet<>();
    Map<Long, String> namesByInvitationId = new LinkedHashMap<>();
    for (OldChannel channel : channels) {
      boolean isReconnection = !channel.isRemoved() && channel.primaryId() != 0;
      formerNames.addAll(channel.formerNames());
      Arrays.stream(channel.replacedKeyHashes()).forEach(formerDeviceIds::add);
      if (DeviceConversion.findInvitationState(channel) != null) {
        namesByInvitationId.put(channel.id(), isReconnection ? channel.name() : "");
      }
      if (channel.id() != contact.id() && !isReconnection) {
        aliasIds.add(channel.id());
        if (!channel.isRemoved()) {
          formerNames.add(channel.name());
        }
      }
    }
    return new ContactData(
        contact.id(),
        getStatus(contact),
        contact.name(),
        formerNames,
        aliasIds,
        getDeviceId(contact),
        new ArrayList<>(formerDeviceIds),
        findIntroducerId(contact),
        namesByInvitationId);
  }

  private Status getStatus(OldChannel contact) {
    if (contact.isRemoved()) {
      // Inviting the device again has ended the block.
      return contact.hasRestriction(Restriction.Kind.BLOCKED)
              && !acceptedByDeviceId.containsKey(getDeviceId(contact))
          ? Status.BLOCKED
          : Status.REMOVED;
    }
    return contact.isIntroduced() && store.findGroup(contact.id()) == null
        ? Status.INTRODUCED
        : Status.ACCEPTED;
  }

  /** Release 0.1.0 stored only the introducer's name. */
  private long findIntroducerId(OldChannel contact) {
    if (contact.introducerId() != 0 || contact.introducerName().isEmpty()) {
      return contact.introducerId();
    }
    return store.getChannels().stream()
        .filter(other -> !other.isRemoved() && other.name().equals(contact.introducerName()))
        .mapToLong(OldChannel::id)
        .findFirst()
        .orElse(0);
  }

  /** Returns the device of a contact, or that of a team's creator. */
  private long getIssuerId(long sourceId) {
    OldGroup team = store.findGroup(sourceId);
    OldChannel contact = store.findContact(sourceId);
    if (team != null || contact == null) {
      return team != null ? groups.getCreatorId(team) : sourceId;
    }
    return getDeviceId(contact) != 0 ? getDeviceId(contact) : contact.getDeviceId();
  }

  private void importPendingDecision(OldChannel channel) {
    OldChannel.Referral referral = channel.referral();
    OldChannel.Referral offer = channel.findOffer();
    OldIntroduction introduction = channel.findIntroduction();
    byte[] key = channel.findDeviceKey();
    if (offer != null) {
      DeviceData device = describe(Objects.requireNonNull(offer.introduction()));
      if (!groups.offersDevice(offer.sourceId(), device.key())) {
        long contactId = Objects.requireNonNull(store.findContact(channel.id())).id();
        importer.addOffer(contactId, getIssuerId(offer.sourceId()), device);
      }
    } else if (referral != null && introduction != null) {
      if (store.findGroup(referral.sourceId()) == null) {
        importer.addIntroduction(getIssuerId(referral.sourceId()), describe(introduction));
      }
    } else if (referral != null && key != null) {
      // Releases 0.2.0 and 0.3.0 stored a report with the contact.
      importer.addReport(getIssuerId(referral.sourceId()), Fields.hash64(key));
    }
  }

  private static DeviceData describe(OldIntroduction introduction) {
    byte[] key = introduction.staticKey();
    return new DeviceData(
        key == null ? new byte[0] : key, introduction.zone(), introduction.name());
  }

  private void importSentNotices() {
    Map<OldStore.SentReport, Boolean> isAcknowledged = new LinkedHashMap<>();
    store.getSentReports().forEach(report -> isAcknowledged.put(report, true));
    List<Runnable> introductions = new ArrayList<>();
    for (OldOutboxEntry entry : store.listPendingNotices()) {
      OldIntroduction notice = OldIntroduction.decode(store.readText(entry));
      OldChannel recipient = findRecipient(entry.channelId());
      if (notice == null || recipient == null) {
        continue;
      }
      if (notice.staticKey() == null) {
        for (long keyHash : notice.replacedKeyHashes()) {
          isAcknowledged.put(new OldStore.SentReport(entry.channelId(), keyHash), false);
        }
        continue;
      }
      OldChannel subject = acceptedByDeviceId.get(Fields.hash64(notice.staticKey()));
      if (subject != null) {
        introductions.add(
            () -> importer.addSentIntroduction(recipient.id(), subject.id(), describe(notice)));
      }
    }
    isAcknowledged.forEach(
        (report, acknowledged) -> {
          OldChannel recipient = findRecipient(report.recipientId());
          if (recipient != null && !isInUse(report.keyHash())) {
            importer.addSentReport(recipient.id(), report.keyHash(), acknowledged);
          }
        });
    introductions.forEach(Runnable::run);
  }

  private @Nullable OldChannel findRecipient(long channelId) {
    OldChannel contact = store.findContact(channelId);
    return contact != null && channelsByContactId.containsKey(contact.id()) ? contact : null;
  }

  /** Returns whether the owner has connected to a reported device again. */
  private boolean isInUse(long deviceId) {
    OldChannel contact = acceptedByDeviceId.get(deviceId);
    return contact != null
        && contact.referral() == null
        && !contact.hasRestriction(Restriction.Kind.UNCONFIRMED)
        && store.getReports().stream()
            .noneMatch(report -> report.keyHash() == deviceId && report.reporterId() != 0);
  }
}
