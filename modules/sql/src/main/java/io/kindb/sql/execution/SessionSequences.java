package io.kindb.sql.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Database;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The values that {@code currval} and {@code lastval} return in one session. They outlast a restart
 * of their sequence.
 */
public final class SessionSequences {
  private record Verification(long catalogVersion, Promise<Unit> completion) {}

  private final Map<Integer, Long> valuesBySequenceId = new HashMap<>();
  private final Map<Integer, Verification> verificationsBySequenceId = new HashMap<>();

  /** The sequence of the latest {@code nextval}, or 0. */
  private int lastSequenceId;

  /** The values at the checkpoint of the sequences that have changed since. */
  private final Map<Integer, Optional<Long>> savedValuesBySequenceId = new HashMap<>();

  private int savedLastSequenceId;

  public void createCheckpoint() {
    savedValuesBySequenceId.clear();
    savedLastSequenceId = lastSequenceId;
  }

  public void restoreCheckpoint() {
    savedValuesBySequenceId.forEach(
        (id, saved) -> valuesBySequenceId.compute(id, (_, _) -> saved.orElse(null)));
    lastSequenceId = savedLastSequenceId;
  }

  public void clear() {
    verificationsBySequenceId.clear();
    valuesBySequenceId.clear();
    lastSequenceId = 0;
  }

  /**
   * Completes when the session may take values from its node's cache. As with PostgreSQL's cache of
   * each session, it gets none that precede a {@code setval} before its first call, or before DDL.
   */
  Promise<Unit> verifyCachedValues(Database database, Sequence sequence, long catalogVersion) {
    if (sequence.cacheSize() == 1) {
      return Promise.done();
    }
    Verification latest = verificationsBySequenceId.get(sequence.id());
    if (latest != null && latest.catalogVersion == catalogVersion) {
      return latest.completion;
    }
    var started = new Verification(catalogVersion, database.verifyCachedValues(sequence));
    verificationsBySequenceId.put(sequence.id(), started);
    return started.completion.recover(
        failure -> {
          verificationsBySequenceId.remove(sequence.id(), started);
          return Promise.failed(failure);
        });
  }

  long recordNextValue(Sequence sequence, long value) {
    lastSequenceId = sequence.originalId();
    return recordCurrentValue(sequence, value);
  }

  long recordCurrentValue(Sequence sequence, long value) {
    Long previous = valuesBySequenceId.put(sequence.originalId(), value);
    savedValuesBySequenceId.putIfAbsent(sequence.originalId(), Optional.ofNullable(previous));
    return value;
  }

  long getCurrentValue(Sequence sequence) {
    Long value = valuesBySequenceId.get(sequence.originalId());
    if (value == null) {
      throw createUndefinedError("currval of sequence \"" + sequence.name() + "\"");
    }
    return value;
  }

  long getLastValue(Catalog catalog) {
    return catalog.sequences().stream()
        .filter(sequence -> sequence.originalId() == lastSequenceId)
        .findFirst()
        .map(this::getCurrentValue)
        .orElseThrow(() -> createUndefinedError("lastval"));
  }

  private static SqlException createUndefinedError(String subject) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, subject + " is not yet defined in this session");
  }
}
