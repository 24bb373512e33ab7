package org.driftpost.core.channel.contact;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.driftpost.core.channel.contact.FactSender.DueNotice;
import org.driftpost.core.channel.device.Device;
import org.driftpost.core.channel.fact.Fact;
import org.driftpost.core.channel.fact.LogId;
import org.jspecify.annotations.Nullable;

/**
 * The due notices of the devices that were used last, by short ID. Without it, sealing or
 * acknowledging each of n notices would list all n.
 */
final class DueNoticeCache {
  /** A device's notices are sealed together, so only simultaneous direct exchanges alternate. */
  private static final int MAX_DEVICE_COUNT = 32;

  /** Fewer are listed again at little cost, and the replay's many nodes keep none. */
  private static final int MIN_NOTICE_COUNT = 16;

  /** {@code factCounts} has the number of fact notices for each log. */
  private record Entry(
      long peerIncarnation,
      Map<Integer, DueNotice> noticesByShortId,
      Map<LogId, Integer> factCounts) {}

  private final Map<Long, Entry> entriesByDeviceId = new LinkedHashMap<>(0, 0.75f, true);

  /** Replaces the device's entry by {@code notices}, which are all that are due to it. */
  void put(Device device, List<DueNotice> notices) {
    discardDevice(device.getId());
    if (notices.size() < MIN_NOTICE_COUNT) {
      return;
    }
    if (entriesByDeviceId.size() == MAX_DEVICE_COUNT) {
      discardDevice(entriesByDeviceId.keySet().iterator().next());
    }
    Entry entry = new Entry(device.getPeerIncarnation(), new HashMap<>(), new HashMap<>());
    Fact previous = null;
    for (DueNotice notice : notices) {
      Fact fact = notice.fact();
      if (entry.noticesByShortId().put((int) notice.item().id(), notice) != null
          || (fact != null && previous != null && sharePosition(fact, previous))) {
        // One receipt would affect both notices.
        return;
      }
      if (fact != null) {
        entry.factCounts().merge(fact.getLog(), 1, Integer::sum);
        previous = fact;
      }
    }
    entriesByDeviceId.put(device.getId(), entry);
  }

  /** Only an undetected rollback causes that. */
  private static boolean sharePosition(Fact first, Fact second) {
    return first.getLog().equals(second.getLog())
        && first.getPosition() == second.getPosition()
        && (first.getKind() == Fact.Kind.LEAVE) == (second.getKind() == Fact.Kind.LEAVE);
  }

  /** Returns null if the device has no entry. */
  @Nullable Map<Integer, DueNotice> find(Device device) {
    Entry entry = entriesByDeviceId.get(device.getId());
    return entry != null && entry.peerIncarnation() == device.getPeerIncarnation()
        ? entry.noticesByShortId()
        : null;
  }

  /**
   * Removes an acknowledged notice of the device's entry. Returns false if that may change another
   * one: unless it is a fact, and a further fact of its log is due.
   */
  boolean tryRemove(Device device, DueNotice notice) {
    Entry entry = entriesByDeviceId.get(device.getId());
    Fact fact = notice.fact();
    return entry != null
        && fact != null
        && entry.noticesByShortId().remove((int) notice.item().id(), notice)
        && entry.factCounts().merge(fact.getLog(), -1, Integer::sum) > 0;
  }

  void discardDevice(long deviceId) {
    entriesByDeviceId.remove(deviceId);
  }

  void discardAll() {
    entriesByDeviceId.clear();
  }
}
