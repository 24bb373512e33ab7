package org.driftpost.core.channel;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.driftpost.core.model.Counter;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;

/**
 * Connects two contacts of one node. Each gets the other's static key and a shared invitation
 * secret, and they run their own handshake, so the introducer cannot read the new channel.
 */
final class Introductions {
  /** The most contacts that one contact can add to this node. */
  private static final int MAX_PER_INTRODUCER = 1000;

  private static final int FIXED_BYTES = 1 + Invitation.ENCODED_BYTES + 1;

  private final Services services;
  private final Identity identity;
  private final Channels channels;
  private final Handshaker handshaker;

  Introductions(Services services, Identity identity, Channels channels, Handshaker handshaker) {
    this.services = services;
    this.identity = identity;
    this.channels = channels;
    this.handshaker = handshaker;
  }

  /** Returns the body that introduces {@code subject} to another contact. */
  byte[] encode(Channel subject, byte[] secret, boolean recipientInitiates) {
    if (subject.peerStaticKey == null) {
      throw new RefusedException(
          "contact '" + subject.name + "' cannot be introduced: its static key is not known");
    }
    ByteBuffer output = ByteBuffer.allocate(FIXED_BYTES + Channels.MAX_NAME_BYTES);
    output.put((byte) (recipientInitiates ? 1 : 0));
    int zone = Zones.getHome(subject.peerZones);
    new Invitation(subject.peerStaticKey, secret, zone, handshaker.getFirstEpoch()).encode(output);
    Fields.putString(output, subject.name);
    return Fields.toArray(output);
  }

  /** Stages the new contact. An invalid, repeated or excessive introduction adds nothing. */
  void accept(Channel introducer, byte[] body) {
    try {
      ByteBuffer input = ByteBuffer.wrap(body);
      boolean initiates = input.get() != 0;
      Invitation invitation = Invitation.decode(input);
      String name = Fields.getString(input);
      if (!isAcceptable(introducer, invitation) || !Channels.isValidName(name)) {
        return;
      }
      services.requireSpace(0);
      Channel channel = channels.create(selectUnusedName(name));
      channel.introducerName = introducer.name;
      if (initiates) {
        handshaker.acceptInvitation(channel, invitation);
      } else {
        channel.peerStaticKey = invitation.staticKey;
        handshaker.awaitInitiation(channel, invitation);
      }
      channels.save(channel);
    } catch (BufferUnderflowException | MalformedDataException | RefusedException e) {
      services.counters().add(Counter.PROTOCOL_ERRORS, 1);
    }
  }

  private boolean isAcceptable(Channel introducer, Invitation invitation) {
    int introducedCount = 0;
    for (Channel channel : channels.getAll()) {
      if (Arrays.equals(channel.peerStaticKey, invitation.staticKey)) {
        return false;
      }
      introducedCount += channel.introducerName.equals(introducer.name) ? 1 : 0;
    }
    return introducedCount < MAX_PER_INTRODUCER
        && invitation.zone != Zones.NONE
        && !Arrays.equals(identity.getPublicKey(), invitation.staticKey);
  }

  /** An introduction never takes over an existing name. */
  private String selectUnusedName(String name) {
    String candidate = name;
    for (int number = 2; channels.find(candidate) != null; number++) {
      candidate = name + "-" + number;
      if (!Channels.isValidName(candidate)) {
        candidate = "contact-" + number;
      }
    }
    return candidate;
  }
}
