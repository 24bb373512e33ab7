package org.driftpost.android.apk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.googlecode.d2j.dex.Dex2jar;
import com.googlecode.d2j.reader.MultiDexFileReader;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.codehaus.mojo.animal_sniffer.ClassListBuilder;
import org.codehaus.mojo.animal_sniffer.SignatureChecker;
import org.codehaus.mojo.animal_sniffer.logging.PrintWriterLogger;
import org.driftpost.android.TestValley;
import org.driftpost.host.ble.SimulatedAir;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tests the signed APK's own dex, translated back to class files. The compiler and Robolectric both
 * offer all of JDK 17 and Android's hidden APIs, so only this finds a call that a phone lacks.
 */
class ApkIT {
  private static final Path APK = Path.of("target/driftpost.apk");
  private static final Path SIGNATURE = Path.of("target/tools/api-26.signature");

  @TempDir static Path classes;

  @BeforeAll
  static void translateDex() throws Exception {
    Dex2jar.from(MultiDexFileReader.open(Files.readAllBytes(APK))).skipDebug(false).to(classes);
    for (Path file : listClassFiles()) {
      markInterfaceCalls(file);
    }
  }

  @Test
  void onlyCompatPackageNeedsMoreThanApi26() throws IOException {
    Path compat = classes.resolve("org/driftpost/android/compat");
    List<Path> files = listClassFiles();

    assertThat(findMissingApis(files.stream().filter(file -> !file.startsWith(compat)))).isEmpty();
    assertThat(findMissingApis(files.stream().filter(file -> file.startsWith(compat))))
        .contains("listenUsingInsecureL2capChannel");
  }

  @Test
  void apkContainsNoticesOfItsLibraries() throws IOException {
    try (FileSystem apk = FileSystems.newFileSystem(APK)) {
      Path directory = apk.getPath("assets/licenses");

      assertThat(Files.readString(directory.resolve("THIRD-PARTY.txt"))).contains("hppc", "icu4j");
      assertThat(Files.readString(directory.resolve("THIRD-PARTY-NOTICES.txt"))).contains("ICU4J");
      assertThat(Files.readString(directory.resolve("LICENSE")))
          .contains("Apache License", "Bouncy Castle");
      assertThat(Files.readString(directory.resolve("NOTICE"))).contains("Jackson");
    }
  }

  @Test
  void dexDeliversMessageAndServesPage(@TempDir Path directory) throws Exception {
    Path codeFile = Files.writeString(directory.resolve("code"), TestValley.createEnrollmentCode());
    Path outputFile = directory.resolve("output");
    String classPath =
        String.join(
            File.pathSeparator,
            classes.toString(),
            APK.toString(),
            findLocation(DexExchange.class),
            findLocation(SimulatedAir.class));
    // The translated classes have no stack map frames, so the JVM's verifier would reject them.
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx192m",
                // This locale formats numbers with its own digits.
                "-Duser.language=ne",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-BytecodeVerificationRemote",
                "-cp",
                classPath,
                DexExchange.class.getName(),
                codeFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
    } finally {
      process.destroyForcibly();
    }

    assertThat(Files.readString(outputFile))
        .contains("received from Alice: " + DexExchange.TEXT, "page: <!doctype html>");
    assertThat(process.exitValue()).isZero();
  }

  private static String findMissingApis(Stream<Path> files) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    PrintWriterLogger logger = new PrintWriterLogger(new PrintStream(output, true, UTF_8));
    ClassListBuilder ownClasses = new ClassListBuilder(logger);
    ownClasses.process(classes.toFile());
    try (InputStream signature = Files.newInputStream(SIGNATURE)) {
      SignatureChecker checker = new SignatureChecker(signature, ownClasses.getPackages(), logger);
      checker.setSourcePath(List.of());
      checker.process(files.map(Path::toFile).toArray(File[]::new));
    }
    return output.toString(UTF_8);
  }

  /** dex2jar omits the flag on calls of static methods of the JDK's interfaces. */
  private static void markInterfaceCalls(Path file) throws IOException {
    ClassNode node = new ClassNode();
    new ClassReader(Files.readAllBytes(file)).accept(node, 0);
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof MethodInsnNode call
            && (call.owner.startsWith("java/") || Files.exists(getClassFile(call.owner)))) {
          call.itf = isInterface(call.owner);
        }
      }
    }
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    Files.write(file, writer.toByteArray());
  }

  private static boolean isInterface(String internalName) throws IOException {
    ClassReader reader =
        internalName.startsWith("java/")
            ? new ClassReader(internalName)
            : new ClassReader(Files.readAllBytes(getClassFile(internalName)));
    return (reader.getAccess() & Opcodes.ACC_INTERFACE) != 0;
  }

  private static Path getClassFile(String internalName) {
    return classes.resolve(internalName + ".class");
  }

  private static List<Path> listClassFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(classes)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  private static String findLocation(Class<?> type) throws URISyntaxException {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI()).toString();
  }
}
