package org.driftpost.core.channel.fact;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.driftpost.core.channel.fact.Fact.Kind;
import org.jspecify.annotations.Nullable;

/** The known facts of one log. Immutable, and independent of the order of their arrival. */
public final class FactLog {
  private final LogId id;
  private final Map<Long, Member> bySubject;
  private final List<Member> members;
  private final Map<Long, List<Member>> byDevice = new HashMap<>();

  /** Without the provisional ones. */
  private final List<Fact> facts = new ArrayList<>();

  private final Inventory inventory;
  private final boolean hasProvisionalMember;

  private FactLog(LogId id, Map<Long, Member> bySubject) {
    this.id = id;
    this.bySubject = bySubject;
    members = new ArrayList<>(bySubject.values());
    members.sort(Comparator.comparing(member -> member.getFacts().get(0), Fact.ORDER));
    for (Member member : members) {
      for (Fact fact : member.getFacts()) {
        if (!fact.isProvisional()) {
          facts.add(fact);
        }
        if (fact.getDeviceId() != 0 && !listMembers(fact.getDeviceId()).contains(member)) {
          byDevice.computeIfAbsent(fact.getDeviceId(), deviceId -> new ArrayList<>(1)).add(member);
        }
      }
    }
    facts.sort(Fact.ORDER);
    inventory = Inventory.of(facts);
    hasProvisionalMember = members.stream().anyMatch(Member::isProvisional);
  }

  public static FactLog createEmpty(LogId id) {
    return new FactLog(id, Collections.emptyMap());
  }

  /** Returns the union with {@code added}, which are authentic facts of this log. */
  public FactLog merge(Collection<Fact> added) {
    Map<Long, Set<Fact>> changed = new HashMap<>();
    for (Fact fact : added) {
      if (!contains(fact)) {
        changed
            .computeIfAbsent(fact.getSubject(), subject -> new LinkedHashSet<>(listFacts(subject)))
            .add(fact);
      }
    }
    if (changed.isEmpty()) {
      return this;
    }
    Map<Long, Member> merged = new HashMap<>(bySubject);
    changed.forEach((subject, subjectFacts) -> merged.put(subject, new Member(subjectFacts)));
    return new FactLog(id, merged);
  }

  public LogId getId() {
    return id;
  }

  public boolean contains(Fact fact) {
    return listFacts(fact.getSubject()).contains(fact);
  }

  /** Returns the facts that can be replicated, by position. */
  public List<Fact> getFacts() {
    return Collections.unmodifiableList(facts);
  }

  /** Returns every subject, in the order of their first facts. */
  public List<Member> getMembers() {
    return Collections.unmodifiableList(members);
  }

  public @Nullable Member findMember(long subject) {
    return bySubject.get(subject);
  }

  /** Returns the subjects of which any fact names the device. */
  public List<Member> listMembers(long deviceId) {
    return byDevice.getOrDefault(deviceId, Collections.emptyList());
  }

  /** Returns the Bind that {@code leave} ends, or null if that is unknown. */
  public @Nullable Fact findLeftBind(Fact leave) {
    return listFacts(leave.getSubject()).stream()
        .filter(fact -> fact.getKind() == Kind.BIND && leave.hasParent(fact))
        .findFirst()
        .orElse(null);
  }

  public boolean hasProvisionalMember() {
    return hasProvisionalMember;
  }

  public Inventory getInventory() {
    return inventory;
  }

  /** Returns the highest position, or {@link Position#PROVISIONAL} if there is none. */
  public long getLastPosition() {
    return facts.isEmpty() ? Position.PROVISIONAL : facts.get(facts.size() - 1).getPosition();
  }

  /** Returns whether every number up to that of {@code position} is known in its incarnation. */
  public boolean hasNumbersUpTo(long position) {
    return inventory
        .numbered()
        .containsRange(position - Position.getNumber(position) + 1, position);
  }

  private List<Fact> listFacts(long subject) {
    Member member = bySubject.get(subject);
    return member == null ? Collections.emptyList() : member.getFacts();
  }
}
