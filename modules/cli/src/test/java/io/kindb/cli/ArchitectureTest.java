package io.kindb.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.kindb.partition.leader.cascade.CascadeExecutor;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.leader.cascade.EntryPage;
import io.kindb.partition.leader.cascade.TombstoneHandle;
import java.security.SecureRandom;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.Timer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** The direction of dependencies, and what code must avoid so that a seed determines its run. */
class ArchitectureTest {
  /** From the bottom. A module may use only those before it. */
  private static final List<String> MODULES =
      List.of(
          "runtime",
          "storage",
          "catalog",
          "replication",
          "partition",
          "kvclient",
          "cascade",
          "transaction",
          "control",
          "backup",
          "sql",
          "pgwire",
          "server",
          "cli");

  private static final DescribedPredicate<JavaClass> DETERMINISTIC =
      resideInAnyPackage(
          "io.kindb.runtime",
          "io.kindb.runtime.core",
          "io.kindb.runtime.codec",
          "io.kindb.storage",
          "io.kindb.storage.memory",
          "io.kindb.catalog..",
          "io.kindb.replication..",
          "io.kindb.partition..",
          "io.kindb.kvclient..",
          "io.kindb.cascade..",
          "io.kindb.transaction..",
          "io.kindb.control..",
          "io.kindb.backup",
          "io.kindb.backup.archive",
          "io.kindb.backup.protocol",
          "io.kindb.backup.restore",
          "io.kindb.backup.undo",
          "io.kindb.backup.upload",
          "io.kindb.sql..",
          "io.kindb.server");

  private static final Set<String> NONDETERMINISTIC_METHODS =
      Set.of(
          "java.lang.System.currentTimeMillis",
          "java.lang.System.nanoTime",
          "java.lang.System.getenv",
          "java.lang.System.identityHashCode",
          "java.lang.Math.random",
          "java.util.UUID.randomUUID",
          "java.util.Collection.parallelStream",
          "java.util.List.parallelStream",
          "java.util.random.RandomGenerator.getDefault",
          "java.time.ZoneId.systemDefault");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.kindb");

  @Test
  void dependenciesPointDownward() {
    for (int index = 0; index < MODULES.size() - 1; index++) {
      String[] higherPackages =
          MODULES.stream()
              .skip(index + 1L)
              .map(ArchitectureTest::formatPackage)
              .toArray(String[]::new);
      noClasses()
          .that()
          .resideInAPackage(formatPackage(MODULES.get(index)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(higherPackages)
          .check(CLASSES);
    }
  }

  @Test
  void packagesHaveNoCycle() {
    slices().matching("io.kindb.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void binderAndOptimizerShareOnlyTheLogicalPlan() {
    slices()
        .matching("io.kindb.sql.(bind|optimize)")
        .should()
        .notDependOnEachOther()
        .check(CLASSES);
  }

  @Test
  void cascadeReachesTheLeaderOnlyThroughItsInterface() {
    noClasses()
        .that()
        .resideInAPackage(formatPackage("cascade"))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("io.kindb.partition..")
                .and(not(resideInAnyPackage("io.kindb.partition.protocol")))
                .and(
                    not(
                        belongToAnyOf(
                            CascadeExecutor.class,
                            TombstoneHandle.class,
                            EntryPage.class,
                            CascadeThresholds.class))))
        .check(CLASSES);
  }

  @Test
  void benchmarkIsAnOrdinaryClient() {
    String[] packages =
        MODULES.stream().map(ArchitectureTest::formatPackage).toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(formatPackage("bench"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages)
        .check(CLASSES);
  }

  @Test
  void deterministicCodeDoesNoInputOrOutput() {
    noClasses()
        .that(DETERMINISTIC)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.netty..",
            "org.rocksdb..",
            "java.net..",
            "java.nio.channels..",
            "java.nio.file..",
            "io.kindb.runtime.netty..",
            "io.kindb.storage.rocksdb..",
            "io.kindb.storage.table..")
        .check(CLASSES);
  }

  @Test
  void deterministicCodeHasNoThreadsOrRandomnessOfItsOwn() {
    noClasses()
        .that(DETERMINISTIC)
        .should()
        .dependOnClassesThat(
            belongToAnyOf(
                Thread.class,
                Timer.class,
                Executors.class,
                ExecutorService.class,
                CompletableFuture.class,
                Random.class,
                ThreadLocalRandom.class,
                SecureRandom.class))
        .check(CLASSES);
  }

  @Test
  void deterministicCodeReadsNoSystemState() {
    noClasses()
        .that(DETERMINISTIC)
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "it reads a system clock, random source or setting",
                ArchitectureTest::isNondeterministic))
        .check(CLASSES);
  }

  private static boolean isNondeterministic(JavaAccess<?> access) {
    String ownerName = access.getTargetOwner().getName();
    return NONDETERMINISTIC_METHODS.contains(ownerName + "." + access.getName())
        || (ownerName.startsWith("java.time.") && access.getName().equals("now"));
  }

  private static String formatPackage(String module) {
    return "io.kindb." + module + "..";
  }
}
