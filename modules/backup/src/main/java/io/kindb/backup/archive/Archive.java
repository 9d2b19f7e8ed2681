package io.kindb.backup.archive;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Codec;
import io.kindb.runtime.UnknownFormatException;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the backup at one URL, which {@link ArchiveWriter} changes. Thread-safe. The methods block,
 * and throw {@link BackupException}.
 *
 * <pre>
 * index/TIMESTAMP-CLUSTER   the latest one counts
 * base/ID/manifest
 * base/ID/RANDOM            a BaseChunk
 * log/START-END/manifest
 * log/START-END/RANDOM      a LogChunk
 * </pre>
 */
public final class Archive {
  static final String INDEX_DIRECTORY = "index";
  static final String BASE_DIRECTORY = "base";
  static final String LOG_DIRECTORY = "log";
  static final String MANIFEST_SUFFIX = "/manifest";
  private static final String NUMBER_REGEX = "([0-7][0-9a-f]{15})";
  static final Pattern NUMBER = Pattern.compile(NUMBER_REGEX);
  static final Pattern NUMBER_PAIR = Pattern.compile(NUMBER_REGEX + "-" + NUMBER_REGEX);

  /** The coordinator may replace an index between its listing and its read. */
  private static final int MAX_INDEX_READ_COUNT = 5;

  static final Codec<ArchiveIndex> INDEX_CODEC = RecordCodec.create(ArchiveIndex.class);
  static final Codec<BaseManifest> BASE_MANIFEST_CODEC = RecordCodec.create(BaseManifest.class);
  static final Codec<BaseChunk> BASE_CHUNK_CODEC = RecordCodec.create(BaseChunk.class);
  static final Codec<LogManifest> LOG_MANIFEST_CODEC = RecordCodec.create(LogManifest.class);
  static final Codec<LogChunk> LOG_CHUNK_CODEC = RecordCodec.create(LogChunk.class);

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

  /**
   * Returns the timestamp of the latest index. Throws unless this node sees a backup of {@code
   * clusterId}, and of no other cluster.
   */
  public long checkOwner(long clusterId) {
    List<Matcher> names = listMatches(INDEX_DIRECTORY, NUMBER_PAIR);
    if (names.isEmpty()) {
      throw new BackupException(
          "the index of the backup at %s is missing; every node must see the same destination",
          url);
    }
    if (names.stream().anyMatch(name -> parseNumber(name, 2) != clusterId)) {
      throw new BackupException("%s holds the backup of another cluster", url);
    }
    return parseNumber(names.getLast(), 1);
  }

  public BaseManifest readBaseManifest(long baseId) {
    return readObject(formatBaseDirectory(baseId) + MANIFEST_SUFFIX, BASE_MANIFEST_CODEC);
  }

  /** Returns whether the base has an intact manifest, and each object that it names. */
  public boolean isBaseComplete(long baseId) {
    String directory = formatBaseDirectory(baseId);
    String name = directory + MANIFEST_SUFFIX;
    byte[] object = getStore().findObject(name);
    return object != null
        && ObjectFormat.openContent(name, object) != null
        && hasObjects(directory, decodeObject(name, object, BASE_MANIFEST_CODEC).objects());
  }

  public BaseChunk readBaseChunk(DataObject object) {
    return readObject(object.name(), BASE_CHUNK_CODEC);
  }

  public LogManifest readLogManifest(LogInterval interval) {
    return readObject(formatLogDirectory(interval) + MANIFEST_SUFFIX, LOG_MANIFEST_CODEC);
  }

  public LogChunk readLogChunk(DataObject object) {
    return readObject(object.name(), LOG_CHUNK_CODEC);
  }

  /** Returns the intervals that lead from {@code base} to {@code timestamp}, in order. */
  public List<LogInterval> listIntervals(ArchiveIndex.Base base, long timestamp) {
    return listIntervals(base.logStartTimestamp(), base.range().latestTimestamp()).stream()
        .filter(interval -> interval.startTimestamp() < timestamp)
        .toList();
  }

  /**
   * Returns the intervals that end after {@code startTimestamp}, up to the one that ends at {@code
   * endTimestamp}. An abandoned interval can share its start with another but not its end, so they
   * are found from the last one.
   */
  List<LogInterval> listIntervals(long startTimestamp, long endTimestamp) {
    var startsByEnd = new HashMap<Long, Long>();
    listMatches(LOG_DIRECTORY, NUMBER_PAIR)
        .forEach(name -> startsByEnd.put(parseNumber(name, 2), parseNumber(name, 1)));
    var intervals = new ArrayList<LogInterval>();
    for (long end = endTimestamp; end > startTimestamp; ) {
      Long start = startsByEnd.remove(end);
      if (start == null) {
        throw new BackupException.Damage(
            "the backup at %s lacks the log before %s", url, Timestamps.toInstant(end));
      }
      intervals.add(new LogInterval(start, end));
      end = start;
    }
    return intervals.reversed();
  }

  /** Returns whether {@code directory} lists a manifest and {@code objects}. */
  boolean hasObjects(String directory, List<DataObject> objects) {
    Set<String> names =
        getStore().listNames(directory).stream()
            .map(name -> directory + "/" + name)
            .collect(Collectors.toSet());
    return names.contains(directory + MANIFEST_SUFFIX)
        && objects.stream().map(DataObject::name).allMatch(names::contains);
  }

  ObjectStore getStore() {
    return stores.openStore(url);
  }

  List<Matcher> listMatches(String directory, Pattern pattern) {
    return getStore().listNames(directory).stream()
        .map(pattern::matcher)
        .filter(Matcher::matches)
        .toList();
  }

  <T> byte[] encodeContent(Codec<T> codec, T value) {
    return version.encode(codec, value);
  }

  private <T> T readObject(String name, Codec<T> codec) {
    return decodeObject(name, getStore().findObject(name), codec);
  }

  private <T> T decodeObject(String name, byte @Nullable [] object, Codec<T> codec) {
    byte[] content = object == null ? null : ObjectFormat.openContent(name, object);
    if (content == null) {
      throw new BackupException.Damage(
          "object %s of the backup at %s is %s", name, url, object == null ? "missing" : "corrupt");
    }
    try {
      return version.decode(codec, content, "the backup at " + url);
    } catch (UnknownFormatException exception) {
      throw new BackupException("%s", exception.getMessage());
    }
  }

  static String formatBaseDirectory(long baseId) {
    return "%s/%016x".formatted(BASE_DIRECTORY, baseId);
  }

  static String formatLogDirectory(LogInterval interval) {
    return LOG_DIRECTORY + "/" + formatPair(interval.startTimestamp(), interval.endTimestamp());
  }

  static String formatPair(long first, long second) {
    return "%016x-%016x".formatted(first, second);
  }

  static long parseNumber(Matcher name, int group) {
    return Long.parseLong(name.group(group), 16);
  }
}
