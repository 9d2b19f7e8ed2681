package io.kindb.cli.backup;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.DataObject;
import io.kindb.backup.archive.LogInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads and decodes the objects of a backup, each once. A damaged one does not end the search. */
public final class ArchiveVerifier {
  private final Archive archive;
  private final Map<LogInterval, List<String>> problemsByInterval = new ConcurrentHashMap<>();
  private final AtomicLong objectCount = new AtomicLong();

  public ArchiveVerifier(Archive archive) {
    this.archive = archive;
  }

  /**
   * Returns a message for each damaged object of {@code base} and its log, or none if it has
   * expired meanwhile.
   */
  public List<String> listProblems(ArchiveIndex.Base base) {
    var problems =
        new ArrayList<>(
            verifyObjects(
                () -> archive.readBaseManifest(base.id()).objects(), archive::readBaseChunk));
    problems.addAll(collectProblems(() -> verifyLog(base)));
    return problems.isEmpty() || archive.readIndex().listBaseIds().contains(base.id())
        ? problems
        : List.of();
  }

  public long getObjectCount() {
    return objectCount.get();
  }

  private List<String> verifyLog(ArchiveIndex.Base base) {
    List<LogInterval> intervals = archive.listIntervals(base, base.range().latestTimestamp());
    intervals.parallelStream()
        .filter(interval -> !problemsByInterval.containsKey(interval))
        .forEach(
            interval ->
                problemsByInterval.put(
                    interval,
                    verifyObjects(
                        () -> archive.readLogManifest(interval).objects(), archive::readLogChunk)));
    return intervals.stream()
        .flatMap(interval -> problemsByInterval.getOrDefault(interval, List.of()).stream())
        .toList();
  }

  private List<String> verifyObjects(
      Supplier<List<DataObject>> manifestReader, Consumer<DataObject> objectReader) {
    return collectProblems(
        () -> {
          List<DataObject> objects = manifestReader.get();
          objectCount.addAndGet(1L + objects.size());
          return objects.parallelStream()
              .flatMap(object -> verifyObject(object, objectReader).stream())
              .toList();
        });
  }

  private static List<String> verifyObject(DataObject object, Consumer<DataObject> reader) {
    return collectProblems(
        () -> {
          reader.accept(object);
          return List.of();
        });
  }

  /** Any other failure, such as an unreachable destination, would recur for every object. */
  private static List<String> collectProblems(Supplier<List<String>> check) {
    try {
      return check.get();
    } catch (BackupException.Damage damage) {
      return List.of(String.valueOf(damage.getMessage()));
    }
  }
}
