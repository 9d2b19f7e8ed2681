package io.kindb.replication.raft;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.replication.Configuration;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The in-memory index of one group's log.
 *
 * <p>It knows the term and the WAL position of every entry in {@code (compactedIndex, lastIndex]},
 * and caches the payloads of a suffix that includes every uncommitted entry. Invariant: {@code
 * compactedIndex <= commitIndex <= lastIndex}.
 */
public final class RaftLog {
  /** The WAL position of an entry that was restored from a checkpoint. Below every real one. */
  public static final long NO_POSITION = -1;

  private static final int MIN_CAPACITY = 4;
  private static final int MAX_COMPACTED_TERM_COUNT = 64;
  private static final int MAX_UNEVICTED_BYTES = 64 << 10;

  // Entries of one term form a run. The first runs may end before compactedIndex.
  private final LongArrayList runStartIndexes = new LongArrayList(1);
  private final LongArrayList runTerms = new LongArrayList(1);

  private final ArrayList<Configuration> uncommittedConfigurations = new ArrayList<>();

  // Plain arrays, because with thousands of groups each further indirection is a cache miss.
  private long[] walPositions = new long[MIN_CAPACITY];
  private LogEntry[] cachedEntries = new LogEntry[MIN_CAPACITY];
  private int cachedCount;

  /** While positive, no payload is evicted. Each new entry lowers it by its size. */
  private int evictionDelayBytes;

  private Configuration committedConfiguration;
  private Configuration latestConfiguration;
  private long compactedIndex;
  private long commitIndex;
  private long replicatedIndex;
  private long lastIndex;
  private long lastTerm;

  /** Creates an empty log that follows the committed entry {@code base}. */
  public RaftLog(EntryId base, Configuration configuration) {
    this(base, configuration, List.of());
  }

  /** {@code termStarts} is the result of {@link #listTermStarts} for the index of {@code base}. */
  public RaftLog(EntryId base, Configuration configuration, List<EntryId> termStarts) {
    compactedIndex = base.index();
    commitIndex = base.index();
    lastIndex = base.index();
    lastTerm = base.term();
    for (EntryId start : termStarts.isEmpty() ? List.of(base) : termStarts) {
      runStartIndexes.add(start.index());
      runTerms.add(start.term());
    }
    committedConfiguration = configuration;
    latestConfiguration = configuration;
  }

