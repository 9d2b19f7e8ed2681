package io.kindb.backup.archive;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnknownFormatException;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The backup at one URL. Thread-safe. The methods block, and throw {@link BackupException}.
 *
 * <pre>
 * index/TIMESTAMP-CLUSTER   the latest one counts
 * base/ID/manifest
 * base/ID/RANDOM            a BaseChunk
 * log/START-END/manifest
 * log/START-END/RANDOM      a LogChunk
 * </pre>
 *
 * <p>Invariant: no object is ever replaced by one with other entries. So a deposed coordinator, or
 * a repeated task, can only add objects to which no index leads.
 */
public final class Archive {
  /** A {@link BaseChunk} in its stored form. */
  public record SealedChunk(DataObject object, byte[] bytes) {}

  private static final String INDEX_DIRECTORY = "index";
  private static final String BASE_DIRECTORY = "base";
  private static final String LOG_DIRECTORY = "log";
  private static final String MANIFEST_SUFFIX = "/manifest";
  private static final String NUMBER_REGEX = "([0-7][0-9a-f]{15})";
  private static final Pattern NUMBER = Pattern.compile(NUMBER_REGEX);
  private static final Pattern NUMBER_PAIR = Pattern.compile(NUMBER_REGEX + "-" + NUMBER_REGEX);

  /** The coordinator may replace an index between its listing and its read. */
  private static final int MAX_INDEX_READ_COUNT = 5;

  private static final Codec<ArchiveIndex> INDEX_CODEC = RecordCodec.create(ArchiveIndex.class);
  private static final Codec<BaseManifest> BASE_MANIFEST_CODEC =
      RecordCodec.create(BaseManifest.class);
  private static final Codec<BaseChunk> BASE_CHUNK_CODEC = RecordCodec.create(BaseChunk.class);
  private static final Codec<LogManifest> LOG_MANIFEST_CODEC =
      RecordCodec.create(LogManifest.class);
  private static final Codec<LogChunk> LOG_CHUNK_CODEC = RecordCodec.create(LogChunk.class);

  private final ObjectStore.Factory stores;
  private final String url;
  private final ClusterVersion version;

  /** Does not block. */
  public Archive(ObjectStore.Factory stores, String url, ClusterVersion version) {
    this.stores = stores;
    this.url = url;
    this.version = version;
  }

  public ArchiveIndex readIndex() {
    return findIndex().orElseThrow(() -> new BackupException("there is no backup at %s", url));
  }

  public Optional<ArchiveIndex> findIndex() {
    for (int readCount = 1; ; readCount++) {
      List<Matcher> names = listMatches(INDEX_DIRECTORY, NUMBER_PAIR);
      if (names.isEmpty()) {
        return Optional.empty();
      }
      String name = INDEX_DIRECTORY + "/" + names.getLast().group();
      byte[] object = getStore().findObject(name);
      if (object != null || readCount == MAX_INDEX_READ_COUNT) {
        return Optional.of(decodeObject(name, object, INDEX_CODEC));
      }
    }
  }

  /** Throws unless this node sees a backup of {@code clusterId}, and of no other cluster. */
  public Unit checkOwner(long clusterId) {
    List<Matcher> names = listMatches(INDEX_DIRECTORY, NUMBER_PAIR);
    if (names.isEmpty()) {
      throw new BackupException(
          "the index of the backup at %s is missing; every node must see the same destination",
          url);
    }
    if (names.stream().anyMatch(name -> parseNumber(name, 2) != clusterId)) {
      throw new BackupException("%s holds the backup of another cluster", url);
    }
    return Unit.VALUE;
  }

  /** Also deletes the earlier indexes. */
  public Unit writeIndex(ArchiveIndex index) {
    writeObject(
        INDEX_DIRECTORY + "/" + formatPair(index.timestamp(), index.clusterId()),
        INDEX_CODEC,
        index);
    deleteMatches(
        INDEX_DIRECTORY,
        NUMBER_PAIR,
        name ->
            parseNumber(name, 1) < index.timestamp() && parseNumber(name, 2) == index.clusterId(),
        Integer.MAX_VALUE);
    return Unit.VALUE;
  }

  public Unit writeBaseManifest(long baseId, BaseManifest manifest) {
    writeObject(formatBaseDirectory(baseId) + MANIFEST_SUFFIX, BASE_MANIFEST_CODEC, manifest);
    return Unit.VALUE;
  }

  public BaseManifest readBaseManifest(long baseId) {
    return readObject(formatBaseDirectory(baseId) + MANIFEST_SUFFIX, BASE_MANIFEST_CODEC);
  }

  /**
   * Only computes, so that a caller can time that apart from the write. {@code objectId} is random.
   */
  public SealedChunk sealBaseChunk(long baseId, long objectId, int partitionId, BaseChunk chunk) {
    String name = "%s/%016x".formatted(formatBaseDirectory(baseId), objectId);
    byte[] content = version.encode(BASE_CHUNK_CODEC, chunk);
    return new SealedChunk(
        new DataObject(name, partitionId, partitionId, content.length),
        ObjectFormat.sealContent(name, content));
  }

