package org.driftpost.core.channel.fact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.bouncycastle.util.Pack;
import org.driftpost.core.channel.api.ContactNames;
import org.driftpost.core.channel.api.Messenger;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Zones;
import org.driftpost.core.crypto.Ed25519;
import org.driftpost.core.crypto.Kdf;
import org.driftpost.core.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/**
 * One statement about a subject, which is its issuer's ID for a person; see
 * docs/protocol/groups.md. Immutable: no caller changes the arrays. Two facts are equal if their
 * IDs are.
 */
public final class Fact {
  /** The ordinal is the wire code. */
  public enum Kind {
    /** The subject uses this device. In a group, it is a member. */
    BIND,
    /** The subject no longer uses this device. */
    RETIRE,
    /** As {@link #RETIRE}, but the issuer only passes on another's report. */
    SUSPEND,
    /** The subject is no member. */
    REMOVE,
    /** The member has left. It has the position of its Bind, which is its only parent. */
    LEAVE,
    /** Any higher code. Such a fact is counted and passed on, and has no other effect. */
    UNKNOWN
  }

  /**
   * What a Bind says about its device.
   *
   * @param seconds when the issuer signed it; decides no membership
   * @param tokenHash in a team, the hash of the token that proves a Leave to others; in a Bind of
   *     its recipient, that of the handshake that has used an invitation; otherwise 0
   */
  public record Profile(byte[] key, int zone, long seconds, long tokenHash, String name) {}

  public static final int LEAVE_TOKEN_BYTES = 16;

  /** Leaves one byte of a notice for its code. */
  public static final int MAX_BYTES = Messenger.MAX_MESSAGE_BYTES - 1;

  /** Both limits together leave 22 bytes for a name. */
  static final int MAX_PARENT_COUNT = 7;

  static final int MAX_EARLIER_USER_COUNT = 3;

  static final Comparator<Fact> ORDER =
      Comparator.comparingLong(Fact::getPosition)
          .thenComparing(Fact::getKind)
          .thenComparingLong(Fact::getHash);

  /** In the byte that follows the time of a Retire or a Suspend. */
  private static final int MISBOUND_FLAG = 1;

  private static final int HASH_BYTES = 6;
  private static final String ELLIPSIS = "…";
  private static final byte[] NO_BYTES = new byte[0];
  private static final Profile NO_PROFILE = new Profile(NO_BYTES, Zones.NONE, 0, 0, "");

  private final LogId log;
  private final byte[] content;
  private final byte[] signature;
  private final boolean isLocal;
  private final boolean isVoid;
  private final boolean isMisbound;
  private final long hash;
  private final Kind kind;
  private final long position;
  private final long subject;
  private final long[] parents;
  private final long[] earlierUsers;
  private final long deviceId;

  /** An office has 200,000 facts, so the profile stays in {@link #content} until it is needed. */
  private final int profileOffset;

  private final int endSeconds;

  /** Skips the bytes that follow the known fields. */
  private Fact(long issuerId, byte[] content, byte[] signature, boolean isLocal) {
    this(issuerId, content, signature, isLocal, false);
  }

  private Fact(long issuerId, byte[] content, byte[] signature, boolean isLocal, boolean isVoid) {
    this.isVoid = isVoid;
    this.content = content;
    this.signature = signature.length == 0 ? NO_BYTES : signature;
    this.isLocal = isLocal;
    hash = readHash(ByteBuffer.wrap(Sha256.hash(content)));
    ByteBuffer input = ByteBuffer.wrap(content);
    log = new LogId(issuerId, input.getLong());
    int code = Math.min(Fields.getUnsignedByte(input), Kind.UNKNOWN.ordinal());
    kind = isVoid ? Kind.UNKNOWN : Kind.values()[code];
    position = Fields.getLongVarint(input);
    subject = input.getLong();
    int parentCount = Fields.getUnsignedByte(input);
    parents = parentCount == 0 ? Fields.NO_LONGS : new long[parentCount];
    Arrays.setAll(parents, index -> readHash(input));
    earlierUsers = Fields.getLongList(input);
    profileOffset = input.position();
    Profile profile = kind == Kind.BIND ? readProfile(input) : NO_PROFILE;
    deviceId = kind == Kind.BIND ? Fields.hash64(profile.key()) : isRetire() ? input.getLong() : 0;
    boolean isEnd = isRetire() || kind == Kind.REMOVE;
    endSeconds = isEnd && input.remaining() >= Integer.BYTES ? input.getInt() : 0;
    isMisbound = isRetire() && input.hasRemaining() && (input.get() & MISBOUND_FLAG) != 0;
    if (position < 0 || (kind == Kind.LEAVE && parents.length != 1)) {
      throw new BufferUnderflowException();
    }
  }