  public long getCompactedIndex() {
    return compactedIndex;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  /** Returns an index up to which every member was seen to have the log. */
  public long getReplicatedIndex() {
    return replicatedIndex;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  public long getFirstCachedIndex() {
    return lastIndex + 1 - cachedCount;
  }

  public Configuration getCommittedConfiguration() {
    return committedConfiguration;
  }

  /** Returns the configuration in force: a configuration applies as soon as it is appended. */
  public Configuration getLatestConfiguration() {
    return latestConfiguration;
  }

  /** Returns the configuration before the latest one, or the latest one if that is committed. */
  Configuration getPreviousConfiguration() {
    int count = uncommittedConfigurations.size();
    return count > 1 ? uncommittedConfigurations.get(count - 2) : committedConfiguration;
  }

  /** Returns the members of the committed and of the latest configuration. */
  public SortedSet<Integer> listMembers() {
    var nodeIds = new TreeSet<>(committedConfiguration.voters());
    nodeIds.addAll(committedConfiguration.learners());
    nodeIds.addAll(latestConfiguration.voters());
    nodeIds.addAll(latestConfiguration.learners());
    return nodeIds;
  }

  public long getTerm(long index) {
    if (index == lastIndex) {
      return lastTerm;
    }
    if (index < compactedIndex || index > lastIndex) {
      throw new AssertionError(
          "index=%d is outside [%d, %d]".formatted(index, compactedIndex, lastIndex));
    }
    return runTerms.getLong(findRun(index));
  }

  /** Returns the first known entry of each recent term up to {@code index}, compacted or not. */
  List<EntryId> listTermStarts(long index) {
    int runCount = findRun(index) + 1;
    return IntStream.range(Math.max(0, runCount - MAX_COMPACTED_TERM_COUNT), runCount)
        .mapToObj(run -> new EntryId(runTerms.getLong(run), runStartIndexes.getLong(run)))
        .toList();
  }

  private int findRun(long index) {
    int run = runTerms.size() - 1;
    while (runStartIndexes.getLong(run) > index) {
      run--;
    }
    return run;
  }

  public EntryId getEntryId(long index) {
    return new EntryId(getTerm(index), index);
  }

  public EntryId getLastEntryId() {
    return new EntryId(lastTerm, lastIndex);
  }

  /** Returns whether this log agrees with the current leader's, which has this entry, up to it. */
  public boolean matchesEntry(long term, long index) {
    return index <= commitIndex || (index <= lastIndex && getTerm(index) == term);
  }

  /** Returns whether a log with this entry cannot hold the committed entries of this one. */
  boolean contradictsCommittedEntry(long term, long index) {
    return index < runStartIndexes.getLong(0)
        ? term > runTerms.getLong(0)
        : index <= commitIndex && term != runTerms.getLong(findRun(index));
  }

  /**
   * Returns the greatest index up to {@code maxIndex} whose term is at most {@code maxTerm}, or a
   * number below the compacted index if the log has none.
   */
  long findLastIndex(long maxIndex, long maxTerm) {
    long index = Math.min(maxIndex, lastIndex);
    for (int run = runTerms.size() - 1; run >= 0 && runTerms.getLong(run) > maxTerm; run--) {
      index = Math.min(index, runStartIndexes.getLong(run) - 1);
    }
    return index;
  }

  public long getWalPosition(long index) {
    return walPositions[(int) (index - compactedIndex - 1)];
  }

  public LogEntry getCachedEntry(long index) {
    return cachedEntries[(int) (index - getFirstCachedIndex())];
  }

  /** Returns the cached entries from {@code firstIndex} until they reach {@code maxBytes}. */
  public List<LogEntry> getCachedEntries(long firstIndex, long maxBytes) {
    if (firstIndex == lastIndex) {
      return List.of(getCachedEntry(lastIndex));
    }
    var entries = new ArrayList<LogEntry>();
    long sizeBytes = 0;
    for (long index = firstIndex; index <= lastIndex && sizeBytes < maxBytes; index++) {
      LogEntry entry = getCachedEntry(index);
      entries.add(entry);
      sizeBytes += entry.payload().length;
    }
    return entries;
  }

  /** Stores {@code entry} at {@code index}, and discards every entry that was at or after it. */
  public void putEntry(long index, LogEntry entry, long walPosition) {
    if (index != lastIndex + 1) {
      truncateFrom(index);
    }
    lastIndex = index;
    if (entry.term() != lastTerm) {
      lastTerm = entry.term();
      runStartIndexes.add(index);
      runTerms.add(lastTerm);
    }
    int offset = (int) (index - compactedIndex - 1);
    walPositions = LongArrays.grow(walPositions, offset + 1);
    walPositions[offset] = walPosition;
    cachedEntries = ObjectArrays.grow(cachedEntries, cachedCount + 1);
    cachedEntries[cachedCount++] = entry;
    evictionDelayBytes = Math.max(0, evictionDelayBytes - entry.payload().length);
    if (entry.kind() == LogEntry.Kind.CONFIGURATION) {
      latestConfiguration = Configuration.CODEC.decode(entry.payload());
      uncommittedConfigurations.add(latestConfiguration);
    }
  }

  private void truncateFrom(long index) {
    checkInvariant(
        commitIndex < index && index <= lastIndex,
        "index=%d is outside (commitIndex=%d, lastIndex=%d]",
        index,
        commitIndex,
        lastIndex);
    shrinkCache((int) (index - getFirstCachedIndex()));
    while (runStartIndexes.topLong() >= index) {
      runStartIndexes.popLong();
      runTerms.popLong();
    }
    lastTerm = runTerms.topLong();
    uncommittedConfigurations.removeIf(configuration -> configuration.index() >= index);
    latestConfiguration =
        uncommittedConfigurations.isEmpty()
            ? committedConfiguration
            : uncommittedConfigurations.getLast();
  }

  /** Raises the commit index to at least {@code index}, which must be in the log. */
  public void advanceCommitIndex(long index) {
    if (index > lastIndex) {
      throw new AssertionError("commitIndex=%d exceeds lastIndex=%d".formatted(index, lastIndex));
    }
    commitIndex = Math.max(commitIndex, index);
    while (hasUncommittedConfiguration()
        && uncommittedConfigurations.getFirst().index() <= commitIndex) {
      committedConfiguration = uncommittedConfigurations.removeFirst();
    }
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean hasUncommittedConfiguration() {
    return latestConfiguration != committedConfiguration;
  }

  void advanceReplicatedIndex(long index) {
    replicatedIndex = Math.max(replicatedIndex, Math.min(index, commitIndex));
  }

  /** Keeps the payloads of a bounded number of new entries, until {@link #resumeEviction}. */
  public void suspendEviction() {
    evictionDelayBytes = MAX_UNEVICTED_BYTES;
  }

  public void resumeEviction() {
    evictionDelayBytes = 0;
  }

  /** Drops the payloads of the committed entries whose WAL position is below {@code position}. */
  public void evictPayloads(long position) {
    if (evictionDelayBytes > 0) {
      return;
    }
    long firstCachedIndex = getFirstCachedIndex();
    long endIndex = commitIndex + 1;
    while (endIndex > firstCachedIndex && getWalPosition(endIndex - 1) >= position) {
      endIndex--;
    }
    dropCachedEntriesBefore(endIndex);
  }

  /**
   * Forgets the committed entries up to {@code index}. A member that needs them gets a snapshot.
   */
  public void compactThrough(long index) {
    long newCompactedIndex = Math.min(index, commitIndex);
    if (newCompactedIndex <= compactedIndex) {
      return;
    }
    dropCachedEntriesBefore(newCompactedIndex + 1);
    int firstOffset = (int) (newCompactedIndex - compactedIndex);
    int endOffset = (int) (lastIndex - compactedIndex);
    walPositions = Arrays.copyOfRange(walPositions, firstOffset, endOffset + MIN_CAPACITY);
    cachedEntries = Arrays.copyOf(cachedEntries, cachedCount + MIN_CAPACITY);
    compactedIndex = newCompactedIndex;
    int excessRunCount = Math.max(0, findRun(compactedIndex) + 1 - MAX_COMPACTED_TERM_COUNT);
    runStartIndexes.removeElements(0, excessRunCount);
    runTerms.removeElements(0, excessRunCount);
  }

  /** Forgets the committed entries whose WAL position is below {@code position}. */
  public void compactBelowPosition(long position) {
    long index = compactedIndex;
    while (index < commitIndex && getWalPosition(index + 1) < position) {
      index++;
    }
    compactThrough(index);
  }

  private void dropCachedEntriesBefore(long index) {
    int entryCount = (int) (index - getFirstCachedIndex());
    if (entryCount > 0) {
      System.arraycopy(cachedEntries, entryCount, cachedEntries, 0, cachedCount - entryCount);
      shrinkCache(cachedCount - entryCount);
    }
  }

  private void shrinkCache(int newCount) {
    Arrays.fill(cachedEntries, newCount, cachedCount, null);
    cachedCount = newCount;
  }
}
