package org.driftpost.cli.page;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import org.driftpost.cli.node.InProcessLink;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.Node;
import org.driftpost.daemon.Daemon;
import org.driftpost.daemon.DaemonSettings;
import org.driftpost.daemon.api.NodeClient;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.Route;
import org.driftpost.host.loop.DaemonLog;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.storage.DataDirectory;
import org.driftpost.host.storage.SecretSource;

/** A daemon in this process, which has an encounter only when a test says so. */
final class TestPhone implements AutoCloseable {
  private static final int ENCOUNTER_COUNT = 3;

  private final String name;
  private final TestNode commands;
  private Daemon daemon;
  private EventLoop loop;
  private Node node;

  TestPhone(String name, TestNode commands) throws IOException {
    this.name = name;
    this.commands = commands;
    start();
  }

  TestNode getCommands() {
    return commands;
  }

  void start() throws IOException {
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    CompletableFuture<Node> startedNode = new CompletableFuture<>();
    Daemon.Extension capture =
        newLoop -> {
          loop = newLoop;
          loop.addPeriodicTask(Integer.MAX_VALUE, startedNode::complete);
        };
    daemon =
        new Daemon(
            DataDirectory.find(commands.directory()),
            SecretSource.NONE,
            new DaemonSettings(loopback, List.of(), 0, null, null),
            List.of(capture),
            new DaemonLog(new PrintWriter(Writer.nullWriter())));
    node = startedNode.join();
  }

  @Override
  public void close() {
    daemon.close();
  }

  /** Blocks the node's thread, and with it every request, until the result is run. */
  Runnable pause() {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    new Thread(
            new FutureTask<>(() -> call(unused -> paused.complete(null) && resumed.join() == null)))
        .start();
    paused.join();
    return () -> resumed.complete(null);
  }

  <T> T call(Function<Node, T> action) throws IOException {
    return loop.call(() -> action.apply(node));
  }

  void run(Consumer<Node> action) throws IOException {
    call(
        target -> {
          action.accept(target);
          return true;
        });
  }

  /** Executes an operation of the API. {@code parameters} alternate between name and value. */
  JsonNode execute(Route route, Object... parameters) throws IOException {
    ObjectNode values = Json.createObject();
    for (int index = 0; index < parameters.length; index += 2) {
      values.set((String) parameters[index], Json.getMapper().valueToTree(parameters[index + 1]));
    }
    try (NodeClient client =
        new NodeClient(DataDirectory.find(commands.directory()), SecretSource.NONE)) {
      return client.execute(route, values);
    }
  }

  /** Returns one field of each element of an operation's result. */
  List<String> listField(Route route, String field) throws IOException {
    return execute(route).findValuesAsText(field);
  }

  /** Holds enough encounters with {@code other} for a handshake, messages and their receipts. */
  void meet(TestPhone other) throws IOException {
    loop.call(
        () ->
            other.call(
                otherNode -> {
                  for (int index = 0; index < ENCOUNTER_COUNT; index++) {
                    InProcessLink.runEncounter(node, otherNode);
                  }
                  return true;
                }));
  }

  String invite(String contactName) throws IOException {
    return execute(Route.CREATE_INVITATION, "name", contactName).path("uri").asText();
  }

  void accept(String contactName, String uri) throws IOException {
    execute(Route.ACCEPT_INVITATION, "name", contactName, "uri", uri);
  }

  /** Makes the two phones established contacts, each under its own name. */
  void connectTo(TestPhone other) throws IOException {
    other.accept(name, invite(other.name));
    meet(other);
  }

  /** Returns the ID of the last message. */
  String send(String contactName, String... texts) throws IOException {
    String id = null;
    for (String text : texts) {
      id = execute(Route.SEND_MESSAGE, "to", contactName, "text", text).path("id").asText();
    }
    return id;
  }

  /** Sends the texts to {@code recipient}, and delivers them. */
  void deliver(TestPhone recipient, String... texts) throws IOException {
    send(recipient.name, texts);
    meet(recipient);
  }

  int getUnreadCount() throws IOException {
    return call(target -> target.getMessenger().getUnreadCount());
  }
}
