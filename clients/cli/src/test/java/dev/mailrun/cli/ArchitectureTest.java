package dev.mailrun.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.mailrun.engine.command.CommandHandler;
import dev.mailrun.protocol.PartitionPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The dependencies between the packages of all modules, which only this module has together. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.mailrun");

  /**
   * The SDK's codec implements public types that in turn delegate to it, and whose package
   * applications depend on. So the dependencies of those types on their implementation do not
   * count.
   */
  @Test
  void packagesHaveNoCycle() {
    slices()
        .matching("dev.mailrun.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            JavaClass.Predicates.resideInAPackage("dev.mailrun.sdk"),
            JavaClass.Predicates.resideInAPackage("dev.mailrun.sdk.internal.codec"))
        .check(CLASSES);
  }

  /** The simulator builds nodes of its own, and the data of earlier releases for them. */
  @Test
  void onlyTheServerWiresInTheMigration() {
    classes()
        .that()
        .resideInAPackage("dev.mailrun.migration..")
        .should()
        .onlyHaveDependentClassesThat()
        .resideInAnyPackage(
            "dev.mailrun.migration..", "dev.mailrun.server..", "dev.mailrun.simulator..")
        .check(CLASSES);
  }

  /** A restore compares the version with that of its backup. */
  @Test
  void featuresOfTheEngineDoNotReadTheStateMachineVersion() {
    noClasses()
        .that()
        .resideInAPackage("dev.mailrun.engine.*")
        .and()
        .resideOutsideOfPackage("dev.mailrun.engine.restore")
        .should()
        .callMethod(PartitionPolicy.class, "getStateMachineVersion")
        .check(CLASSES);
  }

  /** The engines of a node's partitions run on several threads, and share their handlers. */
  @Test
  void theEngineSharesNoMutableFieldBetweenPartitions() {
    fields()
        .that()
        .areDeclaredInClassesThat()
        .resideInAnyPackage("dev.mailrun.engine..", "dev.mailrun.migration..")
        .and()
        .areDeclaredInClassesThat()
        .resideOutsideOfPackages("..format..", "..proto..")
        .and()
        .areStatic()
        .or()
        .areDeclaredInClassesThat()
        .areAssignableTo(CommandHandler.class)
        .should()
        .beFinal()
        .check(CLASSES);
  }

  @Test
  void everyPackageStatesItsJob() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("../.."), 2)) {
      List<Path> roots =
          files.map(module -> module.resolve("src/main/java")).filter(Files::exists).toList();
      assertThat(roots).hasSizeGreaterThan(10);
      for (Path root : roots) {
        try (Stream<Path> sources = Files.walk(root)) {
          assertThat(
                  sources
                      .filter(Files::isRegularFile)
                      .map(file -> file.resolveSibling("package-info.java"))
                      .distinct())
              .allMatch(Files::exists);
        }
      }
    }
  }
}
