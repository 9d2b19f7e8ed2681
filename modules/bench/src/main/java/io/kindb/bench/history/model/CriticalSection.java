package io.kindb.bench.history.model;

/**
 * A transaction that locked the row of a mutex, read the mutex's counter from another table, and
 * sent COMMIT. It held the lock at least from {@code lockedMicros} to {@code commitSentMicros}.
 *
 * @param increments whether it wrote {@code counter + 1}; otherwise it wrote nothing
 */
public record CriticalSection(
    int mutexId,
    LockStrength strength,
    long lockedMicros,
    long counter,
    boolean increments,
    long commitSentMicros) {}
