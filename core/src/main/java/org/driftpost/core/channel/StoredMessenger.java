package org.driftpost.core.channel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.jspecify.annotations.Nullable;

/** Validates the owner's requests, applies them and commits. A refusal precedes every change. */
final class StoredMessenger implements Messenger {
  private static final int MIN_SECRET_BYTES = 16;

  /** More than one send, invitation or introduction stages, in bytes. */
  private static final int MAX_CHANGE_BYTES = 32_000;

  private final Components components;
  private final Services services;
  private final Channels channels;
  private int batchDepth;

  StoredMessenger(Components components) {
    this.components = components;
    services = components.services;
    channels = components.channels;
  }

  @Override
  public String createInvitation(String name) {
    prepareHandshake();
    return invite(channels.create(name));
  }

  @Override
  public void acceptInvitation(String name, String uri) {
    Invitation invitation = Invitation.parse(uri);
    prepareHandshake();
    checkInvitation(invitation);
    // Two people may invite each other, and a replaced contact may answer with an invitation.
    Channel channel = channels.find(name);
    if (channel == null || channel.recoveryKey != null) {
      channel = channels.create(name);
    }
    try {
      components.handshaker.acceptInvitation(channel, invitation);
    } catch (MalformedDataException e) {
      throw new RefusedException("the invitation's key is invalid: " + e.getMessage());
    }
    saveAndCommit(channel);
  }

  @Override
  public void importChannel(String name, byte[] secret, boolean initiator, int peerZone) {
    services.clock().update();
    importChannel(name, secret, initiator, peerZone, services.getNowSeconds());
  }

  @Override
  public void importChannel(
      String name, byte[] secret, boolean initiator, int peerZone, long agreedSeconds) {
    prepareChange();
    if (secret.length < MIN_SECRET_BYTES) {
      throw new RefusedException(
          "secret has " + secret.length + " bytes, expected at least " + MIN_SECRET_BYTES);
    }
    if (peerZone < 0 || peerZone >= Zones.NONE) {
      throw new RefusedException("peerZone " + peerZone + " is not a zone");
    }
    services.requireSpace(0);
    Channel channel = channels.create(name);
    channel.peerZones = Zones.pack(peerZone, -1);
    components.handshaker.importSecret(
        channel, secret, initiator, Epochs.getEpoch(agreedSeconds) - 1);
    channels.save(channel);
    commitChange();
  }

  @Override
  public List<Contact> listContacts() {
    List<Contact> contacts = new ArrayList<>();
    for (Channel channel : channels.getAll()) {
      contacts.add(
          new Contact(
              channel.name,
              channel.getState(),
              StaticKeys.formatSafetyNumber(channel, components.identity),
              channel.introducerName.isEmpty() ? null : channel.introducerName));
    }
    contacts.sort(Comparator.comparing(Contact::name));
    return contacts;
  }

  @Override
  public void removeContact(String name) {
    services.clock().update();
    channels.remove(channels.get(name));
    eraseContactKeys();
  }

  @Override
  public String replaceContact(String name) {
    prepareHandshake();
    Channel channel = channels.get(name);
    channel.clearKeys();
    components.identity.requestErasure();
    String uri = invite(channel);
    eraseContactKeys();
    return uri;
  }

  /** Commits. Until an old channel record is erased, damage to the new one would bring it back. */
  private void eraseContactKeys() {
    // The daily erasure finishes one that a crash interrupts.
    components.identity.requestErasure();
    services.store().eraseDeadRecords();
  }

  @Override
  public void introduceContacts(String firstName, String secondName) {
    prepareChange();
    Channel first = channels.get(firstName);
    Channel second = channels.get(secondName);
    if (first.equals(second)) {
      throw new RefusedException("contact '" + firstName + "' cannot be introduced to itself");
    }
    byte[] secret = services.random().nextBytes(Fields.KEY_BYTES);
    byte[] toFirst = components.introductions.encode(second, secret, true);
    byte[] toSecond = components.introductions.encode(first, secret, false);
    components.outbox.requireSpace(2, toFirst.length + toSecond.length);
    int ttlSeconds = Envelope.MAX_TTL_SECONDS;
    components.transmitter.submit(first, Packet.Kind.NOTICE, toFirst, ttlSeconds, null);
    components.transmitter.submit(second, Packet.Kind.NOTICE, toSecond, ttlSeconds, null);
    commitChange();
  }