  public DataObject writeBaseChunk(SealedChunk chunk) {
    getStore().putObject(chunk.object.name(), chunk.bytes);
    return chunk.object;
  }

  public BaseChunk readBaseChunk(DataObject object) {
    return readObject(object.name(), BASE_CHUNK_CODEC);
  }

  public Unit writeLogManifest(LogInterval interval, LogManifest manifest) {
    writeObject(formatLogDirectory(interval) + MANIFEST_SUFFIX, LOG_MANIFEST_CODEC, manifest);
    return Unit.VALUE;
  }

  public LogManifest readLogManifest(LogInterval interval) {
    return readObject(formatLogDirectory(interval) + MANIFEST_SUFFIX, LOG_MANIFEST_CODEC);
  }

  /** {@code objectId} is random. */
  public DataObject writeLogChunk(LogInterval interval, long objectId, LogChunk chunk) {
    String name = "%s/%016x".formatted(formatLogDirectory(interval), objectId);
    IntSummaryStatistics partitionIds =
        chunk.sections().stream().mapToInt(LogChunk.Section::partitionId).summaryStatistics();
    return new DataObject(
        name,
        partitionIds.getMin(),
        partitionIds.getMax(),
        writeObject(name, LOG_CHUNK_CODEC, chunk));
  }

  public LogChunk readLogChunk(DataObject object) {
    return readObject(object.name(), LOG_CHUNK_CODEC);
  }

  /**
   * Returns the intervals that lead from {@code base} to {@code timestamp}, in order. An abandoned
   * interval can share its start with another but not its end, so they are found from the last one.
   */
  public List<LogInterval> listIntervals(ArchiveIndex.Base base, long timestamp) {
    var startsByEnd = new HashMap<Long, Long>();
    listMatches(LOG_DIRECTORY, NUMBER_PAIR)
        .forEach(name -> startsByEnd.put(parseNumber(name, 2), parseNumber(name, 1)));
    var intervals = new ArrayList<LogInterval>();
    for (long end = base.range().latestTimestamp(); end > base.logStartTimestamp(); ) {
      Long start = startsByEnd.remove(end);
      if (start == null) {
        throw new BackupException(
            "the backup at %s lacks the log before %s", url, Timestamps.toInstant(end));
      }
      if (start < timestamp) {
        intervals.add(new LogInterval(start, end));
      }
      end = start;
    }
    return intervals.reversed();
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
                BASE_DIRECTORY,
                NUMBER,
                name ->
                    parseNumber(name, 1) < baseIds.getLast()
                        && !baseIds.contains(parseNumber(name, 1)),
                maxCount)
            + deleteMatches(
                LOG_DIRECTORY, NUMBER_PAIR, name -> parseNumber(name, 2) <= logStart, maxCount)
        > 0;
  }

  private ObjectStore getStore() {
    return stores.openStore(url);
  }

  private List<Matcher> listMatches(String directory, Pattern pattern) {
    return getStore().listNames(directory).stream()
        .map(pattern::matcher)
        .filter(Matcher::matches)
        .toList();
  }

  private int deleteMatches(
      String directory, Pattern pattern, Predicate<Matcher> condition, int maxCount) {
    List<Matcher> names =
        listMatches(directory, pattern).stream().filter(condition).limit(maxCount).toList();
    names.forEach(name -> getStore().deleteTree(directory + "/" + name.group()));
    return names.size();
  }

  /** Returns the size before compression. */
  private <T> int writeObject(String name, Codec<T> codec, T value) {
    byte[] content = version.encode(codec, value);
    getStore().putObject(name, ObjectFormat.sealContent(name, content));
    return content.length;
  }

  private <T> T readObject(String name, Codec<T> codec) {
    return decodeObject(name, getStore().findObject(name), codec);
  }

  private <T> T decodeObject(String name, byte @Nullable [] object, Codec<T> codec) {
    byte[] content = object == null ? null : ObjectFormat.openContent(name, object);
    if (content == null) {
      throw new BackupException(
          "object %s of the backup at %s is %s", name, url, object == null ? "missing" : "corrupt");
    }
    try {
      return version.decode(codec, content, "the backup at " + url);
    } catch (UnknownFormatException exception) {
      throw new BackupException("%s", exception.getMessage());
    }
  }

  private static String formatBaseDirectory(long baseId) {
    return "%s/%016x".formatted(BASE_DIRECTORY, baseId);
  }

  private static String formatLogDirectory(LogInterval interval) {
    return LOG_DIRECTORY + "/" + formatPair(interval.startTimestamp(), interval.endTimestamp());
  }

  private static String formatPair(long first, long second) {
    return "%016x-%016x".formatted(first, second);
  }

  private static long parseNumber(Matcher name, int group) {
    return Long.parseLong(name.group(group), 16);
  }
}
