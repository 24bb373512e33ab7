package org.driftpost.cli.benchmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.driftpost.cli.benchmark.GatewayCluster.RunningGateway;
import org.driftpost.core.channel.api.ReceivedMessage;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.platform.NodeListener;

/** Messages between the gateways themselves, each of which must be received once and unchanged. */
final class MessageLoad {
  private static final int CHANNELS_PER_GATEWAY = 10;
  private static final long TIMEOUT_NANOS = 180_000_000_000L;

  private record Channel(int sender, int recipient) {}

  private record Message(Channel channel, long dueNanos) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Channel> channels = new ArrayList<>();
  private final Map<Long, Long> deliveryNanosById = new ConcurrentHashMap<>();
  private List<RunningGateway> gateways;
  private int messageCount;

  final NodeListener listener =
      new NodeListener() {
        @Override
        public void onMessageDelivered(long messageId) {
          deliveryNanosById.put(messageId, System.nanoTime());
        }
      };

  /** The first gateways get the most channels: the busiest tenth has nearly half of their ends. */
  void addChannels(List<RunningGateway> allGateways) {
    gateways = allGateways;
    while (channels.size()
        < Math.min(CHANNELS_PER_GATEWAY, gateways.size() / 2) * gateways.size()) {
      Channel channel = new Channel(drawGateway(), drawGateway());
      if (channel.sender() != channel.recipient() && !channels.contains(channel)) {
        byte[] secret = new byte[32];
        random.nextBytes(secret);
        for (Channel end :
            List.of(
                channel,
                new Channel(
                    /* sender= */ channel.recipient(), /* recipient= */ channel.sender()))) {
          channels.add(end);
          gateways
              .get(end.sender())
              .call(
                  node -> {
                    node.getMessenger()
                        .importChannel(
                            "" + end.recipient(), secret, end.equals(channel), end.recipient());
                    return true;
                  });
        }
      }
    }
  }

  private int drawGateway() {
    return (int) (gateways.size() * Math.pow(random.nextDouble(), 3));
  }

  /** Sends at random times, and prints the delays from each message's due time to its delivery. */
  void run(String name, double messagesPerSecond, int seconds) throws InterruptedException {
    Map<String, Message> messagesByText = new HashMap<>();
    List<CompletableFuture<Long>> sends = new ArrayList<>();
    ExecutorService senders = Executors.newCachedThreadPool();
    long endNanos = System.nanoTime() + seconds * 1_000_000_000L;
    for (long dueNanos = System.nanoTime();
        dueNanos < endNanos;
        dueNanos += (long) (1e9 * random.nextExponential() / messagesPerSecond)) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      Channel channel = channels.get(random.nextInt(channels.size()));
      byte[] filler = new byte[random.nextInt(100)];
      random.nextBytes(filler);
      String text = ++messageCount + " " + Base64.getEncoder().encodeToString(filler);
      messagesByText.put(text, new Message(channel, dueNanos));
      sends.add(CompletableFuture.supplyAsync(() -> sendText(channel, text), senders));
    }
    List<Long> ids = sends.stream().map(CompletableFuture::join).toList();
    senders.shutdown();
    while (!deliveryNanosById.keySet().containsAll(ids)
        && System.nanoTime() < endNanos + TIMEOUT_NANOS) {
      Thread.sleep(200);
    }
    double[] delays = checkInboxes(messagesByText);
    System.out.printf(
        "%s: %d messages, each received once; median %.2f s, 99th percentile %.2f s, slowest %.2f s%n",
        name,
        delays.length,
        delays[delays.length / 2],
        delays[delays.length * 99 / 100],
        delays[delays.length - 1]);
  }

  private long sendText(Channel channel, String text) {
    return gateways
        .get(channel.sender())
        .call(
            node ->
                node.getMessenger()
                    .send(
                        "" + channel.recipient(),
                        text.getBytes(UTF_8),
                        Envelope.MAX_TTL_SECONDS,
                        null));
  }

  /** Returns the delays in seconds, ascending. */
  private double[] checkInboxes(Map<String, Message> messagesByText) {
    double[] delays = new double[messagesByText.size()];
    for (int index = 0; index < gateways.size(); index++) {
      for (ReceivedMessage received :
          gateways.get(index).call(node -> node.getMessenger().receive(Integer.MAX_VALUE))) {
        Message message = messagesByText.remove(new String(received.text(), UTF_8));
        if (message == null
            || !message.channel().equals(new Channel(Integer.parseInt(received.from()), index))) {
          throw new AssertionError("gateway " + index + " has a repeated or wrong message");
        }
        delays[messagesByText.size()] =
            (deliveryNanosById.get(received.id()) - message.dueNanos()) / 1e9;
      }
    }
    if (!messagesByText.isEmpty()) {
      throw new AssertionError(messagesByText.size() + " messages have not arrived");
    }
    Arrays.sort(delays);
    return delays;
  }
}
