package io.kindb.simulator;

import io.kindb.simulator.run.ClusterRun;
import io.kindb.simulator.run.RunStatistics;
import io.kindb.simulator.run.Scenario;
import java.util.concurrent.Callable;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds on all cores, or replays one. */
@Command(name = "simulate", description = "Runs seeded whole-cluster simulations.")
public final class SimulatorCommand implements Callable<Integer> {
  @Option(
      names = "--added-nodes",
      description = "Adds that many nodes and partitions to each seed's cluster. Default: 0.")
  int addedNodeCount;

  @Option(names = "--seed", description = "The first seed. Default: ${DEFAULT-VALUE}.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds. Default: ${DEFAULT-VALUE}.")
  private long seedCount = 1;

  @Option(names = "--fail-fast", description = "Starts no further seed after a failure.")
  private boolean failFast;

  @Option(
      names = "--scenario",
      description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
  private Scenario scenario = Scenario.FAULTS;

  @Option(names = "--details", description = "Prints each failure in full, as for a single seed.")
  private boolean printsDetails;

  @Option(names = "--statements", description = "Logs each statement and each replayed commit.")
  private boolean printsStatements;

  private final RunStatistics statistics = new RunStatistics();
  private long passCount;
  private long failureCount;

  @Override
  public Integer call() {
    // The log of one replayed seed helps to debug it; that of many seeds would be interleaved.
    System.setProperty("org.slf4j.simpleLogger.log.io.kindb", seedCount == 1 ? "info" : "off");
    if (printsStatements) {
      System.setProperty("org.slf4j.simpleLogger.log.io.kindb.simulator", "debug");
    }
    var nextSeed = new AtomicLong(firstSeed);
    IntStream.rangeClosed(0, ForkJoinPool.getCommonPoolParallelism())
        .parallel()
        .forEach(_ -> runSeeds(nextSeed));
    statistics.getCounts().forEach((name, count) -> System.out.printf("%,14d  %s%n", count, name));
    System.out.printf("%d passed, %d failed%n", passCount, failureCount);
    return failureCount == 0 ? 0 : 1;
  }

  private void runSeeds(AtomicLong nextSeed) {
    while (!isStopped()) {
      long seed = nextSeed.getAndIncrement();
      if (seed >= firstSeed + seedCount) {
        return;
      }
      runSeed(seed);
    }
  }

  private synchronized boolean isStopped() {
    return failFast && failureCount > 0;
  }

  private void runSeed(long seed) {
    try {
      recordResult(seed, ClusterRun.runSeed(seed, scenario, addedNodeCount));
    } catch (RuntimeException | AssertionError | StackOverflowError failure) {
      recordFailure(seed, failure);
    }
  }

  private synchronized void recordResult(long seed, ClusterRun.Result result) {
    passCount++;
    statistics.addAll(result.statistics());
    if (seedCount == 1) {
      System.out.printf("seed %d has trace hash %016x%n", seed, result.traceHash());
    }
  }

  private synchronized void recordFailure(long seed, Throwable failure) {
    failureCount++;
    System.out.printf(
        "seed %d failed: %s%n", seed, failure.toString().lines().findFirst().orElseThrow());
    if (seedCount == 1 || printsDetails) {
      failure.printStackTrace(System.out);
    }
  }
}
