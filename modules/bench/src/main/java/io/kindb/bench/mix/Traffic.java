package io.kindb.bench.mix;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.model.ViolationLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The mix, running at a fixed offered rate until it is closed. One thread controls it. */
public final class Traffic implements AutoCloseable {
  /** How long after the stop the workers go on sending requests that were already due. */
  private static final long DRAIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final double offeredRate;
  private final List<Long> serverPids;
  private final Timeline timeline;
  private final CascadeMonitor monitor;
  private final ViolationLog violations;
  private final List<Thread> threads = new ArrayList<>();
  private volatile Interval interval;
  private volatile @Nullable Long stopNanos;

  Traffic(
      List<Worker> workers,
      double offeredRate,
      List<Long> serverPids,
      Timeline timeline,
      Database database,
      ViolationLog violations) {
    this.offeredRate = offeredRate;
    this.serverPids = serverPids;
    this.timeline = timeline;
    this.violations = violations;
    this.monitor = new CascadeMonitor(database, violations);
    this.interval = new Interval(offeredRate, timeline, CpuSample.takeSample(serverPids), null);
    var schedule = new Schedule(offeredRate);
    Thread.Builder builder = Thread.ofPlatform().daemon().name("mix-worker-", 0);
    builder.uncaughtExceptionHandler((_, error) -> reportDefect(error));
    workers.forEach(worker -> threads.add(builder.start(() -> runWorker(worker, schedule))));
  }

  /** Ends the current interval and returns the next, whose report is available after closing. */
  public Interval startInterval() {
    CpuSample sample = CpuSample.takeSample(serverPids);
    Interval previous = interval;
    previous.recordEnd(sample);
    interval = new Interval(offeredRate, timeline, sample, previous);
    return interval;
  }

  private void runWorker(Worker worker, Schedule schedule) {
    while (true) {
      long scheduledNanos = worker.claimNextTime(schedule);
      long nowNanos = System.nanoTime();
      for (; nowNanos - scheduledNanos < 0 && stopNanos == null; nowNanos = System.nanoTime()) {
        LockSupport.parkNanos(scheduledNanos - nowNanos);
      }
      Long stop = stopNanos;
      if (stop != null && scheduledNanos - stop >= 0) {
        return;
      }
      Interval current = interval;
      Interval target = current.findContaining(scheduledNanos);
      RequestType type = worker.chooseRequestType();
      if (stop != null && nowNanos - stop > DRAIN_TIMEOUT_NANOS) {
        target.recordUnsentRequest(type, scheduledNanos);
      } else {
        int deletedRowCount = worker.runRequest(type, scheduledNanos, target, monitor);
        if (stop == null) {
          current.addToCounter(Interval.Counter.SENT_REQUESTS, 1);
          current.addToCounter(Interval.Counter.SENT_DELETES, type.isDelete() ? 1 : 0);
          current.addToCounter(Interval.Counter.DELETED_ROWS, deletedRowCount);
        }
        worker.failBackIfDue();
      }
    }
  }

  private void reportDefect(Throwable error) {
    LoggerFactory.getLogger(Traffic.class).error("A worker failed", error);
    violations.recordViolation("a worker of the generator failed: " + error);
  }

  /** Stops scheduling, and waits for the running requests and their cascades. */
  @Override
  public void close() {
    CpuSample sample = CpuSample.takeSample(serverPids);
    interval.recordEnd(sample);
    stopNanos = sample.timeNanos();
    threads.forEach(LockSupport::unpark);
    threads.forEach(Threads::joinThread);
    monitor.close();
  }
}
