package io.kindb.transaction.undo;

import io.kindb.partition.protocol.TransactionId;
import java.time.ZoneId;

/**
 * A session's request to undo a delete of its database.
 *
 * @param applies false for a dry run, which writes nothing
 * @param cancellationCheck throws once the session's statement is cancelled
 */
public record UndoRequest(
    TransactionId deleteId,
    int databaseId,
    boolean applies,
    ZoneId timeZone,
    Runnable cancellationCheck) {}
