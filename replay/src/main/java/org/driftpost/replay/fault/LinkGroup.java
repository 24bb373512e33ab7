package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.List;
import org.driftpost.core.link.LinkKind;
import org.driftpost.core.link.LinkProperties;

/** Links that are open at once, as pairs of ends. Their frames interleave in a random order. */
record LinkGroup(SimulationContext context, Conditions conditions, List<LinkEnd> ends) {
  /** The probability per frame of each fault, and the frame count after which all links vanish. */
  record Conditions(double loss, double repetition, double reordering, int maxFrameCount) {
    static Conditions draw(SimulationContext context) {
      boolean noisy = context.drawChance(0.4);
      return new Conditions(
          noisy ? context.random.nextDouble(0.25) : 0,
          noisy ? context.random.nextDouble(0.15) : 0,
          noisy ? context.random.nextDouble(0.5) : 0,
          context.drawChance(0.5) ? 1 + context.random.nextInt(40) : 200);
    }
  }

  static final Conditions PERFECT = new Conditions(0, 0, 0, 20_000);
  static final LinkProperties FAST_LINK = new LinkProperties(LinkKind.WIFI, 1400, 100_000);
  static final List<LinkProperties> LINKS =
      List.of(new LinkProperties(LinkKind.RADIO, 254, 2500), FAST_LINK);

  private static final int MAX_TIMEOUT_COUNT = 12;

  LinkGroup(SimulationContext context, Conditions conditions) {
    this(context, conditions, new ArrayList<>());
  }

  static void runEncounter(Device first, Device second, Conditions faults, LinkProperties link) {
    new LinkGroup(first.context, faults).addLink(first, second, link).run(() -> {});
  }

  /** Connects two gateways by TCP, which can be cut but loses no frame. */
  static void runGatewayLink(Device dialer, Device hub, Conditions faults) {
    LinkGroup group = new LinkGroup(dialer.context, new Conditions(0, 0, 0, faults.maxFrameCount));
    dialer.context.recordEvent(Statistic.ENCOUNTERS, "%s dials %s", dialer, hub);
    group.ends.add(LinkEnd.openGatewayEnd(dialer, true));
    group.ends.add(LinkEnd.openGatewayEnd(hub, false));
    group.run(() -> {});
  }

  /** Runs one encounter at one site, without faults. */
  static void meetReliably(Device first, Device second) {
    first.colocateWith(second);
    runEncounter(first, second, PERFECT, FAST_LINK);
  }

  LinkGroup addLink(Device initiator, Device responder, LinkProperties properties) {
    context.recordEvent(Statistic.ENCOUNTERS, "%s meets %s", initiator, responder);
    ends.add(new LinkEnd(initiator, properties, true));
    ends.add(new LinkEnd(responder, properties, false));
    return this;
  }

  /** Runs the links until they are idle or cut, with {@code interruption} after each frame. */
  void run(Runnable interruption) {
    int frameCount = 0;
    int timeoutCount = 0;
    while (frameCount < conditions.maxFrameCount) {
      if (transferFrame()) {
        frameCount++;
        context.nowMillis += 5;
        context.runFrameChecks();
        interruption.run();
      } else if (timeoutCount++ == MAX_TIMEOUT_COUNT || !waitForTimeout()) {
        break;
      }
      ends.forEach(LinkEnd::handleTimeoutIfDue);
    }
    context.countIf(frameCount == conditions.maxFrameCount, Statistic.CUT_ENCOUNTERS);
    ends.forEach(LinkEnd::close);
  }

  /** Takes one frame off a random direction. Returns false if no direction has one. */
  private boolean transferFrame() {
    int firstIndex = context.random.nextInt(ends.size());
    for (int i = 0; i < ends.size(); i++) {
      int index = (firstIndex + i) % ends.size();
      List<byte[]> frames = ends.get(index).sendFrames();
      if (!frames.isEmpty()) {
        deliverFrame(frames, ends.get(index % 2 == 0 ? index + 1 : index - 1));
        return true;
      }
    }
    return false;
  }

  private void deliverFrame(List<byte[]> frames, LinkEnd target) {
    boolean reordered =
        frames.size() > 1 && drawFault(conditions.reordering, Statistic.REORDERED_FRAMES);
    byte[] frame = frames.remove(reordered ? context.random.nextInt(1, frames.size()) : 0);
    if (drawFault(conditions.repetition, Statistic.REPEATED_FRAMES)) {
      frames.add(frame.clone());
    }
    if (!drawFault(conditions.loss, Statistic.LOST_FRAMES)) {
      target.handleFrame(frame);
    }
  }

  private boolean drawFault(double probability, Statistic statistic) {
    return context.countIf(context.drawChance(probability), statistic);
  }

  /** Advances time to the next deadline. Returns false if every end is idle. */
  private boolean waitForTimeout() {
    long remainingMillis = ends.stream().mapToLong(LinkEnd::getRemainingMillis).min().orElseThrow();
    if (ends.stream().allMatch(LinkEnd::isIdle) || remainingMillis == Long.MAX_VALUE) {
      return false;
    }
    context.nowMillis += Math.max(0, remainingMillis);
    return true;
  }
}
