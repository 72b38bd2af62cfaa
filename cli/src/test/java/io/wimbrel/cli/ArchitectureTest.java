package io.wimbrel.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** A module may depend only on modules of later layers. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("cli"),
          List.of("benchmarks"),
          List.of("testkit"),
          List.of("admin"),
          List.of("gateway", "worker", "scheduler", "metadata", "host"),
          List.of("transfer", "raft"),
          List.of("protocol"),
          List.of("health"),
          List.of("codec"));

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.wimbrel");

  @Test
  void dependenciesPointDownward() {
    List<String> forbiddenModules = new ArrayList<>();
    for (List<String> layer : LAYERS) {
      forbiddenModules.addAll(layer);
      for (String module : layer) {
        assertNoDependency(
            module,
            forbiddenModules.stream()
                .filter(other -> !other.equals(module))
                .map(ArchitectureTest::getPackage)
                .toArray(String[]::new));
      }
    }
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.wimbrel.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void raftLibraryIsConfinedToOnePackage() {
    assertConfined("com.alipay..", "raft");
  }

  @Test
  void healthUsesNoNetworkOrClock() {
    assertNoDependency("health", "java.net..", "java.time..", "io.netty..", "io.grpc..");
    noClasses()
        .that()
        .resideInAPackage(getPackage("health"))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }

  private static void assertConfined(String libraryPackage, String owner) {
    noClasses()
        .that()
        .resideOutsideOfPackage(getPackage(owner))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage)
        .check(CLASSES);
  }

  private static void assertNoDependency(String module, String... forbiddenPackages) {
    noClasses()
        .that()
        .resideInAPackage(getPackage(module))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(forbiddenPackages)
        .check(CLASSES);
  }

  private static String getPackage(String module) {
    return "io.wimbrel." + module + "..";
  }
}
