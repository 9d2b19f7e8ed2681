package io.kindb.backup.undo;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.Cut;
import io.kindb.backup.archive.LogInterval;
import io.kindb.backup.archive.ObjectStore;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.PageSums;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Disk;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.transaction.undo.DeleteArchive;
import io.kindb.transaction.undo.DeleteIds;
import io.kindb.transaction.undo.DeleteSource;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;

/**
 * Reads deletes from the cluster's last backup, whether or not that is still running.
 *
 * @param urlSource yields nothing if the cluster has never had a backup
 * @param temporaryDirectory a directory of {@code disk} that a starting node empties
 */
public record BackupDeleteArchive(
    Gateway gateway,
    LongSupplier clusterIdSource,
    Supplier<Promise<Optional<String>>> urlSource,
    ObjectStore.Factory stores,
    Disk disk,
    String temporaryDirectory)
    implements DeleteArchive {
  /**
   * A log without a gap: that after {@code base}, which is the oldest of its chain.
   *
   * @param maxTimestamp the greatest id that a requested delete can have in it
   */
  private record Chain(Archive archive, ArchiveIndex.Base base, long maxTimestamp) {}

  @Override
  public Supplier<Promise<List<DeleteSummary>>> scanDeletes(
      long minTimestamp, long maxTimestamp, Runnable cancellationCheck) {
    var sumsById = new HashMap<TransactionId, SortedMap<Integer, PageSums>>();
    DeleteTracker.PageListener listener =
        (partitionId, page) ->
            sumsById
                .computeIfAbsent(page.deleteId(), _ -> new TreeMap<>())
                .computeIfAbsent(partitionId, _ -> new PageSums(page.deleteId()))
                .addPage(page.decodePage(gateway.clusterVersion()));
    Promise<ArrayDeque<LogScan>> scans =
        listChains(minTimestamp, (archive, base) -> findMaxId(archive, base, maxTimestamp))
            .map(
                chains ->
                    chains.stream()
                        .map(
                            chain ->
                                new LogScan(
                                    gateway,
                                    chain.archive,
                                    chain.base,
                                    minTimestamp,
                                    chain.maxTimestamp,
                                    listener,
                                    cancellationCheck))
                        .collect(Collectors.toCollection(ArrayDeque::new)));
    return () ->
        Promise.repeatUntilPresent(
                () ->
                    scans
                        .then(BackupDeleteArchive::readEndedIds)
                        .map(
                            ids -> {
                              List<DeleteSummary> deletes =
                                  ids.stream()
                                      .map(id -> mergeSums(requireNonNull(sumsById.remove(id))))
                                      .filter(
                                          delete -> isInPeriod(delete, minTimestamp, maxTimestamp))
                                      .toList();
                              return Optional.of(deletes)
                                  .filter(_ -> ids.isEmpty() || !deletes.isEmpty());
                            }))
            .recover(BackupDeleteArchive::convertFailure);
  }

  @Override
  public Promise<Optional<DeleteSource>> openDelete(TransactionId id, Runnable cancellationCheck) {
    return listChains(id.timestamp(), (_, _) -> id.timestamp())
        .then(
            chains ->
                chains.isEmpty()
                    ? Promise.of(Optional.<DeleteSource>empty())
                    : copyDelete(chains.getLast(), id, cancellationCheck).map(Optional::of))
        .recover(BackupDeleteArchive::convertFailure);
  }

  private Promise<DeleteSource> copyDelete(
      Chain chain, TransactionId id, Runnable cancellationCheck) {
    String fileName =
        "%s/undo-%016x".formatted(temporaryDirectory, gateway.loop().getRandom().nextLong());
    var delete = new ArchivedDelete(gateway, disk, fileName, id);
    var scan =
        new LogScan(
            gateway,
            chain.archive,
            chain.base,
            id.timestamp(),
            id.timestamp(),
            delete,
            cancellationCheck);
    return Promise.repeatWhile(
            () ->
                scan.readInterval()
                    .map(
                        endedIds -> {
                          if (endedIds.isEmpty() && scan.isTruncated()) {
                            throw new SqlException(
                                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                    "the backup does not have the whole delete \"%s\""
                                        .formatted(DeleteIds.formatId(id)))
                                .withField(
                                    SqlException.Field.HINT,
                                    "A running backup has it a few seconds after its cascade has ended.");
                          }
                          return endedIds.isPresent() && !endedIds.get().contains(id);
                        }))
        .handle(
            _ -> Promise.of(delete),
            failure -> {
              delete.close();
              return Promise.failed(failure);
            });
  }

  private static Promise<List<TransactionId>> readEndedIds(ArrayDeque<LogScan> scans) {
    return Promise.repeatUntilPresent(
        () ->
            scans.isEmpty()
                ? Promise.of(Optional.of(List.of()))
                : scans
                    .getFirst()
                    .readInterval()
                    .map(
                        endedIds -> {
                          if (endedIds.isEmpty()) {
                            scans.remove();
                          }
                          return endedIds.filter(ids -> !ids.isEmpty());
                        }));
  }

  private static DeleteSummary mergeSums(SortedMap<Integer, PageSums> sumsByPartitionId) {
    return DeleteSummary.mergeParts(
        sumsByPartitionId.values().stream()
            .flatMap(sums -> sums.computeSummary().stream())
            .toList());
  }

  private static boolean isInPeriod(DeleteSummary delete, long minTimestamp, long maxTimestamp) {
    long timestamp = delete.getTimeMicros() << HybridClock.LOGICAL_BITS;
    return minTimestamp <= timestamp && timestamp <= maxTimestamp;
  }

  /**
   * Returns the greatest id of a delete after {@code base} whose time is at most that of {@code
   * timestamp}. Ids exceed their times after a clock has been ahead. Blocks on {@code archive}.
   */
  private static long findMaxId(Archive archive, ArchiveIndex.Base base, long timestamp) {
    long micros = timestamp >> HybridClock.LOGICAL_BITS;
    if (base.range().latest().wallClockMicros() <= micros) {
      return Long.MAX_VALUE;
    }
    Cut upper = base.range().earliest();
    if (upper.wallClockMicros() <= micros) {
      upper = base.range().latest();
      List<LogInterval> intervals = archive.listIntervals(base, Long.MAX_VALUE);
      for (int start = 0, end = intervals.size() - 1; start < end; ) {
        int middle = (start + end) >>> 1;
        Cut cut = archive.readLogManifest(intervals.get(middle)).end();
        if (cut.wallClockMicros() <= micros) {
          start = middle + 1;
        } else {
          upper = cut;
          end = middle;
        }
      }
    }
    return upper.hasSynchronizedClocks() ? timestamp : Math.max(timestamp, upper.timestamp());
  }

  /** {@code maxIdFunction} yields {@link Chain#maxTimestamp}, and may block. */
  private Promise<List<Chain>> listChains(
      long minTimestamp, ToLongBiFunction<Archive, ArchiveIndex.Base> maxIdFunction) {
    return urlSource
        .get()
        .then(
            url ->
                url.isEmpty()
                    ? Promise.of(List.of())
                    : gateway
                        .loop()
                        .executeBlocking(() -> readChains(url.get(), minTimestamp, maxIdFunction)));
  }

  /** The last chain may still grow, so it counts for every later timestamp. */
  private List<Chain> readChains(
      String url, long minTimestamp, ToLongBiFunction<Archive, ArchiveIndex.Base> maxIdFunction) {
    var archive = new Archive(stores, url, gateway.clusterVersion());
    List<ArchiveIndex.Base> bases = archive.readIndex().listFirstBases();
    archive.checkOwner(clusterIdSource.getAsLong());
    return bases.stream()
        .filter(
            base -> minTimestamp <= base.range().latestTimestamp() || base.equals(bases.getLast()))
        .map(base -> new Chain(archive, base, maxIdFunction.applyAsLong(archive, base)))
        .filter(chain -> chain.base.logStartTimestamp() < chain.maxTimestamp)
        .toList();
  }

  private static <T> Promise<T> convertFailure(RuntimeException failure) {
    return Promise.failed(
        failure instanceof BackupException || failure instanceof UncheckedIOException
            ? new SqlException(
                SqlState.IO_ERROR, "could not read the backup: " + failure.getMessage())
            : failure);
  }
}