  /** The fields that every kind has. */
  record Header(LogId log, long position, long subject, List<Fact> parents, long[] earlierUsers) {
    private Fact createFact(Kind kind, Consumer<ByteBuffer> fieldWriter) {
      ByteBuffer output = ByteBuffer.allocate(MAX_BYTES - Ed25519.SIGNATURE_BYTES);
      Fields.putVarints(output.putLong(log.id()).put((byte) kind.ordinal()), position);
      int parentCount = Math.min(parents.size(), MAX_PARENT_COUNT);
      output.putLong(subject).put((byte) parentCount);
      for (Fact parent : parents.subList(0, parentCount)) {
        output.put(Pack.longToBigEndian(parent.hash), Long.BYTES - HASH_BYTES, HASH_BYTES);
      }
      Fields.putLongList(
          output,
          Arrays.copyOf(earlierUsers, Math.min(earlierUsers.length, MAX_EARLIER_USER_COUNT)));
      fieldWriter.accept(output);
      return new Fact(log.issuerId(), Fields.toArray(output), NO_BYTES, true);
    }
  }

  static Fact createBind(Header header, Profile profile) {
    return header.createFact(
        Kind.BIND,
        output -> {
          output.put(profile.key()).putShort((short) profile.zone());
          output.putInt((int) profile.seconds()).putLong(profile.tokenHash());
          Fields.putString(output, abbreviate(profile.name(), output.remaining() - 1));
        });
  }

  static Fact createRetire(
      Header header, Kind kind, long deviceId, long seconds, boolean isMisbound) {
    return header.createFact(
        kind,
        output -> {
          output.putLong(deviceId);
          if (isMisbound) {
            output.putInt((int) seconds).put((byte) MISBOUND_FLAG);
          } else {
            putEndSeconds(output, seconds);
          }
        });
  }

  static Fact createRemove(Header header, long seconds) {
    return header.createFact(Kind.REMOVE, output -> putEndSeconds(output, seconds));
  }

  private static void putEndSeconds(ByteBuffer output, long seconds) {
    if (seconds != 0) {
      output.putInt((int) seconds);
    }
  }

  /** Returns the Leave of this Bind. {@code token} is empty if the Bind has no leave hash. */
  public Fact createLeave(byte[] token) {
    return new Header(log, position, subject, List.of(this), Fields.NO_LONGS)
        .createFact(Kind.LEAVE, output -> output.put(token));
  }

  /** Returns whether this Leave of {@code bind} comes from that member, perhaps through others. */
  public boolean isAuthenticLeave(Fact bind, long senderId) {
    if (bind.getProfile().tokenHash() == 0) {
      return senderId == bind.deviceId && equals(bind.createLeave(NO_BYTES));
    }
    byte[] token = Arrays.copyOfRange(content, content.length - LEAVE_TOKEN_BYTES, content.length);
    return Fields.hash64(token) == bind.getProfile().tokenHash() && equals(bind.createLeave(token));
  }

  Fact sign(byte[] privateKey) {
    return new Fact(log.issuerId(), content, Ed25519.sign(privateKey, computeDigest()), isLocal);
  }

  public boolean isSignedBy(byte[] publicKey) {
    return Ed25519.verify(publicKey, computeDigest(), signature);
  }

  private byte[] computeDigest() {
    return Kdf.derive(content, "driftpost fact");
  }

  /** Returns the wire form, which starts with the log's ID. */
  public byte[] encode() {
    return org.bouncycastle.util.Arrays.concatenate(content, signature);
  }

  /**
   * Reads what {@link #encode} has written, or returns null if it is malformed.
   *
   * @param isLogSigned whether the facts of that log, except Leave facts, have a signature
   */
  public static @Nullable Fact decode(long issuerId, byte[] bytes, boolean isLogSigned) {
    boolean isLeave = bytes.length > Long.BYTES && bytes[Long.BYTES] == Kind.LEAVE.ordinal();
    int length = bytes.length - (isLogSigned && !isLeave ? Ed25519.SIGNATURE_BYTES : 0);
    if (length < 0 || bytes.length > MAX_BYTES) {
      return null;
    }
    try {
      byte[] signature = Arrays.copyOfRange(bytes, length, bytes.length);
      return new Fact(issuerId, Arrays.copyOf(bytes, length), signature, false);
    } catch (BufferUnderflowException malformed) {
      return null;
    }
  }

  public void encodeStored(ByteBuffer output) {
    Fields.putVariable(output.putLong(log.issuerId()), content);
    Fields.putVariable(output, signature);
    output.put((byte) (isLocal ? 1 : 0));
  }

