package io.kindb.backup.undo;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.ObjectStore;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.DeleteSummary;
import io.kindb.partition.protocol.PageSums;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Disk;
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
  /** A log without a gap: that after {@code base}, which is the oldest of its chain. */
  private record Chain(Archive archive, ArchiveIndex.Base base) {}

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
        listChains(minTimestamp, maxTimestamp)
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
                                    maxTimestamp,
                                    listener,
                                    cancellationCheck))
                        .collect(Collectors.toCollection(ArrayDeque::new)));
    return () ->
        scans
            .then(BackupDeleteArchive::readEndedIds)
            .map(
                ids ->
                    ids.stream().map(id -> mergeSums(requireNonNull(sumsById.remove(id)))).toList())
            .recover(BackupDeleteArchive::convertFailure);
  }

  @Override
  public Promise<Optional<DeleteSource>> openDelete(TransactionId id, Runnable cancellationCheck) {
    return listChains(id.timestamp(), id.timestamp())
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

  /** The last chain may still grow, so it counts for every later timestamp. */
  private Promise<List<Chain>> listChains(long minTimestamp, long maxTimestamp) {
    return urlSource
        .get()
        .then(
            url -> {
              if (url.isEmpty()) {
                return Promise.of(List.of());
              }
              var archive = new Archive(stores, url.get(), gateway.clusterVersion());
              return gateway
                  .loop()
                  .executeBlocking(
                      () -> {
                        ArchiveIndex index = archive.readIndex();
                        archive.checkOwner(clusterIdSource.getAsLong());
                        return index;
                      })
                  .map(
                      index -> {
                        List<ArchiveIndex.Base> bases = index.listFirstBases();
                        return bases.stream()
                            .filter(base -> base.logStartTimestamp() < maxTimestamp)
                            .filter(
                                base ->
                                    minTimestamp <= base.range().latestTimestamp()
                                        || base.equals(bases.getLast()))
                            .map(base -> new Chain(archive, base))
                            .toList();
                      });
            });
  }

  private static <T> Promise<T> convertFailure(RuntimeException failure) {
    return Promise.failed(
        failure instanceof BackupException || failure instanceof UncheckedIOException
            ? new SqlException(
                SqlState.IO_ERROR, "could not read the backup: " + failure.getMessage())
            : failure);
  }
}
