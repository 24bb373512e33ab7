package org.driftpost.replay.fault;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.driftpost.core.encounter.Encounter;
import org.driftpost.core.gateway.Gateway;
import org.driftpost.core.link.LinkProperties;
import org.driftpost.core.platform.Storage;
import org.driftpost.replay.engine.GatewayEncounter;
import org.jspecify.annotations.Nullable;

/** A device's side of a link: one encounter, which a restart of the device ends. */
final class LinkEnd {
  private static final int MAX_FRAMES_IN_FLIGHT = 8;
  private static final int HUB_QUEUE_BYTES = 8_000_000;

  private final Device device;
  private final LinkProperties properties;
  private final byte[] frameBuffer;
  private final List<byte[]> frames = new ArrayList<>();
  private int generation;
  private @Nullable Encounter encounter;
  private int frameLength;
  private boolean isStream;

  LinkEnd(Device device, LinkProperties properties, boolean initiator) {
    this.device = device;
    this.properties = properties;
    frameBuffer = new byte[properties.mtuBytes()];
    if (initiator) {
      generation = device.generation;
      device.callNode(node -> encounter = node.startEncounter(properties));
    }
  }

  /** Creates a gateway's end of a connection. The end that does not dial is also a hub. */
  static LinkEnd openGatewayEnd(Device device, boolean dialer) {
    LinkEnd end = new LinkEnd(device, LinkGroup.FAST_LINK, false);
    end.isStream = true;
    end.generation = device.generation;
    device.callNode(
        node -> {
          Gateway gateway = node.openGateway(Gateway.Settings.DEFAULT);
          if (!dialer) {
            Storage queues = new FaultyStorage(device.context, HUB_QUEUE_BYTES, false);
            GatewayEncounter.startHub(gateway, queues, HUB_QUEUE_BYTES);
          }
          end.encounter = new GatewayEncounter(gateway, dialer, false);
        });
    return end;
  }

  /** Takes some frames from the encounter, and returns all that are in flight to the other end. */
  List<byte[]> sendFrames() {
    while (frames.isEmpty()
        || (frames.size() < MAX_FRAMES_IN_FLIGHT && device.context.random.nextBoolean())) {
      frameLength = 0;
      callEncounter(open -> frameLength = open.pollTransmit(frameBuffer));
      if (frameLength == 0) {
        break;
      }
      frames.add(Arrays.copyOf(frameBuffer, frameLength));
    }
    return frames;
  }

  void handleFrame(byte[] frame) {
    if (findOpenEncounter() == null && !isStream) {
      // As in a daemon, a late or repeated frame from an unknown peer may start an encounter.
      generation = device.generation;
      encounter = null;
      device.callNode(node -> encounter = node.acceptEncounter(properties, frame, frame.length));
    } else {
      callEncounter(open -> open.handleFrame(frame, frame.length));
    }
  }

  long getRemainingMillis() {
    Encounter open = findOpenEncounter();
    return open == null
        ? Long.MAX_VALUE
        : open.getDeadlineMillis() - device.clock.getMonotonicMillis();
  }

  void handleTimeoutIfDue() {
    if (getRemainingMillis() <= 0) {
      callEncounter(Encounter::handleTimeout);
    }
  }

  boolean isIdle() {
    Encounter open = findOpenEncounter();
    return open == null || open.isIdle();
  }

  void close() {
    callEncounter(Encounter::close);
  }

  private @Nullable Encounter findOpenEncounter() {
    boolean open = encounter != null && generation == device.generation && !encounter.isClosed();
    return open ? encounter : null;
  }

  private void callEncounter(Consumer<Encounter> action) {
    Encounter open = findOpenEncounter();
    if (open != null) {
      device.callNode(node -> action.accept(open));
    }
  }
}
