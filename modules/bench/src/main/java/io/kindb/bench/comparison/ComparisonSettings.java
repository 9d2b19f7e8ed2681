package io.kindb.bench.comparison;

import io.kindb.bench.jdbc.Database;

/**
 * The systems and the seeds of a comparison.
 *
 * @param maxReplayCount the replays that the minimization of one difference may take
 */
public record ComparisonSettings(
    Database subject,
    Database reference,
    long firstSeed,
    int caseCount,
    int statementsPerCase,
    int workerCount,
    int maxReplayCount) {}
