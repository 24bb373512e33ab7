package org.driftpost.core.extension;

import static org.bouncycastle.util.Arrays.prepend;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.driftpost.core.encounter.Extension;
import org.driftpost.core.keys.Enroller;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.Role;
import org.jspecify.annotations.Nullable;

/**
 * Redeems a one-time code in an encounter: the new phone sends a claim, and the issuer replies with
 * its own enrollment code. Not thread-safe.
 *
 * @param installer receives the code that redeems this node's one-time code
 */
public record EnrollmentTransfer(
    Enroller enroller, Runnable committer, Consumer<EnrollmentCode> installer)
    implements Extension.Factory {
  private static final byte CLAIM = 1;
  private static final byte CHUNK = 2;
  private static final byte LAST_CHUNK = 3;
  private static final int CHUNK_BYTES = 208;

  @Override
  public Extension create(byte[] handshakeHash, boolean initiator, Role peerRole) {
    return new Session(
        handshakeHash, peerRole == Role.PHONE ? enroller.createClaim(handshakeHash) : null);
  }

  private final class Session implements Extension {
    private final byte[] handshakeHash;
    private byte @Nullable [] unsentClaim;
    private @Nullable ByteArrayOutputStream receivedReply;

    /** One claim per encounter bounds what a peer can make the node compute. */
    private boolean claimHandled;

    private byte @Nullable [] reply;
    private int sentLength;

    Session(byte[] handshakeHash, byte @Nullable [] claim) {
      this.handshakeHash = handshakeHash;
      unsentClaim = claim;
    }

    @Override
    public byte @Nullable [] pollRecord() {
      byte[] claim = unsentClaim;
      if (claim != null) {
        unsentClaim = null;
        receivedReply = enroller.isClaiming() ? new ByteArrayOutputStream() : null;
        return prepend(claim, CLAIM);
      }
      if (reply == null || sentLength == reply.length) {
        return null;
      }
      int start = sentLength;
      sentLength = Math.min(reply.length, start + CHUNK_BYTES);
      byte kind = sentLength == reply.length ? LAST_CHUNK : CHUNK;
      return prepend(Arrays.copyOfRange(reply, start, sentLength), kind);
    }

    @Override
    public void handleRecord(byte[] buffer, int offset, int length) {
      byte kind = ByteBuffer.wrap(buffer, offset, length).get();
      if (kind == CLAIM && !claimHandled) {
        claimHandled = true;
        answerClaim(Arrays.copyOfRange(buffer, offset + 1, offset + length));
      } else if ((kind == CHUNK || kind == LAST_CHUNK) && receivedReply != null) {
        if (receivedReply.size() > EnrollmentCode.MAX_TEXT_LENGTH) {
          throw new MalformedDataException(
              "enrollment reply of " + receivedReply.size() + " bytes");
        }
        receivedReply.write(buffer, offset + 1, length - 1);
        if (kind == LAST_CHUNK) {
          installReply(receivedReply.toByteArray());
        }
      }
    }

    private void answerClaim(byte[] claim) {
      try {
        reply = enroller.issuer.answerClaim(handshakeHash, claim);
      } catch (RefusedException storeFull) {
        // A code that cannot be recorded as claimed could enroll a second phone.
        return;
      }
      if (reply != null) {
        committer.run();
      }
    }

    private void installReply(byte[] bytes) {
      receivedReply = null;
      EnrollmentCode code = enroller.openReply(handshakeHash, bytes);
      try {
        if (code != null) {
          installer.accept(code);
        }
      } catch (RefusedException revokedOrFull) {
        // The ticket stays pending until it expires, and the status then shows no enrollment.
      }
    }
  }
}
