package org.driftpost.core.channel.fact;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import org.driftpost.core.channel.fact.Fact.Header;
import org.driftpost.core.channel.fact.Fact.Kind;
import org.driftpost.core.channel.fact.Fact.Profile;
import org.driftpost.core.channel.wire.Fields;
import org.driftpost.core.channel.wire.Generations;
import org.jspecify.annotations.Nullable;

/** Creates the next facts of one log, with their numbers and parents. It changes no log. */
public final class FactIssuer {
  private final FactLog log;
  private final byte @Nullable [] privateKey;
  private final List<Fact> issued = new ArrayList<>();
  private final Map<Long, Member> changedMembers = new HashMap<>();

  /** {@link Position#PROVISIONAL} for ever if the facts are provisional. */
  private long nextPosition;

  private boolean namesEarlierIncarnations;
  private long endSeconds;

  private FactIssuer(FactLog log, long nextPosition, byte @Nullable [] privateKey) {
    this.log = log;
    this.nextPosition = nextPosition;
    this.privateKey = privateKey;
  }

  /** {@code privateKey} is null for a log that only the issuer's channel carries. */
  public static FactIssuer create(FactLog log, long incarnation, byte @Nullable [] privateKey) {
    long last = log.getLastPosition();
    long lastIncarnation = Position.getIncarnation(last);
    if (lastIncarnation < incarnation) {
      last = Position.pack(incarnation, 0);
    } else if (Generations.getRandomBits(lastIncarnation)
        != Generations.getRandomBits(incarnation)) {
      // A clock has drawn both incarnations, and a new fact must follow every known one.
      last = Position.pack(Generations.exceed(lastIncarnation, incarnation), 0);
    }
    return new FactIssuer(log, last + 1, privateKey);
  }

  public static FactIssuer createProvisional(FactLog log) {
    return new FactIssuer(log, Position.PROVISIONAL, null);
  }

  /**
   * Makes the facts of earlier incarnations parents too, as far as they fit. An unsigned log's
   * superseded facts are never sent, so a recipient may lack any link of a chain of parents.
   */
  public FactIssuer supersedeEarlierIncarnations() {
    namesEarlierIncarnations = true;
    return this;
  }

  /** Sets {@link Fact#getEndSeconds} of the next facts, which orders them against other logs. */
  public FactIssuer setEndSeconds(long seconds) {
    endSeconds = seconds;
    return this;
  }

  /** Returns the size of the log with the facts that were issued so far. */
  public int getFactCount() {
    return log.getFacts().size() + issued.size();
  }

  public List<Fact> getIssued() {
    return issued;
  }

  /** Returns the subject with the facts that were issued so far, or null if it has none. */
  public @Nullable Member findMember(long subject) {
    return changedMembers.getOrDefault(subject, log.findMember(subject));
  }

  /** {@code profileFactory} takes the position of the Bind, from which a leave token derives. */
  public Fact bind(
      long subject, long deviceId, LongFunction<Profile> profileFactory, long... earlierUsers) {
    Header header = createHeader(subject, deviceId, earlierUsers);
    return add(Fact.createBind(header, profileFactory.apply(header.position())));
  }

  /** The device 0 makes a subject that has had none await one. */
  public Fact retire(long subject, long deviceId, long... earlierUsers) {
    return addRetire(Kind.RETIRE, subject, deviceId, false, earlierUsers);
  }

  /** {@code kind} is Retire or Suspend, and {@code isMisbound} sets {@link Fact#isMisbound}. */
  public Fact addRetire(
      Kind kind, long subject, long deviceId, boolean isMisbound, long... earlierUsers) {
    return add(
        Fact.createRetire(
            createHeader(subject, 0, earlierUsers), kind, deviceId, endSeconds, isMisbound));
  }

  public Fact remove(long subject) {
    return add(Fact.createRemove(createHeader(subject, 0, Fields.NO_LONGS), endSeconds));
  }

  /** The parents are the heads and, for a Bind, the retirements and leaves that it undoes. */
  private Header createHeader(long subject, long boundDeviceId, long[] earlierUsers) {
    Member member = findMember(subject);
    Set<Fact> parents = new LinkedHashSet<>();
    if (member != null) {
      parents.addAll(member.getHeads());
      member.getRetirements().stream()
          .filter(retire -> boundDeviceId != 0 && retire.getDeviceId() == boundDeviceId)
          .forEach(parents::add);
      parents.addAll(boundDeviceId == 0 ? List.of() : member.listOverlookedLeaves());
    }
    long position = nextPosition;
    if (member != null && namesEarlierIncarnations) {
      List<Fact> earlier =
          member.select(fact -> fact.getPosition() < position - Position.getNumber(position));
      Collections.reverse(earlier);
      parents.addAll(earlier);
    }
    if (position != Position.PROVISIONAL) {
      if (Position.getNumber(position) == 0) {
        throw new IllegalStateException("log " + log.getId() + " has used all its numbers");
      }
      parents.removeIf(Fact::isProvisional);
      nextPosition++;
    }
    return new Header(log.getId(), position, subject, new ArrayList<>(parents), earlierUsers);
  }

  private Fact add(Fact unsigned) {
    Fact fact = privateKey == null ? unsigned : unsigned.sign(privateKey);
    Member member = findMember(fact.getSubject());
    List<Fact> facts = member == null ? new ArrayList<>() : new ArrayList<>(member.getFacts());
    facts.add(fact);
    changedMembers.put(fact.getSubject(), new Member(facts));
    issued.add(fact);
    return fact;
  }
}
