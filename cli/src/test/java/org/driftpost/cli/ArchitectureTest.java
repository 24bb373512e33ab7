package org.driftpost.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final String CORE = "org.driftpost.core..";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("org.driftpost");

  /** What a host may use of core, nested types included. docs/code-map.md groups them. */
  private static final Pattern HOST_API =
      Pattern.compile(
          "org\\.driftpost\\.core\\.(Node|NodeStatus|(model|platform)\\.\\w+"
              + "|channel\\.api\\.\\w+"
              + "|gateway\\.Gateway(Connection)?|encounter\\.Encounter|link\\.(LinkKind|LinkProperties|Beacon|Link)"
              + "|keys\\.Enrollment(Code|Status)|network\\.(NetworkFile|AppRelease|GatewayKeys|ZoneMap|Village|Projection|Design)"
              + "|release\\.ReleaseStore|crypto\\.(Kdf|Sha256))(\\$.*)?");

  @Test
  void modulesDependOnlyOnThoseBelow() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("core")
        .definedBy(CORE)
        .layer("host")
        .definedBy("org.driftpost.host..")
        .layer("daemon")
        .definedBy("org.driftpost.daemon..")
        .layer("operator")
        .definedBy("org.driftpost.operator..")
        .layer("replay")
        .definedBy("org.driftpost.replay..")
        .layer("cli")
        .definedBy("org.driftpost.cli..")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .whereLayer("daemon")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("replay")
        .mayOnlyBeAccessedByLayers("cli")
        .whereLayer("operator")
        .mayOnlyBeAccessedByLayers("cli", "replay")
        .check(CLASSES);
  }

  @Test
  void hostsUseOnlyTheApiOfCore() {
    noClasses()
        .that()
        .resideInAnyPackage("org.driftpost.host..", "org.driftpost.daemon..")
        .should()
        .dependOnClassesThat(
            DescribedPredicate.<JavaClass>describe(
                "are internal to core",
                type ->
                    type.getPackageName().startsWith("org.driftpost.core")
                        && !HOST_API.matcher(type.getBaseComponentType().getName()).matches()))
        .check(CLASSES);
  }

  @Test
  void packagesOfCoreHaveNoCycle() {
    slices().matching("org.driftpost.core.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void eachPartOfTheChannelLayerUsesOnlyEarlierParts() {
    String prefix = "org.driftpost.core.channel";
    List<String> packages =
        Stream.of(
                ".api",
                ".wire",
                ".fact",
                ".state",
                ".device",
                ".address",
                ".protocol",
                ".direct",
                ".contact",
                ".mailbox",
                ".list",
                ".grant",
                ".messenger",
                ".upgrade",
                "")
            .map(suffix -> prefix + suffix)
            .toList();
    classes()
        .that()
        .resideInAPackage(prefix + "..")
        .should()
        .resideInAnyPackage(packages.toArray(String[]::new))
        .check(CLASSES);
    for (int index = 1; index < packages.size(); index++) {
      noClasses()
          .that()
          .resideInAPackage(packages.get(index - 1))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages.subList(index, packages.size()).toArray(String[]::new))
          .check(CLASSES);
    }
  }

  @Test
  void stateOfTheChannelLayerChangesOnlyThroughMethods() {
    fields()
        .that()
        .areDeclaredInClassesThat()
        .resideInAPackage("..core.channel..")
        .and()
        .arePublic()
        .should()
        .beFinal()
        .check(CLASSES);
  }

  /** The network file stores the design, and so must name it. */
  @Test
  void onlyThePolicyKnowsWhichDesignRuns() {
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .and()
        .resideOutsideOfPackages("..core.policy..", "..core.network..")
        .should()
        .dependOnClassesThat()
        .haveFullyQualifiedName("org.driftpost.core.network.Design")
        .check(CLASSES);
  }

  @Test
  void onlyTheNodeAndTheChannelStoreCommit() {
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .and()
        .resideOutsideOfPackage("..core.store..")
        .and()
        .haveNameNotMatching(".*\\.(Committer|ChannelStore)")
        .should()
        .callMethod("org.driftpost.core.store.RecordStore", "commit")
        .check(CLASSES);
  }

  @Test
  void corePerformsNoIo() {
    checkCoreAvoids(
        "java\\.(net|nio\\.file|nio\\.channels|util\\.logging)\\..*",
        "java\\.io\\.(File|RandomAccessFile|Console).*",
        "java\\.lang\\.(Process|Runtime\\.).*",
        "java\\.lang\\.System\\.(in|out|err|getenv.*|getProperty.*|exit.*)");
  }

  @Test
  void coreStartsNoThread() {
    checkCoreAvoids(
        "java\\.lang\\.Thread\\..*",
        "java\\.util\\.Timer.*",
        "java\\.util\\.concurrent\\.(.*Executor|ForkJoin|CompletableFuture).*",
        "java\\.util\\..*\\.parallel.*");
  }

  @Test
  void coreReadsNoClock() {
    checkCoreAvoids(
        "java\\.lang\\.System\\.(currentTimeMillis|nanoTime).*",
        "java\\.time\\.(Clock\\..*|.*\\.now\\(.*)",
        "java\\.util\\.(Date|Calendar).*");
  }

  @Test
  void coreDrawsNoRandomnessOfItsOwn() {
    checkCoreAvoids(
        "java\\.util\\.(Random|SplittableRandom|UUID|concurrent\\.ThreadLocalRandom)\\..*",
        "java\\.security\\.SecureRandom\\..*",
        "java\\.lang\\.(Strict)?Math\\.random.*");
  }

  /** Fails if core uses a field, method or constructor whose full name matches a pattern. */
  private static void checkCoreAvoids(String... patterns) {
    Pattern forbidden = Pattern.compile(String.join("|", patterns));
    noClasses()
        .that()
        .resideInAPackage(CORE)
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "the target matches " + forbidden,
                access -> forbidden.matcher(access.getTarget().getFullName()).matches()))
        .check(CLASSES);
  }
}
