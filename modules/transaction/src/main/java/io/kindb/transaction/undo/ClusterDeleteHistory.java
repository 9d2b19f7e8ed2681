package io.kindb.transaction.undo;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.Database;
import io.kindb.transaction.constraint.ConstraintErrors;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Undoes a delete in passes: one for each level of its tables, and then one for its references. */
public record ClusterDeleteHistory(
    Gateway gateway,
    Database database,
    DeleteArchive archive,
    Function<ZoneId, ConstraintErrors> errorFactory)
    implements DeleteHistory {
  @Override
  public Supplier<Promise<List<DeleteSummary>>> scanDeletes(
      long minRowCount, Runnable cancellationCheck) {
    if (LargeDeleteLister.isUsefulFor(gateway, minRowCount)) {
      var lister = new LargeDeleteLister(gateway, minRowCount);
      return () -> lister.fetchDeletes(cancellationCheck);
    }
    return new DeleteLister(gateway, DeleteLister.MAX_ID)::fetchDeletes;
  }

  @Override
  public Promise<UndoReport> undoDelete(UndoRequest request) {
    var retries = new Retries(gateway.loop(), new Cancellation());
    Promise<UndoReport> report =
        RetainedDelete.openDelete(gateway, request.deleteId(), retries)
            .then(
                retained ->
                    retained.isPresent()
                        ? Promise.of(retained)
                        : archive.openDelete(
                            request.deleteId(), retries.cancellation()::throwIfCancelled))
            .map(source -> source.orElseThrow(() -> createExpiredError(request)))
            .then(
                source ->
                    Promise.start(() -> runPasses(request, source, retries))
                        .andFinally(source::close));
    return gateway
        .router()
        .interruptOnCancel(report, request.cancellationCheck())
        .andFinally(
            () ->
                retries
                    .cancellation()
                    .cancel(new SqlException(SqlState.QUERY_CANCELED, "the undo has ended")));
  }

  private Promise<UndoReport> runPasses(UndoRequest request, DeleteSource source, Retries retries) {
    Schema schema = gateway.getLatestSchema();
    var tableIds = new TreeSet<Integer>();
    source.getSummaries().values().forEach(summary -> tableIds.addAll(summary.tableIds()));
    if (tableIds.isEmpty()
        || tableIds.stream()
            .map(schema::findTable)
            .anyMatch(
                table ->
                    table != null
                        && table.getTable().namespace().databaseId() != request.databaseId())) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "this database has no delete \"%s\"".formatted(DeleteIds.formatId(request.deleteId())));
    }
    var passes = new ArrayList<>(TableLevels.computeLevels(schema, tableIds));
    passes.add(new TreeSet<>());
    var runner =
        new BatchRunner(
            gateway, database, request, errorFactory.apply(request.timeZone()), retries);
    MemoryReservation memory =
        gateway.loop().getMemoryBudget().createReservation(MemoryClass.WRITE_BUFFERS);
    var undecided = new UndecidedChanges(schema);
    LongConsumer memoryCheck =
        passBytes ->
            reserveMemory(memory, passBytes + runner.getHeapBytes() + undecided.getHeapBytes());
    return Promise.start(() -> undecided.readChanges(source, () -> memoryCheck.accept(0)))
        .then(
            _ ->
                Parallel.forEach(
                    passes,
                    /* windowSize= */ 1,
                    level ->
                        new UndoPass(gateway, source, runner, undecided, memoryCheck, level)
                            .undoChanges()))
        .andFinally(memory::close)
        .map(_ -> runner.getReport());
  }

  /** The batches need the rest of the class's share. */
  private static void reserveMemory(MemoryReservation memory, long byteCount) {
    long limitBytes = memory.getLimitBytes() * 3 / 4;
    if (byteCount > limitBytes) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the undo needs more than %d bytes to order the rows".formatted(limitBytes))
          .withField(SqlException.Field.HINT, "Repeat it through a node with more memory.");
    }
    MemoryRefusals.resizeOrRefuse(memory, byteCount);
  }

  private static SqlException createExpiredError(UndoRequest request) {
    return new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the rows of delete \"%s\" are not retained"
                .formatted(DeleteIds.formatId(request.deleteId())))
        .withField(
            SqlException.Field.DETAIL,
            "It is older than the undo retention, or a disk has been full since, and no backup covers it.");
  }
}
