package org.driftpost.replay.scenario.highlands;

/** The week of a highlands scenario, in slots of five minutes. */
final class Slots {
  static final int SLOT_SECONDS = 300;
  static final int DAY_SECONDS = 86_400;
  static final int DAY_COUNT = 7;
  static final int WEEK_SECONDS = DAY_COUNT * DAY_SECONDS;
  static final int SLOTS_PER_DAY = DAY_SECONDS / SLOT_SECONDS;
  static final int SLOT_COUNT = DAY_COUNT * SLOTS_PER_DAY;
  static final int REST_DAY = 5;

  private Slots() {}

  static int toSlot(int day, double hour) {
    return day * SLOTS_PER_DAY + (int) (hour * 12);
  }

  static boolean isDaytime(int slot) {
    return slot % SLOTS_PER_DAY >= toSlot(0, 5.5) && slot % SLOTS_PER_DAY < toSlot(0, 21.5);
  }

  /** Returns whether roads that are marked as cut or slowed are so in {@code slot}. */
  static boolean isMonsoon(int slot) {
    return slot >= toSlot(2, 0) && slot < toSlot(6, 0);
  }
}
