package org.driftpost.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.keys.KeyAuthority;
import org.driftpost.core.model.Role;
import org.driftpost.core.network.NetworkBuilder;
import org.driftpost.core.network.NetworkFile;
import org.driftpost.core.network.Projection;
import org.driftpost.core.network.RelaySite;
import org.driftpost.daemon.host.HostedNode;
import org.driftpost.host.api.Route;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The page, and the phones of one browser test. Any script error fails the test. */
abstract class PageFixture {
  private static final long STORAGE_BYTES = 8_000_000;
  static final byte[] SIGNING_KEY = new byte[32];
  private static final Projection PROJECTION = Projection.centerOn(28, 84);

  /** Three villages, each in its own zone. */
  static final NetworkFile NETWORK =
      new NetworkBuilder(new byte[32], SIGNING_KEY)
          .setProjection(PROJECTION)
          .addRelay(new RelaySite("Ghandruk", PROJECTION.toPosition(28, 84), 200))
          .addRelay(new RelaySite("San José", PROJECTION.toPosition(28, 84.5), 200))
          .addRelay(new RelaySite("Sikles", PROJECTION.toPosition(28.5, 84), 200))
          .addRoute(0, 1, 5)
          .addRoute(0, 2, 5)
          .build();

  @TempDir Path root;
  TestPage page;
  private final List<TestPhone> phones = new ArrayList<>();

  @BeforeEach
  void startPage() {
    page = new TestPage();
  }

  @AfterEach
  void stopPageAndPhones() {
    List<String> scriptErrors = page == null ? List.of() : page.close();
    phones.forEach(TestPhone::close);
    assertThat(scriptErrors).isEmpty();
  }

  /** Starts a phone of the ad hoc network. */
  TestPhone startPhone(String name) throws IOException {
    return startPhone(name, TestNode.create(root, "phone" + phones.size()));
  }

  /** Starts a phone that has the file of {@link #NETWORK}, and no enrollment. */
  TestPhone startUnenrolledPhone(String name) throws IOException {
    Path directory = root.resolve("phone" + phones.size());
    HostedNode.create(directory, null, Role.PHONE, STORAGE_BYTES, NETWORK, node -> {});
    return startPhone(name, new TestNode(directory));
  }

  /** Starts a phone that is enrolled in Ghandruk. */
  TestPhone startEnrolledPhone(String name) throws IOException {
    TestPhone phone = startUnenrolledPhone(name);
    KeyAuthority authority = new KeyAuthority(SIGNING_KEY, NETWORK);
    phone.run(node -> node.enroll(authority.issueVillageCode(PROJECTION.toPosition(28, 84))));
    phone.execute(Route.SET_POSITION, "latitude", 28, "longitude", 84);
    return phone;
  }

  /** Starts an ad hoc phone that is an established contact of {@code phone}. */
  TestPhone startContact(TestPhone phone, String name) throws IOException {
    TestPhone contact = startPhone(name);
    phone.connectTo(contact);
    return contact;
  }

  TestPhone restorePhone(String name, Path backup, String passphrase) throws IOException {
    TestNode commands = new TestNode(root.resolve("phone" + phones.size()));
    Path passphraseFile = Files.writeString(root.resolve("passphrase"), passphrase);
    commands.run("backup", "restore", backup.toString(), "--passphrase-file=" + passphraseFile);
    return startPhone(name, commands);
  }

  TestPhone startPhone(String name, TestNode commands) throws IOException {
    TestPhone phone = new TestPhone(name, commands);
    phones.add(phone);
    return phone;
  }

  /** Returns the texts {@code <0>}, {@code <1>} and so on. */
  static String[] createNumberedTexts(int count) {
    return IntStream.range(0, count).mapToObj(index -> "<" + index + ">").toArray(String[]::new);
  }
}
