package org.driftpost.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.driftpost.cli.Main;
import org.driftpost.core.platform.NodeListener;
import org.driftpost.daemon.Daemon;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.DirectoryLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands beside a daemon that stops, fails or wants to start. */
class DaemonFailureTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String EMPTY_RESPONSE =
      "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\n[]";

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"message delete 0123456789abcdef", "trip clear", "position set 0,0"})
  void requestWithoutAResponseIsNotRepeated(String command) throws Exception {
    TestNode node = TestNode.create(root, "phone");
    DataDirectory directory = DataDirectory.find(node.directory());
    AtomicInteger requestCount = new AtomicInteger();
    // Creating the JDK's HttpServer here would fix its settings for the daemons of later tests.
    try (DirectoryLock unused = directory.tryLock();
        ServerSocket server = new ServerSocket(0, 8, LOOPBACK)) {
      new Thread(() -> dropRequests(server, requestCount)).start();
      directory.writeApiAddress("http://127.0.0.1:" + server.getLocalPort());
      node.checkFailure(1, "may have taken effect", command.split(" "));
    }
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void deletionIsNotRepeatedLocallyAfterTheDaemonDies() throws Exception {
    TestNode node = TestNode.create(root, "phone");
    TestNode.Result result = runAgainstDyingDaemon(node, "", "message", "delete", "0".repeat(16));
    assertThat(result.err()).contains("may have taken effect");
  }

  @Test
  void waitingReceiveNeedsNoPassphraseAfterTheDaemonStops() throws Exception {
    TestNode.Result result =
        runAgainstDyingDaemon(createEncryptedNode(), EMPTY_RESPONSE, "receive", "--wait=3s");
    assertThat(result).isEqualTo(new TestNode.Result(0, "", ""));
  }

  @Test
  void waitingReceiveSendsNothingToThePortOfAKilledDaemon() throws Exception {
    TestNode node = TestNode.create(root, "phone");
    DataDirectory directory = DataDirectory.find(node.directory());
    AtomicInteger requestCount = new AtomicInteger();
    try (ServerSocket server = new ServerSocket(0, 8, LOOPBACK)) {
      server.setSoTimeout(120_000);
      CompletableFuture<TestNode.Result> result;
      Socket socket;
      try (DirectoryLock unused = requireNonNull(directory.tryLock())) {
        directory.writeApiAddress("http://127.0.0.1:" + server.getLocalPort());
        result = CompletableFuture.supplyAsync(() -> node.tryRun("receive", "--wait=3s"));
        socket = server.accept();
      }
      new Thread(() -> dropRequests(server, requestCount)).start();
      try (socket) {
        socket.getOutputStream().write(EMPTY_RESPONSE.getBytes(UTF_8));
        socket.shutdownOutput();
        assertThat(result.get()).isEqualTo(new TestNode.Result(0, "", ""));
      }
    }
    assertThat(requestCount).hasValue(0);
  }

  @Test
  void directoryIsUnlockedDuringThePassphrasePrompt() throws IOException {
    DataDirectory directory = DataDirectory.find(createEncryptedNode().directory());
    List<Boolean> lockResults = new ArrayList<>();
    try (HostedNode host =
        HostedNode.tryOpen(
            directory,
            () -> {
              lockResults.add(isUnlocked(directory));
              return "secret".getBytes(UTF_8);
            },
            NodeListener.NONE)) {
      assertThat(host).isNotNull();
    }
    assertThat(lockResults).containsExactly(true);
  }

  @Test
  void directoryIsUnlockedWhileReceivePrints() throws Exception {
    TestNode sender = TestNode.create(root, "sender");
    TestNode node = TestNode.create(root, "phone");
    sender.connectTo(node);
    sender.run("send", "phone", "hello");
    try (Daemon daemon = sender.startDaemon();
        Daemon unused = node.startDaemon(daemon)) {
      sender.waitForOutbox("delivered");
    }
    DataDirectory directory = DataDirectory.find(node.directory());
    List<Boolean> lockResults = new ArrayList<>();
    StringWriter output =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            lockResults.add(isUnlocked(directory));
          }
        };
    PrintWriter errors = new PrintWriter(new StringWriter());
    Main.execute(new PrintWriter(output), errors, "receive", "--data-dir=" + node.directory());
    assertThat(lockResults).containsOnly(true);
  }

  private static void dropRequests(ServerSocket server, AtomicInteger requestCount) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        requestCount.incrementAndGet();
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      } catch (IOException closed) {
        // Either the client or the test has ended.
      }
    }
  }

  private TestNode createEncryptedNode() throws IOException {
    Path passphrase = Files.writeString(root.resolve("passphrase"), "secret");
    return TestNode.create(root, "phone", "--passphrase-file=" + passphrase);
  }

  private static boolean isUnlocked(DataDirectory directory) {
    try (DirectoryLock lock = directory.tryLock()) {
      return lock != null;
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  /** The daemon takes one request, releases its port and lock, and writes {@code response}. */
  private static TestNode.Result runAgainstDyingDaemon(
      TestNode node, String response, String... arguments) throws Exception {
    DataDirectory directory = DataDirectory.find(node.directory());
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      Future<TestNode.Result> result;
      Socket socket;
      try (DirectoryLock unused = requireNonNull(directory.tryLock());
          ServerSocket server = new ServerSocket(0, 1, LOOPBACK)) {
        server.setSoTimeout(120_000);
        directory.writeApiAddress("http://127.0.0.1:" + server.getLocalPort());
        result = executor.submit(() -> node.tryRun(arguments));
        socket = server.accept();
      }
      try (socket) {
        socket.getOutputStream().write(response.getBytes(UTF_8));
        socket.shutdownOutput();
        return result.get();
      }
    } finally {
      executor.shutdown();
    }
  }
}
