package org.driftpost.host.ble;

import java.util.ArrayDeque;
import java.util.Queue;
import org.driftpost.host.ble.BleChannel.State;

/** One connection attempt on a {@link SimulatedAir}, and then its L2CAP channel. */
final class SimulatedConnection {
  private static final int MIN_CONNECT_MILLIS = 1000;
  private static final int MAX_CONNECT_MILLIS = 2000;

  /** The peer's next advertisement, and then the channel's setup. */
  private static final int MIN_CONNECT_AFTER_REPORT_MILLIS = 400;

  /** Android's default, which docs/examples/bluetooth.conf gives a relay too. */
  static final int SUPERVISION_TIMEOUT_MILLIS = 5000;

  private static final int SEND_BUFFER_BYTES = 4096;

  /** Shared by both directions of all of a radio's channels. */
  private static final int BYTES_PER_STEP = 22_000 * SimulatedAir.STEP_MILLIS / 1000;

  private final SimulatedAir air;
  private final SimulatedRadio initiator;
  private final Object peerAddress;
  private final Endpoint initiatorEndpoint = new Endpoint();
  private final Endpoint responderEndpoint = new Endpoint();
  private SimulatedRadio responder;
  private State state = State.CONNECTING;
  private boolean awaitingReport;
  private long connectMillis;
  private long lastInRangeMillis;

  SimulatedConnection(SimulatedAir air, SimulatedRadio initiator, Object peerAddress) {
    this.air = air;
    this.initiator = initiator;
    this.peerAddress = peerAddress;
    awaitingReport = initiator.isScanningContinuously();
    connectMillis =
        air.getMonotonicMillis() + air.random.nextInt(MIN_CONNECT_MILLIS, MAX_CONNECT_MILLIS);
  }

  BleChannel getInitiatorChannel() {
    return initiatorEndpoint;
  }

  boolean isPendingOn(SimulatedRadio radio) {
    return state == State.CONNECTING && radio == initiator;
  }

  boolean isAwaitingReport(Object address) {
    return awaitingReport && peerAddress.equals(address);
  }

  /** Returns the time at which the channel opens. */
  long startConnect() {
    awaitingReport = false;
    connectMillis =
        Math.max(connectMillis, air.getMonotonicMillis() + MIN_CONNECT_AFTER_REPORT_MILLIS);
    return connectMillis;
  }

  boolean isOpenOn(SimulatedRadio radio) {
    return state == State.OPEN && (radio == initiator || radio == responder);
  }

  /** Returns whether {@code radio} has answered a dial with at least {@code byteCount} bytes. */
  boolean hasSentBytes(SimulatedRadio radio, int byteCount) {
    return radio == responder && responderEndpoint.sentByteCount >= byteCount;
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  void advanceStep() {
    long nowMillis = air.getMonotonicMillis();
    if (state == State.CONNECTING && !awaitingReport && nowMillis >= connectMillis) {
      finishConnect();
    } else if (state == State.OPEN && initiator.isInRange(responder)) {
      lastInRangeMillis = nowMillis;
      transferBytes();
    } else if (state == State.OPEN && nowMillis - lastInRangeMillis > SUPERVISION_TIMEOUT_MILLIS) {
      close();
    }
  }

  void close() {
    setState(State.CLOSED);
  }

  /** As on a real controller, an attempt to reach an absent peer never ends by itself. */
  private void finishConnect() {
    SimulatedRadio peer = air.findAdvertiser(peerAddress);
    if (peer == null
        || initiator.stuck
        || !initiator.isInRange(peer)
        || peer.listConnections().size() >= SimulatedRadio.CONNECTION_LIMIT) {
      return;
    }
    if (initiator.listConnections().size() >= SimulatedRadio.CONNECTION_LIMIT) {
      close();
    } else if (air.random.nextDouble() >= air.connectFailureShare) {
      responder = peer;
      lastInRangeMillis = air.getMonotonicMillis();
      peer.acceptChannel(responderEndpoint);
      setState(State.OPEN);
    } else if (air.random.nextBoolean()) {
      // The link came up, and the channel did not.
      peer.interruptAdvertising();
      close();
    } else {
      connectMillis = Long.MAX_VALUE;
    }
  }

  private void transferBytes() {
    if (initiatorEndpoint.unsent.isEmpty() && responderEndpoint.unsent.isEmpty()) {
      return;
    }
    int channelCount =
        Math.max(initiator.listConnections().size(), responder.listConnections().size());
    int budgetBytes = BYTES_PER_STEP / channelCount;
    int reservedBytes = Math.min(budgetBytes / 2, responderEndpoint.unsent.size());
    budgetBytes -= initiatorEndpoint.sendTo(responderEndpoint, budgetBytes - reservedBytes);
    responderEndpoint.sendTo(initiatorEndpoint, budgetBytes);
    wakeUpHosts();
  }

  private void setState(State newState) {
    state = newState;
    wakeUpHosts();
  }

  private void wakeUpHosts() {
    initiator.wakeUp.run();
    if (responder != null) {
      responder.wakeUp.run();
    }
  }

  private final class Endpoint implements BleChannel {
    private final Queue<Byte> unsent = new ArrayDeque<>();
    private final Queue<byte[]> received = new ArrayDeque<>();
    private long sentByteCount;

    @Override
    public State getState() {
      synchronized (air) {
        return state;
      }
    }

    @Override
    public byte[] pollReceivedBytes() {
      synchronized (air) {
        return received.poll();
      }
    }

    @Override
    public boolean isWritable() {
      synchronized (air) {
        return state == State.OPEN && unsent.size() + MAX_WRITE_BYTES <= SEND_BUFFER_BYTES;
      }
    }

    @Override
    public void write(byte[] bytes) {
      synchronized (air) {
        if (bytes.length > MAX_WRITE_BYTES) {
          throw new AssertionError("a write of " + bytes.length + " bytes exceeds the SDU size");
        }
        for (byte value : bytes) {
          unsent.add(value);
        }
      }
    }

    @Override
    public void close() {
      synchronized (air) {
        SimulatedConnection.this.close();
      }
    }

    private int sendTo(Endpoint peer, int maxBytes) {
      byte[] bytes = new byte[Math.min(maxBytes, unsent.size())];
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] = unsent.remove();
      }
      if (bytes.length > 0) {
        peer.received.add(bytes);
      }
      sentByteCount += bytes.length;
      return bytes.length;
    }
  }
}
