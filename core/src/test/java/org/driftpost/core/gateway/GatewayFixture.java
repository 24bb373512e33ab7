package org.driftpost.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.driftpost.core.keys.EnrollmentCode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.keys.TestEnrollment;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.KeyHolder;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.core.testing.MemoryStorage;
import org.driftpost.core.testing.TestDevice;
import org.driftpost.core.testing.TestNetwork;

/** Six zones in a row, of which 0, 2, 4 and 5 have gateways, and two hubs; in virtual time. */
abstract class GatewayFixture {
  static final int[] GATEWAY_SITES = {0, 2, 4, 5};
  static final int SOURCE_SITE = 0;
  static final int DESTINATION_SITE = 5;
  static final long STORAGE_BYTES = 8_000_000;
  static final int FIRST_HUB_NUMBER = 100;
  static final long HOUR_SECONDS = 3600;

  final TestNetwork network = new TestNetwork(createBuilder().build(), 1);
  final KeyAuthority authority = TestEnrollment.createAuthority(network.file);
  final List<Host> hosts = new ArrayList<>();
  final List<Stream> streams = new ArrayList<>();
  Host source = addGateway(SOURCE_SITE, STORAGE_BYTES);
  Host destination = addGateway(DESTINATION_SITE, STORAGE_BYTES);
  final Host hub = addHub(FIRST_HUB_NUMBER);

  /** A node and its gateway. */
  final class Host {
    final TestDevice device;
    final int site;
    Gateway.Settings settings = Gateway.Settings.DEFAULT;
    Gateway gateway;

    /** Null unless it is a hub. */
    MemoryStorage queues;

    long queueBytes = 64_000_000;

    Host(TestDevice device, int site) {
      this.device = device;
      this.site = site;
      hosts.add(this);
      start();
    }