  public static Fact decodeStored(ByteBuffer input) {
    return new Fact(
        input.getLong(), Fields.getVariable(input), Fields.getVariable(input), input.get() != 0);
  }

  /** Returns this fact as one that another node has stated. */
  public Fact copyAsReceived() {
    return new Fact(log.issuerId(), content, signature, false);
  }

  /** A void fact counts as one of an unknown kind. That is neither stored nor sent. */
  Fact withVoid(boolean nextIsVoid) {
    return nextIsVoid == isVoid
        ? this
        : new Fact(log.issuerId(), content, signature, isLocal, nextIsVoid);
  }

  /** Returns whether this disk has issued it, so that it tells the owner nothing new. */
  public boolean isLocal() {
    return isLocal;
  }

  /** Returns false for a Leave, and for a fact that only its issuer's channel has carried. */
  public boolean isSigned() {
    return signature.length > 0;
  }

  public boolean isProvisional() {
    return position == Position.PROVISIONAL;
  }

  /** Returns whether it is a Retire or a Suspend. */
  public boolean isRetire() {
    return kind == Kind.RETIRE || kind == Kind.SUSPEND;
  }

  /** Returns whether this Retire or Suspend states that the device never was its subject's. */
  public boolean isMisbound() {
    return isMisbound;
  }

  /** Returns whether {@code other} has the same issuer and subject, in any log. */
  public boolean hasSameSubject(@Nullable Fact other) {
    return other != null && log.issuerId() == other.log.issuerId() && subject == other.subject;
  }

  /** In an office's log other than a list, only release 0.5.0 has issued such a fact. */
  public boolean isUntimedRemove() {
    return kind == Kind.REMOVE && endSeconds == 0;
  }

  public boolean hasParent(Fact other) {
    return org.bouncycastle.util.Arrays.contains(parents, other.hash);
  }

  /** Returns whether the issuer says that {@code other}'s subject had the device before. */
  public boolean followsUser(Fact other) {
    return log.issuerId() == other.log.issuerId()
        && org.bouncycastle.util.Arrays.contains(earlierUsers, other.subject);
  }

  /** Returns whether the issuer knows the device as another subject's earlier one. */
  public boolean hasEarlierUser() {
    return earlierUsers.length > 0;
  }

  public LogId getLog() {
    return log;
  }

  /** Returns 48 bits that identify the fact in its log. */
  public long getHash() {
    return hash;
  }

  /** Returns a value that identifies the fact among those of all issuers. */
  public long getId() {
    return hash ^ log.issuerId();
  }

  public Kind getKind() {
    return kind;
  }

  public long getPosition() {
    return position;
  }

  public long getSubject() {
    return subject;
  }

  /** Returns the hashes of the subject's facts that this one directly follows. */
  public long[] getParents() {
    return parents;
  }

  /** Returns the device of a Bind, Retire or Suspend, or else 0. */
  public long getDeviceId() {
    return deviceId;
  }

  /**
   * Returns when an office has signed this Retire, Suspend or Remove; or 0 if it states no time.
   */
  public long getEndSeconds() {
    return Integer.toUnsignedLong(endSeconds);
  }

  /** Returns an empty profile unless it is a Bind. */
  public Profile getProfile() {
    return kind == Kind.BIND
        ? readProfile(ByteBuffer.wrap(content, profileOffset, content.length - profileOffset))
        : NO_PROFILE;
  }

  private static long readHash(ByteBuffer input) {
    return Fields.getSeconds(input) << Short.SIZE | Fields.getUnsignedShort(input);
  }

  private static Profile readProfile(ByteBuffer input) {
    return new Profile(
        Fields.getBytes(input, Fields.KEY_BYTES),
        Fields.getUnsignedShort(input),
        Fields.getSeconds(input),
        input.getLong(),
        Fields.getString(input));
  }

  private static String abbreviate(String name, int maxBytes) {
    return name.getBytes(UTF_8).length <= maxBytes
        ? name
        : ContactNames.truncate(name, maxBytes - ELLIPSIS.getBytes(UTF_8).length) + ELLIPSIS;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Fact fact && getId() == fact.getId();
  }

  @Override
  public int hashCode() {
    return Long.hashCode(getId());
  }

  @Override
  public String toString() {
    return String.format(
        "%s %x(log %x, %d:%d, subject %x, device %x, parents %s, name '%s')",
        kind,
        hash,
        log.id(),
        Position.getIncarnation(position),
        Position.getNumber(position),
        subject,
        deviceId,
        Arrays.stream(parents).mapToObj(Long::toHexString).collect(Collectors.toList()),
        getProfile().name());
  }
}
