package org.driftpost.replay.distributed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Requests and responses over one authenticated TCP connection. A message is its length (4 bytes),
 * its type (1), a request ID (4; 0 if no response is expected) and the payload. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  static final byte[] EMPTY = new byte[0];

  private static final MessageType[] TYPES = MessageType.values();
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** Serves requests. An exception becomes the caller's. */
  interface RpcHandler {
    RpcHandler REFUSING =
        (connection, type, payload) -> {
          throw new IOException("unexpected request " + type);
        };

    byte[] handleRequest(Connection connection, MessageType type, byte[] payload)
        throws IOException;
  }

  /** Completes with the reason once the connection is closed. */
  final CompletableFuture<IOException> closeCause = new CompletableFuture<>();

  private final Channel channel;
  private final RpcHandler handler;
  private final Executor blockingExecutor;
  private final AtomicInteger lastRequestId = new AtomicInteger();
  private final Map<Integer, CompletableFuture<byte[]>> pendingCalls = new ConcurrentHashMap<>();

  Connection(Channel channel, RpcHandler handler, Executor blockingExecutor) {
    this.channel = channel;
    this.handler = handler;
    this.blockingExecutor = blockingExecutor;
  }

  /** Sends a request. The result fails with an {@link IOException} if the connection closes. */
  CompletableFuture<byte[]> call(MessageType type, byte[] payload) {
    int requestId = lastRequestId.incrementAndGet();
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    pendingCalls.put(requestId, response);
    if (closeCause.isDone()) {
      response.completeExceptionally(closeCause.join());
    } else {
      write(type, requestId, payload);
    }
    return response;
  }

  /** Pings the peer until the connection closes, and returns this connection. */
  Connection startPings(int delayMillis) {
    Runnable ping = () -> call(MessageType.PING, EMPTY);
    Future<?> pings =
        channel.eventLoop().scheduleWithFixedDelay(ping, delayMillis, delayMillis, MILLISECONDS);
    closeCause.thenRun(() -> pings.cancel(false));
    return this;
  }

  /** Sends a message that has no response. */
  void send(MessageType type, byte[] payload) {
    write(type, 0, payload);
  }

  void close() {
    channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf message) {
    MessageType type = TYPES[message.readByte()];
    int requestId = message.readInt();
    byte[] payload = new byte[message.readableBytes()];
    message.readBytes(payload);
    if (type == MessageType.RESPONSE) {
      takePendingCall(requestId).complete(payload);
    } else if (type == MessageType.ERROR) {
      takePendingCall(requestId)
          .completeExceptionally(new IOException(new String(payload, StandardCharsets.UTF_8)));
    } else if (type.blocking) {
      blockingExecutor.execute(() -> serve(type, requestId, payload));
    } else {
      serve(type, requestId, payload);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeCause.complete(new IOException(cause.toString(), cause));
    close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeCause.complete(new IOException("the connection was closed"));
    pendingCalls.values().forEach(call -> call.completeExceptionally(closeCause.join()));
  }

  private CompletableFuture<byte[]> takePendingCall(int requestId) {
    return Objects.requireNonNull(
        pendingCalls.remove(requestId), () -> "response to unknown request " + requestId);
  }

  private void serve(MessageType type, int requestId, byte[] payload) {
    try {
      byte[] response =
          type == MessageType.PING ? EMPTY : handler.handleRequest(this, type, payload);
      if (requestId != 0) {
        write(MessageType.RESPONSE, requestId, response);
      }
    } catch (IOException | RuntimeException e) {
      if (requestId == 0) {
        // The sender cannot be told otherwise, and must not wait for the message's effect.
        close();
      } else {
        write(MessageType.ERROR, requestId, e.toString().getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  private void write(MessageType type, int requestId, byte[] payload) {
    ByteBuf header = Unpooled.buffer(Integer.BYTES + HEADER_BYTES);
    header.writeInt(HEADER_BYTES + payload.length).writeByte(type.ordinal()).writeInt(requestId);
    channel.writeAndFlush(
        Unpooled.wrappedBuffer(header, Unpooled.wrappedBuffer(payload)), channel.voidPromise());
  }
}