    /** Opens the gateway, as after a restart of the process. */
    Host start() {
      streams.stream().filter(stream -> stream.hosts.contains(this)).forEach(Stream::close);
      gateway = device.node.openGateway(settings);
      try {
        if (queues != null) {
          gateway.startHub(queues, queueBytes);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return this;
    }

    /** Restarts the host as a hub with empty queues. */
    Host startEmptyHub() {
      queues = new MemoryStorage();
      return start();
    }

    Set<Long> listAddresses() {
      return device.getCounts().keySet();
    }

    long getGauge(String name) {
      return gateway.getGauges().get(name);
    }
  }

  /** A TCP connection. Index 0 is the dialer's end. */
  static final class Stream {
    private record Segment(long arrivalMillis, byte[] bytes) {}

    final List<Host> hosts;
    final List<GatewayConnection> ends;
    final ByteArrayOutputStream dialerBytes = new ByteArrayOutputStream();
    long oneWayMillis = 20;
    long bytesPerSecond = 10_000_000;

    /** While set, bytes vanish and neither end is told. */
    boolean silent;

    long maxByteCount = Long.MAX_VALUE;
    long byteCount;
    long writeCount;

    private final List<ArrayDeque<Segment>> segments =
        List.of(new ArrayDeque<>(), new ArrayDeque<>());
    private final long[] freeMillis = {0, 0};

    Stream(Host dialer, Host listener) {
      hosts = List.of(dialer, listener);
      ends = List.of(dialer.gateway.dialHub(), listener.gateway.acceptConnection());
    }

    void close() {
      ends.forEach(GatewayConnection::close);
      segments.forEach(ArrayDeque::clear);
    }

    /** Returns when the stream next has something to do. */
    private long transfer(int side, long nowMillis) {
      ArrayDeque<Segment> queue = segments.get(side);
      long deadlineMillis = Long.MAX_VALUE;
      for (byte[] bytes; (bytes = ends.get(side).pollTransmit()) != null; ) {
        freeMillis[side] =
            Math.max(freeMillis[side], nowMillis) + bytes.length * 1000L / bytesPerSecond;
        queue.add(new Segment(freeMillis[side] + oneWayMillis, bytes));
        dialerBytes.writeBytes(side == 0 ? bytes : new byte[0]);
        writeCount++;
        deadlineMillis = nowMillis;
      }
      while (!queue.isEmpty() && queue.peek().arrivalMillis() <= nowMillis) {
        byte[] bytes = queue.remove().bytes();
        byteCount += bytes.length;
        if (byteCount > maxByteCount) {
          close();
        } else if (!silent) {
          ends.get(1 - side).handleBytes(bytes, 0, bytes.length);
        }
        deadlineMillis = nowMillis;
      }
      if (queue.isEmpty() && ends.get(side).isClosed() && !silent) {
        ends.get(1 - side).close();
      }
      return queue.isEmpty()
          ? deadlineMillis
          : Math.min(deadlineMillis, queue.peek().arrivalMillis());
    }
  }

  /** A gateway's holder number is its site. */
  static NetworkBuilder createBuilder() {
    NetworkBuilder builder = TestNetwork.createBuilder(DESTINATION_SITE + 1);
    for (int site : GATEWAY_SITES) {
      builder.addGateway(site).addGatewayKey(createHolder(site, site));
    }
    builder.putHub("first", "first.invalid", 1, FIRST_HUB_NUMBER);
    return builder.putHub("second", "second.invalid", 1, FIRST_HUB_NUMBER + 1);
  }

  /** Starts the next network file, which lists the same gateways. */
  NetworkBuilder startUpdate() {
    NetworkBuilder builder = NetworkBuilder.startUpdate(TestEnrollment.SIGNING_KEY, network.file);
    Arrays.stream(GATEWAY_SITES).forEach(site -> builder.addGatewayKey(createHolder(site, site)));
    return builder;
  }

  static KeyHolder createHolder(int number, int site) {
    return new KeyHolder(number, KeyHolder.Kind.COURIER, List.of(TestNetwork.getPosition(site)));
  }

  Host addGateway(int site, long storageBytes) {
    return addGateway(site, storageBytes, authority.issueCode(createHolder(site, site)));
  }

  Host addGateway(int site, long storageBytes, EnrollmentCode code) {
    TestDevice device = network.addDevice(Role.PHONE, site, storageBytes, NodeListener.NONE);
    device.node.enroll(code);
    device.moveTo(site);
    return new Host(device, site);
  }

  Host addHub(int number) {
    TestDevice device = network.addRelay(0);
    device.node.enroll(authority.issueCode(KeyHolder.createForHub(number)));
    return new Host(device, -1).startEmptyHub();
  }

  Stream connect(Host dialer, Host listener) {
    streams.add(new Stream(dialer, listener));
    return streams.get(streams.size() - 1);
  }

  /** Connects the source and the destination to the hub, and returns the source's stream. */
  Stream connectBoth() {
    connect(destination, hub);
    return connect(source, hub);
  }

  void disconnectAll() {
    streams.forEach(Stream::close);
    streams.clear();
  }

  void runFor(long seconds) {
    runUntil(() -> false, seconds);
  }

  /** Returns whether {@code condition} came to hold within {@code timeoutSeconds}. */
  boolean runUntil(BooleanSupplier condition, long timeoutSeconds) {
    long endMillis = network.clock.getMonotonicMillis() + timeoutSeconds * 1000;
    while (!condition.getAsBoolean()) {
      long nowMillis = network.clock.getMonotonicMillis();
      if (nowMillis >= endMillis) {
        return false;
      }
      long deadlineMillis = endMillis;
      for (Host host : hosts) {
        deadlineMillis = Math.min(deadlineMillis, host.gateway.poll());
      }
      for (Stream stream : streams) {
        for (int side = 0; side < 2; side++) {
          deadlineMillis = Math.min(deadlineMillis, stream.transfer(side, nowMillis));
        }
      }
      network.clock.advanceMillis(Math.max(0, deadlineMillis - nowMillis));
    }
    return true;
  }

  void assertArrival(Host host, List<Long> addresses, long timeoutSeconds) {
    runUntil(
        () ->
            host.device.node.getStatus().envelopeCount() >= addresses.size()
                && host.listAddresses().containsAll(addresses),
        timeoutSeconds);
    assertThat(new HashSet<>(host.listAddresses()).containsAll(addresses))
        .as("all %d copies among %d", addresses.size(), host.listAddresses().size())
        .isTrue();
  }

  List<byte[]> createEnvelopes(int count, int destinationSite) {
    return network.createEnvelopes(count, 6, network.getZone(destinationSite));
  }

  /** Lets a phone give {@code host} new copies, and returns their addresses. */
  List<Long> depositCopies(Host host, int count, int destinationSite) {
    return depositCopies(host, createEnvelopes(count, destinationSite));
  }

  List<Long> depositCopies(Host host, List<byte[]> envelopes) {
    network
        .createPeer(host.site, host.site)
        .ignoreOffers()
        .sendCopies(envelopes, 1)
        .visit(host.device);
    return TestNetwork.getAddresses(envelopes);
  }
}
