package io.kindb.backup.archive;

import io.kindb.runtime.Codec;
import io.kindb.runtime.Unit;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes every change of an {@link Archive}. Thread-safe. The methods block, and throw {@link
 * BackupException}.
 *
 * <p>Invariant: {@code ownerCheck} precedes each write and each deletion, and throws unless the
 * destination has the index that the writer expects, whose timestamp it returns. And no object is
 * ever replaced by one with other entries. So a deposed coordinator, or a repeated task, can only
 * add objects to which no index leads.
 */
public record ArchiveWriter(Archive archive, LongSupplier ownerCheck) {
  /** A {@link BaseChunk} in its stored form. */
  public record SealedChunk(DataObject object, byte[] bytes) {}

  /** Returns a writer of chunks, which expects any index of {@code clusterId}. */
  public static ArchiveWriter createForCluster(Archive archive, long clusterId) {
    return new ArchiveWriter(archive, () -> archive.checkOwner(clusterId));
  }

  /** Writes {@code emptyIndex} if the destination has no index, and returns the one that it has. */
  public static ArchiveIndex claimDestination(Archive archive, ArchiveIndex emptyIndex) {
    if (archive.findIndex().isEmpty()) {
      archive.getStore().createDirectory(Archive.INDEX_DIRECTORY);
      putIndex(archive, emptyIndex);
    }
    archive.checkOwner(emptyIndex.clusterId());
    return archive.readIndex();
  }

  public Unit checkOwner() {
    var _ = ownerCheck.getAsLong();
    return Unit.VALUE;
  }

  /**
   * Also deletes the earlier indexes. The destination may lose its mount between any two calls, so
   * the new index counts only if one listing has it together with the checked one.
   */
  public Unit writeIndex(ArchiveIndex index) {
    String checkedName = Archive.formatPair(ownerCheck.getAsLong(), index.clusterId());
    String newName = putIndex(archive, index);
    List<String> names =
        archive.listMatches(Archive.INDEX_DIRECTORY, Archive.NUMBER_PAIR).stream()
            .map(Matcher::group)
            .toList();
    if (!names.containsAll(List.of(checkedName, newName))) {
      if (names.contains(newName)) {
        archive.getStore().deleteTree(Archive.INDEX_DIRECTORY + "/" + newName);
      }
      throw new BackupException("the destination has changed while index %s was written", newName);
    }
    names
        .subList(0, names.indexOf(newName))
        .forEach(name -> deleteTree(Archive.INDEX_DIRECTORY, name));
    return Unit.VALUE;
  }

  /** Returns whether the destination then has the whole base. */
  public boolean writeBaseManifest(long baseId, BaseManifest manifest) {
    return writeManifest(
        Archive.formatBaseDirectory(baseId),
        Archive.BASE_MANIFEST_CODEC,
        manifest,
        manifest.objects());
  }

  /** Returns whether the destination then has the whole interval. */
  public boolean writeLogManifest(LogInterval interval, LogManifest manifest) {
    return writeManifest(
        Archive.formatLogDirectory(interval),
        Archive.LOG_MANIFEST_CODEC,
        manifest,
        manifest.objects());
  }

  /**
   * Only computes, so that a caller can time that apart from the write. {@code objectId} is random.
   */
  public SealedChunk sealBaseChunk(long baseId, long objectId, int partitionId, BaseChunk chunk) {
    String name = "%s/%016x".formatted(Archive.formatBaseDirectory(baseId), objectId);
    byte[] content = archive.encodeContent(Archive.BASE_CHUNK_CODEC, chunk);
    return new SealedChunk(
        new DataObject(name, partitionId, partitionId, content.length),
        ObjectFormat.sealContent(name, content));
  }

  public DataObject writeBaseChunk(SealedChunk chunk) {
    putObject(chunk.object.name(), chunk.bytes);
    return chunk.object;
  }

  /** {@code objectId} is random. */
  public DataObject writeLogChunk(LogInterval interval, long objectId, LogChunk chunk) {
    String name = "%s/%016x".formatted(Archive.formatLogDirectory(interval), objectId);
    IntSummaryStatistics partitionIds =
        chunk.sections().stream().mapToInt(LogChunk.Section::partitionId).summaryStatistics();
    return new DataObject(
        name,
        partitionIds.getMin(),
        partitionIds.getMax(),
        writeObject(name, Archive.LOG_CHUNK_CODEC, chunk));
  }

  /**
   * Deletes up to {@code maxCount} bases, and as many intervals, that neither {@code index} nor a
   * later one leads to. Returns whether it has deleted any.
   */
  public boolean deleteGarbage(ArchiveIndex index, int maxCount) {
    if (index.bases().isEmpty()) {
      return false;
    }
    List<Long> baseIds = index.listBaseIds();
    long logStart = index.bases().getFirst().logStartTimestamp();
    return deleteMatches(
                Archive.BASE_DIRECTORY,
                Archive.NUMBER,
                name ->
                    Archive.parseNumber(name, 1) < baseIds.getLast()
                        && !baseIds.contains(Archive.parseNumber(name, 1)),
                maxCount)
            + deleteMatches(
                Archive.LOG_DIRECTORY,
                Archive.NUMBER_PAIR,
                name -> Archive.parseNumber(name, 2) <= logStart,
                maxCount)
        > 0;
  }

  /** Creates no directory, which could be below a mount point. Returns the name's last part. */
  private static String putIndex(Archive archive, ArchiveIndex index) {
    String pair = Archive.formatPair(index.timestamp(), index.clusterId());
    String name = Archive.INDEX_DIRECTORY + "/" + pair;
    archive
        .getStore()
        .putObject(
            name,
            ObjectFormat.sealContent(name, archive.encodeContent(Archive.INDEX_CODEC, index)));
    return pair;
  }

  /** The last check shows that the listing is one of the real destination. */
  private <T> boolean writeManifest(
      String directory, Codec<T> codec, T manifest, List<DataObject> objects) {
    writeObject(directory + Archive.MANIFEST_SUFFIX, codec, manifest);
    boolean isComplete = archive.hasObjects(directory, objects);
    checkOwner();
    return isComplete;
  }

  /** Returns the size before compression. */
  private <T> int writeObject(String name, Codec<T> codec, T value) {
    byte[] content = archive.encodeContent(codec, value);
    putObject(name, ObjectFormat.sealContent(name, content));
    return content.length;
  }

  private void putObject(String name, byte[] bytes) {
    checkOwner();
    archive.getStore().createDirectory(name.substring(0, name.lastIndexOf('/')));
    archive.getStore().putObject(name, bytes);
  }

  private void deleteTree(String directory, String name) {
    checkOwner();
    archive.getStore().deleteTree(directory + "/" + name);
  }

  private int deleteMatches(
      String directory, Pattern pattern, Predicate<Matcher> condition, int maxCount) {
    List<Matcher> names =
        archive.listMatches(directory, pattern).stream().filter(condition).limit(maxCount).toList();
    names.forEach(name -> deleteTree(directory, name.group()));
    return names.size();
  }
}
