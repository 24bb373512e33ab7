package org.driftpost.replay.fault;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.driftpost.core.channel.api.Alarm;
import org.jspecify.annotations.Nullable;

/** A message of a {@link ConversationRun}, with who must and who must not read it. */
final class Post {
  /** What a backup of its author's disk knows of it. */
  record Snapshot(long id, boolean cancelled) {}

  final int index;
  final Phone author;

  /** The base name of the contact or group to which it is sent. */
  final String target;

  final @Nullable GroupModel group;

  /** No text is a part of another. */
  final String text;

  /** The owners to whom it must be shown, unless the author is told that it was not. */
  final Set<String> requiredReaders = new TreeSet<>();

  /** The owners that its author may drop, if it lists the message as ended for them. */
  final Set<String> droppableReaders = new TreeSet<>();

  final Set<Phone> forbiddenReaders = new HashSet<>();

  /** For a forbidden reader, the {@link #departedExpiries} at the time of its exclusion. */
  final Map<Phone, Set<Long>> expiriesInTransit = new HashMap<>();

  final Set<Phone> readers = new HashSet<>();

  @Nullable Alarm alarm;

  /** For each phone whose owner has acknowledged the alarm, the disk that it had then. */
  final Map<Phone, FaultyStorage> acknowledgingDisks = new HashMap<>();

  /** The ID of the latest send. */
  long id;

  /** The expiry times of the sends before the latest one, as far as a copy of them has left. */
  final Set<Long> departedExpiries = new HashSet<>();

  /** Cleared when the author deletes it, or is restored to an earlier backup. */
  boolean inOutbox = true;

  /** Whether it is a private message, and its author had finished the handshake at its send. */
  boolean hadEstablishedChannel;

  boolean cancelled;

  /** Whether a restore has lost its cancellation. It stays unsent, and may be shown as a gap. */
  boolean cancellationLost;

  /** Whether its author was restored after its latest send. */
  boolean restored;

  /** Whether a lost disk of its author may have sent it. */
  boolean precedesRestore;

  boolean resent;

  Post(int index, Phone author, String target, @Nullable GroupModel group) {
    this.index = index;
    this.author = author;
    this.target = target;
    this.group = group;
    text = "<text " + index + ">";
  }

  Snapshot createSnapshot() {
    return new Snapshot(id, cancelled);
  }

  /** No node can recall a copy that had left before the reader's exclusion. */
  boolean isForbidden(Phone reader, long expirySeconds) {
    return forbiddenReaders.contains(reader)
        && !reader.device.context.countIf(
            expiriesInTransit.getOrDefault(reader, Set.of()).contains(expirySeconds),
            Statistic.EXEMPT_IN_TRANSIT_BEFORE_AN_EXCLUSION);
  }

  boolean mayBeGap() {
    return resent || !cancelled || cancellationLost || !inOutbox;
  }

  boolean wasReadBy(String owner) {
    return readers.stream().anyMatch(reader -> reader.owner.equals(owner));
  }

  @Override
  public String toString() {
    return text + " from " + author + " to " + target;
  }
}
