package org.driftpost.core.channel.contact;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.driftpost.core.channel.fact.FactLog;
import org.driftpost.core.channel.fact.LogId;
import org.driftpost.core.channel.fact.Member;

/**
 * The subjects that the next reconciliation of a log must visit, for the logs whose members do not
 * affect each other: an office's lists, and introductions. It is not stored.
 */
final class ChangedMembers {
  /** Selects members from the present state of a log, in its order. */
  interface Selector extends Function<FactLog, List<Member>> {
    Selector ALL = FactLog::getMembers;
  }

  /** A log without an entry needs a full pass. */
  private final Map<LogId, Set<Long>> subjectsByLog = new HashMap<>(0);

  void markAll() {
    subjectsByLog.clear();
  }

  void markLog(LogId id) {
    subjectsByLog.remove(id);
  }

  void markMember(Member member) {
    Set<Long> subjects = subjectsByLog.get(member.getLog());
    if (subjects != null) {
      subjects.add(member.getSubject());
    }
  }

  /**
   * Runs {@code task} on the marked members of the log. If it throws, the next pass is a full one.
   */
  void drain(LogId id, Consumer<Selector> task) {
    Set<Long> subjects = subjectsByLog.put(id, new HashSet<>(0));
    boolean isComplete = false;
    try {
      task.accept(subjects == null ? Selector.ALL : log -> selectMembers(log, subjects));
      isComplete = true;
    } finally {
      if (!isComplete) {
        markLog(id);
      }
    }
  }

  private static List<Member> selectMembers(FactLog log, Set<Long> subjects) {
    List<Member> members = new ArrayList<>(subjects.size());
    subjects.forEach(subject -> members.add(Objects.requireNonNull(log.findMember(subject))));
    members.sort(FactLog.MEMBER_ORDER);
    return members;
  }
}
