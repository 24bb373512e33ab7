package org.driftpost.android.apk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.driftpost.android.node.NodeController;
import org.driftpost.android.node.PhoneNode;
import org.driftpost.host.api.Json;
import org.driftpost.host.api.PageBridge.Response;
import org.driftpost.host.api.WebResource;
import org.driftpost.host.ble.BleTransport;
import org.driftpost.host.ble.SimulatedAir;
import org.driftpost.host.loop.EventLoop;
import org.driftpost.host.storage.KeyWrapper;
import org.driftpost.host.storage.SecureRandomSource;

/** {@link ApkIT} runs this with no product class on the class path but those of the APK. */
final class DexExchange {
  static final String TEXT = "बाटो खुल्यो";

  private static final int MAX_STEP_COUNT = 20 * 60_000 / SimulatedAir.STEP_MILLIS;

  private final SimulatedAir air = new SimulatedAir(1);
  private final Path directory;

  private DexExchange(Path directory) {
    this.directory = directory;
  }

  /** Takes the path of the operator's enrollment code. */
  public static void main(String[] arguments) {
    Path codeFile = Path.of(arguments[0]);
    try {
      new DexExchange(codeFile.getParent()).run(codeFile, new PrintStream(System.out, true, UTF_8));
      System.exit(0);
    } catch (Exception | LinkageError e) {
      e.printStackTrace(System.out);
      System.exit(1);
    }
  }

  private void run(Path codeFile, PrintStream output) throws Exception {
    PhoneNode alice = startPhone("alice", Files.readString(codeFile));
    PhoneNode bob = startPhone("bob", getUri(call(alice, "POST", "/v1/enrollment-codes")));
    List<PhoneNode> phones = List.of(alice, bob);
    runUntil(
        phones,
        () ->
            call(bob, "GET", "/v1/status")
                .path("enrollment")
                .path("state")
                .asText()
                .equals("enrolled"));
    for (PhoneNode phone : phones) {
      phone.handleRequest("PUT", "/v1/position", "{\"latitude\": 28, \"longitude\": 84}");
    }
    String invitation = getUri(call(bob, "POST", "/v1/invitations", "name", "Alice"));
    call(bob, "POST", "/v1/qr-codes", "text", invitation);
    call(alice, "POST", "/v1/contacts", "name", "Bob", "uri", invitation);
    call(alice, "POST", "/v1/messages", "to", "Bob", "text", TEXT);
    runUntil(phones, () -> call(bob, "GET", "/v1/inbox").iterator().hasNext());

    for (String path : List.of("/v1/conversations", "/v1/unread", "/v1/villages")) {
      call(bob, "GET", path);
    }

    ByteArrayOutputStream backup = new ByteArrayOutputStream();
    String passphrase = "passphrase";
    bob.writeBackup(backup, passphrase);
    NodeController restored = createController("restored");
    restored.restoreNode(() -> new ByteArrayInputStream(backup.toByteArray()), passphrase).join();
    JsonNode message =
        restored.submit(node -> call(node, "GET", "/v1/inbox")).join().iterator().next();
    output.println(
        "received from " + message.path("from").asText() + ": " + message.path("text").asText());
    output.println("page: " + new String(WebResource.open("/").content().readAllBytes(), UTF_8));
  }

  private PhoneNode startPhone(String name, String code) throws IOException {
    NodeController controller = createController(name);
    controller.createNode(() -> code).join();
    PhoneNode phone = controller.submit(node -> node).join();
    EventLoop loop = phone.getLoop();
    return loop.call(
        () -> {
          loop.addTransport(
              new BleTransport(air.addPhoneRadio(0, loop::wakeUp), new SecureRandomSource()));
          return phone;
        });
  }

  /** A JVM has no Android Keystore, so the store's keys are not wrapped. */
  private NodeController createController(String name) {
    KeyWrapper wrapper =
        new KeyWrapper() {
          @Override
          public byte[] wrap(byte[] keys) {
            return keys;
          }

          @Override
          public byte[] unwrap(byte[] wrapped) {
            return wrapped;
          }

          @Override
          public void handleStored(byte[] wrapped) {}
        };
    return new NodeController(directory.resolve(name), wrapper, air);
  }

  private void runUntil(List<PhoneNode> phones, Callable<Boolean> condition) throws Exception {
    for (int step = 0; step % 20 != 0 || !condition.call(); step++) {
      if (step == MAX_STEP_COUNT) {
        throw new IOException("no progress after " + step + " steps");
      }
      air.advanceStep();
      for (PhoneNode phone : phones) {
        phone.getLoop().call(() -> true);
      }
    }
  }

  private static String getUri(JsonNode reply) {
    return reply.path("uri").asText();
  }

  private static JsonNode call(PhoneNode phone, String method, String path, String... parameters)
      throws IOException {
    ObjectNode object = Json.createObject();
    for (int i = 0; i < parameters.length; i += 2) {
      object.put(parameters[i], parameters[i + 1]);
    }
    Response response = phone.handleRequest(method, path, object.toString());
    if (response.statusCode() != 200) {
      throw new IOException(path + ": " + response.body());
    }
    return Json.getMapper().readTree(response.body());
  }
}
