package io.kindb.control.scan;

import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.control.metadata.ImageFetcher;
import io.kindb.control.metadata.JobError;
import io.kindb.control.plan.Work;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.constraint.ConstraintErrors;
import io.kindb.transaction.constraint.DeletedAncestorCheck;
import io.kindb.transaction.constraint.WriteScope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Executes the {@link ScanTask}s that are sent to one event loop. */
public final class ScanWorker {

  /** The partitions that are read at once, as far as the router's windows allow. */
  private static final int READER_COUNT = 16;

  /** A backfill task then writes and rechecks what it has read, which takes a few times longer. */
  private static final long READ_DURATION_MILLIS = 1_500;

  private final Gateway gateway;
  private final ImageFetcher fetcher;
  private final RowEvaluator evaluator;
  private final long maxBufferBytes;
  private final RecentBackfills backfills = new RecentBackfills();

  public ScanWorker(
      Gateway gateway, ImageFetcher fetcher, RowEvaluator evaluator, long maxBufferBytes) {
    this.maxBufferBytes = maxBufferBytes;

    this.gateway = gateway;
    this.fetcher = fetcher;
    this.evaluator = evaluator;
  }

  /** Starts answering tasks. Called on the gateway's loop. */
  public void start() {
    gateway
        .loop()
        .getMessenger()
        .serve(
            ScanTask.SERVICE,
            (_, task) ->
                task.work() instanceof Work.Backfill
                    ? backfills.runOnce(task, () -> executeTask(task))
                    : executeTask(task));
  }

  private Promise<ScanTask.Result> executeTask(ScanTask task) {

    return fetcher
        .waitForCatalog(gateway.loop(), task.catalogVersion(), TaskFence.CATALOG_TIMEOUT_MILLIS)
        .then(_ -> processCursors(createProcessor(task), task))
        .map(remainingCursors -> new ScanTask.Result(remainingCursors, null))
        .reportDefect(gateway.loop(), "a scan of a schema change")
        .recover(
            failure ->
                failure instanceof UnreachableException
                    ? Promise.failed(failure)
                    : Promise.of(new ScanTask.Result(List.of(), convertFailure(failure))));
  }

  /** An unexpected failure would recur on every retry, so it also rolls the change back. */
  private static JobError convertFailure(RuntimeException failure) {
    if (failure instanceof SqlException violation) {
      return JobError.of(violation);
    }
    return JobError.of(new SqlException(SqlState.INTERNAL_ERROR, failure.toString()));
  }

  private Promise<List<Cursor>> processCursors(PageProcessor processor, ScanTask task) {
    long deadlineMillis = gateway.loop().getMonotonicMillis() + READ_DURATION_MILLIS;
    var queue = new ArrayDeque<>(task.cursors());
    BooleanSupplier finished =
        () ->
            queue.isEmpty()
                || processor.isBufferFull()
                || gateway.loop().getMonotonicMillis() >= deadlineMillis;
    var readers = new ArrayList<Promise<Unit>>();
    for (int index = 0; index < READER_COUNT; index++) {
      readers.add(runReader(processor, queue, finished));
    }
    return Promise.all(readers).then(_ -> processor.flush()).map(_ -> List.copyOf(queue));
  }

  private static Promise<Unit> runReader(
      PageProcessor processor, Deque<Cursor> queue, BooleanSupplier finished) {
    return Promise.repeatWhile(
        () ->
            finished.getAsBoolean()
                ? Promise.of(false)
                : processor
                    .processPage(queue.removeFirst())
                    .map(
                        next -> {
                          next.ifPresent(queue::addFirst);
                          return true;
                        }));
  }

  private PageProcessor createProcessor(ScanTask task) {
    Schema schema = fetcher.getSchemas().findSchema(task.catalogVersion());
    if (schema == null) {
      throw new UnreachableException("this node lacks catalog version " + task.catalogVersion());
    }
    var access =
        new PartitionAccess(
            gateway,
            new TaskFence(gateway.loop(), fetcher, task.work(), schema.getCatalog()),
            Math.min(maxBufferBytes, task.bufferBytes()));
    return switch (task.work()) {
      case Work.Backfill work ->
          new Backfiller(
              access, schema.getTable(work.tableId()), work.indexIds(), /* checksSizes= */ true);
      case Work.RepairEntries work ->
          new Backfiller(
              access, schema.getTable(work.tableId()), work.indexIds(), /* checksSizes= */ false);
      case Work.ValidateRows work ->
          new RowValidator(access, schema.getTable(work.tableId()), work, evaluator);
      case Work.ValidateUnique work -> {
        TableSchema table = schema.getTable(work.tableId());
        yield new UniqueValidator(
            new EntryConfirmer(access, table),
            table.getTable().getIndex(work.indexId()),
            new Violations(table.getTable(), evaluator));
      }
      case Work.ValidateReferences work ->
          new ReferenceValidator(
              access,
              new DeletedAncestorCheck(
                  WriteScope.createReadOnly(
                      gateway, schema, null, new ConstraintErrors(evaluator), new Cancellation())),
              schema.getEdge(work.foreignKeyId()),
              work.constraintName(),
              evaluator);
      case Work.CopyRows work -> new RowCopier(gateway, access, schema, work, evaluator);
      case Work.MarkChanges work ->
          cursor -> access.markChanges(cursor.partitionId(), work).map(_ -> Optional.empty());
      case Work.CopyChanges work -> new ChangeCopier(gateway, access, schema, work, evaluator);
      case Work.RepairRows _ ->
          throw SqlException.createUnsupported("repeating a rewrite that a partition has lost");
      case Work.RemoveStaleEntries work ->
          new StaleEntryRemover(
              new EntryConfirmer(access, schema.getTable(work.tableId())), work.indexId());
    };
  }
}
