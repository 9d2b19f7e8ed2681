package io.kindb.server.process;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Gives each event loop a CPU of its own, and keeps the log's syncs, the compiler and RocksDB on
 * the spare CPUs. See journal/design/thread-placement.md.
 */
public record ThreadPlacement(List<Integer> loopCpus, List<Integer> spareCpus) {
  record Backlogs(boolean isCompilerBusy, boolean areWorkersBusy) {
    static final Backlogs NONE = new Backlogs(false, false);
  }

  /** Leaves all threads to the operating system. */
  public static final ThreadPlacement NONE = new ThreadPlacement(List.of(), List.of());

  private static final Pattern LOOP_THREAD_NAME = Pattern.compile("loop-\\d+-(\\d+)");

  /** With fewer CPUs for each node, the spare one would be idle for too large a share. */
  private static final int MIN_CPUS_PER_NODE = 3;

  /** The first {@code loopCount} of {@code cpus} are for the loops. */
  public static ThreadPlacement divideCpus(List<Integer> cpus, int loopCount) {
    if (cpus.size() <= loopCount || cpus.stream().distinct().count() < cpus.size()) {
      throw new UsageException(
          "%d event loops need at least %d distinct CPUs, but the list is %s"
              .formatted(loopCount, loopCount + 1, cpus));
    }
    return new ThreadPlacement(cpus.subList(0, loopCount), cpus.subList(loopCount, cpus.size()));
  }

  /**
   * Returns the default for node {@code nodeIndex} of {@code nodeCount} that share {@code cpus}.
   * Loops are placed only if they are sized to fill the CPUs. Fewer loops find idle CPUs by
   * themselves, and suggest that other nodes run on the machine.
   */
  public static ThreadPlacement selectDefault(
      List<Integer> cpus, int loopCount, int nodeIndex, int nodeCount) {
    int cpusPerNode = cpus.size() / nodeCount;
    if (cpusPerNode < MIN_CPUS_PER_NODE || loopCount != cpusPerNode * 3 / 4) {
      return NONE;
    }
    return new ThreadPlacement(
        cpus.subList(nodeIndex * loopCount, (nodeIndex + 1) * loopCount),
        cpus.subList(nodeCount * loopCount, cpus.size()));
  }

  /** Returns the argument of {@link #divideCpus} that gives this placement. */
  public List<Integer> listCpus() {
    return Stream.concat(loopCpus.stream(), spareCpus.stream()).toList();
  }

  static boolean isWorker(String threadName) {
    return threadName.startsWith("ForkJoinPool-");
  }

  /**
   * The collector may use every CPU, since the loops wait for its pauses. So may a compiler that
   * has a backlog, since the loops run slow code until it ends, and workers that have one, since
   * the loops' requests wait for them.
   */
  List<Integer> selectCpus(String threadName, Backlogs backlogs) {
    Matcher loop = LOOP_THREAD_NAME.matcher(threadName);
    if (loop.matches()) {
      return List.of(loopCpus.get(Integer.parseInt(loop.group(1)) - 1));
    }
    boolean isCollector = threadName.startsWith("GC Thread") || threadName.equals("VM Thread");
    return isCollector
            || (backlogs.isCompilerBusy && threadName.contains("CompilerThre"))
            || (backlogs.areWorkersBusy && isWorker(threadName))
        ? listCpus()
        : spareCpus;
  }
}
