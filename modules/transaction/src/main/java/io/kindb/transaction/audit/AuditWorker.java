package io.kindb.transaction.audit;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.read.PinLocations;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.transaction.Cancellation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Audits slices of partitions for a {@link ClusterAuditor}, which repeats its request until the
 * slice is finished. A slice that nobody asks about is cancelled. One event loop owns each
 * instance.
 */
public final class AuditWorker {
  /** The longest time for which a request is held open. */
  static final long POLL_MILLIS = 2_000;

  static final Service<Slice, Status> SERVICE =
      new Service<>(38, RecordCodec.create(Slice.class), RecordCodec.create(Status.class));

  private static final long ABANDON_TIMEOUT_MILLIS = 15_000;

  /** Some partitions of one {@link AuditPass}. Without a {@code snapshot}, it pins its own. */
  public record Slice(
      long id,
      List<Integer> partitionIds,
      @Nullable EntryDigest mismatches,
      @Since(6) @Nullable PinLocations snapshot) {}

  /**
   * {@code result} and {@code error} are null while the slice is running. Only one that was given a
   * snapshot has a {@code progress}.
   */
  public record Status(
      @Nullable SliceResult result,
      @Nullable String error,
      @Since(6) @Nullable AuditProgress progress) {}

  private static final class Run {
    final Cancellation cancellation = new Cancellation();
    Status status = new Status(null, null, null);
    Promise<Status> poll = Promise.of(status);
    EventLoop.Timer abandonTimer = () -> {};

    void answerPoll() {
      if (!poll.isDone()) {
        poll.complete(status);
      }
    }
  }

  private final EventLoop loop;
  private final Auditor auditor;
  private final Map<Long, Run> runsById = new HashMap<>();

  private AuditWorker(EventLoop loop, Auditor auditor) {
    this.loop = loop;
    this.auditor = auditor;
  }

  public static void serveSlices(EventLoop loop, Auditor auditor) {
    var worker = new AuditWorker(loop, auditor);
    loop.getMessenger().serve(SERVICE, (_, slice) -> worker.pollSlice(slice));
  }

  private Promise<Status> pollSlice(Slice slice) {
    Run run = runsById.computeIfAbsent(slice.id(), _ -> startRun(slice));
    run.abandonTimer.cancel();
    run.abandonTimer =
        loop.schedule(
            ABANDON_TIMEOUT_MILLIS,
            () -> {
              runsById.remove(slice.id());
              run.cancellation.cancel(
                  new SqlException(SqlState.QUERY_CANCELED, "the audit was abandoned"));
            });
    if (run.status.result() != null || run.status.error() != null) {
      return Promise.of(run.status);
    }
    run.answerPoll();
    run.poll = new Promise<>();
    loop.schedule(POLL_MILLIS, run::answerPoll);
    return run.poll;
  }

  private Run startRun(Slice slice) {
    var run = new Run();
    auditor
        .auditSlice(
            slice,
            run.cancellation,
            progress -> {
              if (slice.snapshot() != null) {
                run.status = new Status(null, null, progress);
              }
            })
        .reportDefect(loop, "the audit of a slice")
        .onComplete(
            (result, failure) -> {
              run.status =
                  new Status(
                      result,
                      failure == null ? null : String.valueOf(failure.getMessage()),
                      run.status.progress());
              run.answerPoll();
            });
    return run;
  }
}