  @Override
  public long send(String name, byte[] text, int ttlSeconds, @Nullable String idempotencyKey) {
    Outbox.Entry existing = components.outbox.findByKey(idempotencyKey);
    if (existing != null) {
      return existing.messageId;
    }
    if (text.length > MAX_MESSAGE_BYTES) {
      throw new RefusedException(
          "the message has " + text.length + " bytes; the limit is " + MAX_MESSAGE_BYTES);
    }
    if (ttlSeconds < 1 || ttlSeconds > Envelope.MAX_TTL_SECONDS) {
      throw new RefusedException(
          "the TTL is "
              + ttlSeconds
              + " s; it must be between 1 s and "
              + Envelope.MAX_TTL_SECONDS / Epochs.HOUR_SECONDS
              + " h");
    }
    prepareChange();
    Channel channel = channels.get(name);
    components.outbox.requireSpace(1, text.length);
    long id =
        components.transmitter.submit(
            channel, Packet.Kind.MESSAGE, text, ttlSeconds, idempotencyKey);
    commitChange();
    return id;
  }

  @Override
  public List<ReceivedMessage> receive(int maxCount) {
    services.clock().update();
    if (!components.maintenance.finishRestore()) {
      return new ArrayList<>();
    }
    List<ReceivedMessage> messages = components.inbox.takeUnread(maxCount);
    if (!messages.isEmpty()) {
      services.store().commit();
    }
    return messages;
  }

  @Override
  public List<ReceivedMessage> listInbox(@Nullable String contactName, int maxCount) {
    return listInbox(MessageQuery.selectNewest(contactName, maxCount));
  }

  @Override
  public List<ReceivedMessage> listInbox(MessageQuery query) {
    return components.inbox.list(query);
  }

  @Override
  public List<SentMessage> listOutbox(@Nullable String contactName, int maxCount) {
    return listOutbox(MessageQuery.selectNewest(contactName, maxCount));
  }

  @Override
  public List<SentMessage> listOutbox(MessageQuery query) {
    services.clock().update();
    return components.outbox.list(query);
  }

  @Override
  public void runBatch(Runnable action) {
    RuntimeException failure = null;
    batchDepth++;
    try {
      action.run();
    } catch (RuntimeException e) {
      failure = e;
    } finally {
      batchDepth--;
    }
    // Not after an Error, which may have interrupted a commit. On a failed store this throws, also
    // if the action has caught the first exception.
    commitChange();
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public double getOutboxUsedShare() {
    return components.outbox.getPendingShare();
  }

  private String invite(Channel channel) {
    Invitation invitation =
        new Invitation(
            components.identity.getPublicKey(),
            services.random().nextBytes(Fields.KEY_BYTES),
            services.carrier().getHomeZone(),
            components.handshaker.getFirstEpoch());
    components.handshaker.awaitInitiation(channel, invitation);
    channels.save(channel);
    commitChange();
    return invitation.toUri();
  }

  private void checkInvitation(Invitation invitation) {
    if (Arrays.equals(invitation.staticKey, components.identity.getPublicKey())) {
      throw new RefusedException("this node created the invitation; the contact must accept it");
    }
    if (invitation.zone >= services.network().getZoneMap().getZoneCount()) {
      throw new RefusedException(
          "the invitation names zone "
              + invitation.zone
              + ", which this node's network file lacks: it is for another network, or the file"
              + " is out of date");
    }
    long hash = Fields.hash64(invitation.secret);
    for (Channel channel : channels.getAll()) {
      if (channel.acceptedInvitationHash == hash) {
        throw new RefusedException("the invitation was already accepted as '" + channel.name + "'");
      }
    }
  }

  private void saveAndCommit(Channel channel) {
    channels.save(channel);
    components.scheduler.runChannelNow(channel);
    commitChange();
  }

  /** In a batch, commits only if the next change might otherwise be refused for lack of room. */
  private void commitChange() {
    if (batchDepth == 0 || !services.store().canStage(MAX_CHANGE_BYTES)) {
      services.store().commit();
    }
  }

  private void prepareChange() {
    services.clock().update();
    if (!components.maintenance.finishRestore()) {
      throw new RefusedException("the clock is not trusted; set the time, or confirm it, first");
    }
  }

  private void prepareHandshake() {
    prepareChange();
    if (services.carrier().getHomeZone() < 0) {
      throw new RefusedException(
          "the home zone is unknown, so a contact could not reply; set a position or pass a relay"
              + " box first");
    }
    services.requireSpace(0);
  }
}
