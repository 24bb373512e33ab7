package org.driftpost.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.driftpost.cli.operator.TestOperator.ROWS;
import static org.driftpost.cli.operator.TestOperator.assertRefused;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Random;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import jdk.security.jarsigner.JarSigner;
import org.driftpost.cli.node.TestNode;
import org.driftpost.core.network.AppRelease;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code network release} and {@code network seed}. */
class ReleaseCommandTest {
  private static final String PASSWORD = "secret";

  @TempDir static Path keys;
  @TempDir Path root;
  private TestOperator operator;

  @BeforeAll
  static void createKeys() throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    for (String name : new String[] {"first", "second"}) {
      String options =
          "-genkeypair -keyalg EC -alias key -storepass %s -dname CN=%s -keystore %2$s";
      ProcessBuilder builder = new ProcessBuilder(options.formatted(PASSWORD, name).split(" "));
      builder.command().add(0, keytool);
      assertThat(builder.directory(keys.toFile()).start().waitFor()).isZero();
    }
  }

  @BeforeEach
  void createNetwork() throws IOException {
    operator = new TestOperator(root);
    assertThat(operator.createNetwork(ROWS).exitStatus()).isZero();
  }

  @Test
  void releaseSpreadsFromTheOperatorsNodeToADaemonAndAWipeErasesIt() throws Exception {
    TestNode phone = operator.createPhone("phone", "Market");
    phone.run("position", "set", "-3.37,36.68");

    assertThat(operator.run("network", "release", createApk(6, "first")))
        .contains("Released the app 0.6");

    Path directory = phone.directory().resolve("app-release");
    phone.meetUntil(operator.getNode(), () -> phone.run("status").contains("0.6, 4 of 4 segments"));
    assertThat(directory).isNotEmptyDirectory();
    phone.run("wipe", "--yes");
    assertThat(directory).doesNotExist();
  }

  @Test
  void seedTakesOnlyTheReleasedApk() throws Exception {
    TestNode office = operator.createPhone("office", "Ford");
    String apk = createApk(6, "first");
    operator.run("network", "release", apk);
    office.checkFailure(1, "names no release", "network", "seed", apk);
    operator.installUpdate(office);

    office.checkFailure(1, "not the APK of release 0.6", "network", "seed", createApk(7, "first"));
    assertThat(office.run("network", "seed", apk)).isEqualTo("The node has the app 0.6.");
    assertThat(office.run("status")).contains("0.6, 4 of 4 segments");
  }

  @Test
  void unusableApkIsRefusedWithItsCause() throws Exception {
    operator.run("network", "release", createApk(6, "first"));
    int serialNumber = operator.readNetwork().getSerialNumber();

    assertRefused(release(createApk(5, "first")), "0.6 is already released");
    assertRefused(release(createApk(7, "second")), "another signing key");
    assertRefused(release(createApk(7, null)), "no JAR signature");
    assertRefused(release(operator.getNetworkPath().toString()), "is no APK");
    String damaged = createApk(7, "first");
    try (RandomAccessFile file = new RandomAccessFile(damaged, "rw")) {
      file.seek(100_000);
      file.writeLong(0);
      assertRefused(release(damaged), "is damaged");
      file.setLength(AppRelease.MAX_BYTES + 1);
      assertRefused(release(damaged), "from 1 to 16777216");
    }

    assertThat(operator.readNetwork().getSerialNumber()).isEqualTo(serialNumber);
  }

  private TestNode.Result release(String apk) {
    return operator.tryRun("network", "release", apk);
  }

  /** Returns the path of an APK, which is not signed if {@code keyName} is null. */
  private String createApk(int version, String keyName) throws Exception {
    Path unsigned = Files.createTempFile(root, "unsigned", ".apk");
    byte[] code = new byte[200_000];
    new Random(version).nextBytes(code);
    try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(unsigned))) {
      zip.putNextEntry(new ZipEntry("classes.dex"));
      zip.write(code);
      zip.putNextEntry(new ZipEntry("assets/driftpost-version.properties"));
      zip.write("name=0.%s\ncode=%1$s\n".formatted(version).getBytes(UTF_8));
    }
    if (keyName == null) {
      return unsigned.toString();
    }
    char[] password = PASSWORD.toCharArray();
    KeyStore.Entry key =
        KeyStore.getInstance(keys.resolve(keyName).toFile(), password)
            .getEntry("key", new KeyStore.PasswordProtection(password));
    Path signed = Files.createTempFile(root, "signed", ".apk");
    try (ZipFile input = new ZipFile(unsigned.toFile());
        OutputStream output = Files.newOutputStream(signed)) {
      new JarSigner.Builder((KeyStore.PrivateKeyEntry) key).build().sign(input, output);
    }
    return signed.toString();
  }
}
