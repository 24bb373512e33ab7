package org.driftpost.core.channel.fact;

import com.carrotsearch.hppc.LongObjectHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.driftpost.core.channel.fact.Fact.Kind;
import org.jspecify.annotations.Nullable;

/** The known facts of one log. Immutable, and independent of the order of their arrival. */
public final class FactLog {
  /** The order of {@link #getMembers}. */
  public static final Comparator<Member> MEMBER_ORDER =
      Comparator.comparing(member -> member.getFacts().get(0), Fact.ORDER);

  /** An office has a log with a member or two for each worker. Such a log is searched. */
  private static final int MAX_UNINDEXED_COUNT = 4;

  /** Neither map is iterated. */
  private record MemberIndex(
      LongObjectHashMap<Member> bySubject, LongObjectHashMap<List<Member>> byDevice) {
    MemberIndex copy() {
      return new MemberIndex(bySubject.clone(), byDevice.clone());
    }

    void put(Member member) {
      bySubject.put(member.getSubject(), member);
      for (Fact fact : member.getFacts()) {
        if (fact.getDeviceId() != 0) {
          List<Member> users = new ArrayList<>(listMembers(fact.getDeviceId()));
          users.removeIf(user -> user.getSubject() == member.getSubject());
          insertSorted(users, member, MEMBER_ORDER);
          byDevice.put(
              fact.getDeviceId(), users.size() == 1 ? Collections.singletonList(member) : users);
        }
      }
    }

    List<Member> listMembers(long deviceId) {
      return byDevice.getOrDefault(deviceId, Collections.emptyList());
    }
  }

  private final LogId id;

  // Only merge changes these, before it returns the log.
  private @Nullable MemberIndex memberIndex;
  private final ArrayList<Member> members;

  /** Without the provisional ones. */
  private final ArrayList<Fact> facts;

  private Inventory inventory = Inventory.EMPTY;
  private int provisionalMemberCount;

  private FactLog(LogId id) {
    this.id = id;
    members = new ArrayList<>(0);
    facts = new ArrayList<>(0);
  }

  /** Copies only arrays, so that a merge visits no member that it does not change. */
  private FactLog(FactLog source) {
    id = source.id;
    memberIndex = source.memberIndex == null ? null : source.memberIndex.copy();
    members = new ArrayList<>(source.members);
    facts = new ArrayList<>(source.facts);
    inventory = source.inventory;
    provisionalMemberCount = source.provisionalMemberCount;
  }

  public static FactLog createEmpty(LogId id) {
    return new FactLog(id);
  }

  /** Returns the union with {@code added}, which are authentic facts of this log. */
  public FactLog merge(Collection<Fact> added) {
    Set<Fact> newFacts = new LinkedHashSet<>(added);
    newFacts.removeIf(this::contains);
    if (newFacts.isEmpty()) {
      return this;
    }
    // In this order, most insertions append.
    List<Fact> sorted = new ArrayList<>(newFacts);
    sorted.sort(Fact.ORDER);
    Map<Long, List<Fact>> changed = new LinkedHashMap<>();
    for (Fact fact : sorted) {
      changed
          .computeIfAbsent(fact.getSubject(), subject -> new ArrayList<>(listFacts(subject)))
          .add(fact);
    }
    FactLog merged = new FactLog(this);
    changed.values().forEach(subjectFacts -> merged.putMember(new Member(subjectFacts)));
    sorted.removeIf(Fact::isProvisional);
    sorted.forEach(fact -> insertSorted(merged.facts, fact, Fact.ORDER));
    merged.inventory = inventory.union(Inventory.of(sorted));
    merged.members.trimToSize();
    merged.facts.trimToSize();
    return merged;
  }

  private void putMember(Member member) {
    Member previous = findMember(member.getSubject());
    if (previous != null) {
      members.remove(Collections.binarySearch(members, previous, MEMBER_ORDER));
      provisionalMemberCount -= previous.isProvisional() ? 1 : 0;
    }
    insertSorted(members, member, MEMBER_ORDER);
    provisionalMemberCount += member.isProvisional() ? 1 : 0;
    if (memberIndex != null) {
      memberIndex.put(member);
    } else if (members.size() > MAX_UNINDEXED_COUNT) {
      memberIndex = new MemberIndex(new LongObjectHashMap<>(), new LongObjectHashMap<>());
      members.forEach(memberIndex::put);
    }
  }

  private static <T> void insertSorted(List<T> list, T element, Comparator<T> order) {
    int index = Collections.binarySearch(list, element, order);
    list.add(index < 0 ? -index - 1 : index, element);
  }

  /** Returns this log with exactly those facts void, which are still counted and passed on. */
  public FactLog withVoidFacts(Predicate<Fact> isVoid) {
    List<Fact> mapped = new ArrayList<>();
    members.forEach(member -> mapped.addAll(member.getFacts()));
    mapped.replaceAll(fact -> fact.withVoid(isVoid.test(fact)));
    return createEmpty(id).merge(mapped);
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
    if (memberIndex != null) {
      return memberIndex.bySubject().get(subject);
    }
    for (Member member : members) {
      if (member.getSubject() == subject) {
        return member;
      }
    }
    return null;
  }

  /** Returns the subjects of which any fact names the device. */
  public List<Member> listMembers(long deviceId) {
    if (memberIndex != null) {
      return memberIndex.listMembers(deviceId);
    }
    List<Member> users = new ArrayList<>(1);
    for (Member member : members) {
      for (Fact fact : member.getFacts()) {
        if (deviceId != 0 && fact.getDeviceId() == deviceId) {
          users.add(member);
          break;
        }
      }
    }
    return users;
  }

  /** Returns the Bind that {@code leave} ends, or null if that is unknown. */
  public @Nullable Fact findLeftBind(Fact leave) {
    return listFacts(leave.getSubject()).stream()
        .filter(fact -> fact.getKind() == Kind.BIND && leave.hasParent(fact))
        .findFirst()
        .orElse(null);
  }

  public boolean hasProvisionalMember() {
    return provisionalMemberCount > 0;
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
    Member member = findMember(subject);
    return member == null ? Collections.emptyList() : member.getFacts();
  }
}
