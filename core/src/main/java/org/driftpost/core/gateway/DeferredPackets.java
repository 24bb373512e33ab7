package org.driftpost.core.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * One hub's packets from senders that only its newer network file may list, until that file has
 * arrived. A sender's probe finds those that a restart or the limit has cost.
 */
final class DeferredPackets {
  /** A hub sends one packet for each part of the file, so this covers a file of the same size. */
  private static final int MAX_BYTES = 2_000_000;

  private record Packet(long senderId, byte[] sealed) {}

  private List<Packet> packets = new ArrayList<>();
  private int totalBytes;

  void addPacket(long senderId, byte[] sealed) {
    if (totalBytes + sealed.length <= MAX_BYTES) {
      packets.add(new Packet(senderId, sealed));
      totalBytes += sealed.length;
    }
  }

  /** Removes the packets, and passes them in order to {@code handler}, which may add them again. */
  void drainPackets(BiConsumer<Long, byte[]> handler) {
    List<Packet> drained = packets;
    packets = new ArrayList<>();
    totalBytes = 0;
    drained.forEach(packet -> handler.accept(packet.senderId(), packet.sealed()));
  }
}
