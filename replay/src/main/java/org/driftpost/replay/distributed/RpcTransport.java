package org.driftpost.replay.distributed;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Opens and accepts the {@link Connection}s of one process. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures surface through Connection.closeCause.
final class RpcTransport implements AutoCloseable {
  private static final int MAX_MESSAGE_BYTES = 1 << 30;
  private static final int AUTHENTICATION_TIMEOUT_MILLIS = 60_000;
  private static final int PINGS_PER_TIMEOUT = 4;

  static {
    // Netty would pick SLF4J, which is on the class path without a provider and warns about that.
    InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
  }

  private final String token;
  static final String THREAD_NAME = "replay-io";

  private final EventLoopGroup eventLoops;
  private final ExecutorService blockingExecutor =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("replay-requests", true));

  RpcTransport(String token, int threadCount) {
    this.token = token;
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory(THREAD_NAME, true), NioIoHandler.newFactory());
  }

  /** Waits for {@code future}, and reports its failure as an {@link IOException}. */
  static <T> T getResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      throw cause instanceof IOException ioCause ? ioCause : new IOException(cause);
    }
  }

  /** Passes a failure of {@code future} to {@code listener}, before the result fails too. */
  static <T> CompletableFuture<T> observeFailure(
      CompletableFuture<T> future, Consumer<Throwable> listener) {
    return future.whenComplete(
        (value, failure) -> Optional.ofNullable(failure).ifPresent(listener));
  }

  /** Returns the message of the innermost cause of {@code failure}, for the user. */
  static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null) {
      return describeFailure(cause);
    }
    return failure instanceof ReadTimeoutException
        ? "no answer within the timeout"
        : Objects.requireNonNullElse(failure.getMessage(), failure.getClass().getSimpleName());
  }

  /** Starts to serve {@code address}, and returns it with the port that was bound. */
  InetSocketAddress listen(InetSocketAddress address, Connection.RpcHandler handler)
      throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                createInitializer(
                    channel -> addHandlers(channel, false, handler, AUTHENTICATION_TIMEOUT_MILLIS)))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException("cannot listen on " + address + ": " + binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  /** Returns an executor on one event loop, which handles its I/O between two commands. */
  Executor createLoopExecutor() {
    EventLoop loop = eventLoops.next();
    // A loop runs the commands of execute() until none is left, and scheduled ones once per I/O.
    return command -> loop.schedule(command, 0, TimeUnit.NANOSECONDS);
  }

  /** Connects to a worker. The connection closes if the worker is silent for the timeout. */
  CompletableFuture<Connection> connect(
      WorkerAddress address,
      int connectTimeoutMillis,
      int timeoutMillis,
      Connection.RpcHandler handler) {
    CompletableFuture<Connection> result = new CompletableFuture<>();
    Consumer<Channel> initializer =
        channel -> {
          channel.pipeline().addLast(new ReadTimeoutHandler(timeoutMillis, TimeUnit.MILLISECONDS));
          observeFailure(
                  addHandlers(channel, true, handler, connectTimeoutMillis),
                  result::completeExceptionally)
              .thenAccept(result::complete);
        };
    new Bootstrap()
        .group(eventLoops)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, connectTimeoutMillis)
        .handler(createInitializer(initializer))
        .connect(address.host(), address.port())
        .addListener(
            connecting -> {
              if (!connecting.isSuccess()) {
                result.completeExceptionally(connecting.cause());
              }
            });
    return result.thenApply(connection -> connection.startPings(timeoutMillis / PINGS_PER_TIMEOUT));
  }

  private CompletableFuture<Connection> addHandlers(
      Channel channel, boolean client, Connection.RpcHandler handler, int timeoutMillis) {
    CompletableFuture<Void> authentication = new CompletableFuture<>();
    Connection connection = new Connection(channel, handler, blockingExecutor);
    channel
        .pipeline()
        .addLast(
            new Authenticator(token, client, authentication),
            new LengthFieldBasedFrameDecoder(MAX_MESSAGE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            connection);
    IOException timeout = new IOException("no answer within " + timeoutMillis + " ms");
    Runnable expire = () -> authentication.completeExceptionally(timeout);
    channel.eventLoop().schedule(expire, timeoutMillis, TimeUnit.MILLISECONDS);
    return observeFailure(authentication, failure -> channel.close())
        .thenApply(unused -> connection);
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    blockingExecutor.shutdownNow();
  }
}
