package io.kindb.control.job;

import io.kindb.catalog.Keys;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.system.InternalRows;
import io.kindb.partition.protocol.CommittedChange;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Promise;
import io.kindb.transaction.SchemaStaging;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The outcome of the latest transaction block that changed the schema, kept in one internal row.
 *
 * <p>Invariant (I18): the block's commit writes the row together with the block's own rows, and the
 * metadata leader writes it to rule that commit out. Both replace only the decision of an earlier
 * job, so exactly one of them succeeds.
 */
public record CommitDecision(long jobId, boolean committed) {
  /**
   * Relation id 8192 is above the buckets of advisory locks, and below the ids of any catalog. 8220
   * and 8221 may hold unused rows of release 0.5.0.
   */
  private static final byte[] ROW_KEY = Keys.createRelationPrefix(1, 8_192);

  private static final int FORMAT = 1;

  /** Yields a function that makes a commit request the decision to commit {@code jobId}. */
  static Promise<Consumer<CommitRequest>> prepareCommit(Gateway gateway, long jobId) {
    return InternalRows.executeWithRetries(gateway, rows -> rows.readRow(ROW_KEY))
        .map(
            stored -> {
              if (decode(stored).jobId >= jobId) {
                throw SchemaStaging.createReversedError();
              }
              byte[] payload = new CommitDecision(jobId, true).encodePayload();
              return request ->
                  InternalRows.addReplacement(request, ROW_KEY, stored.orElse(null), payload);
            });
  }

  /**
   * Yields whether the block of {@code jobId} has committed. If it has not, it never will. The
   * result is meaningless once that job has ended, which only a deposed leader can overlook.
   */
  static Promise<Boolean> resolveOutcome(Gateway gateway, long jobId) {
    return InternalRows.executeWithRetries(
        gateway,
        rows -> rows.readRow(ROW_KEY).then(stored -> abortUnlessDecided(rows, stored, jobId)));
  }

  private static Promise<Boolean> abortUnlessDecided(
      InternalRows rows, Optional<byte[]> stored, long jobId) {
    CommitDecision decision = decode(stored);
    if (decision.jobId >= jobId) {
      return Promise.of(decision.committed);
    }
    return rows.replaceRow(
            ROW_KEY, stored.orElse(null), new CommitDecision(jobId, false).encodePayload())
        .then(
            timestamp ->
                timestamp.isPresent()
                    ? Promise.of(false)
                    : Promise.failed(new RetryException(RetryException.Reason.CHECK_CONFLICT)));
  }

  /** Returns whether the transaction that has written {@code row} is the commit of such a block. */
  public static boolean isCommit(CommittedChange.Row row) {
    return Arrays.equals(row.key(), ROW_KEY)
        && decode(Optional.ofNullable(row.newValue())).committed;
  }

  private static CommitDecision decode(Optional<byte[]> storedValue) {
    return storedValue
        .map(value -> InternalRows.openContent(value, FORMAT))
        .map(reader -> new CommitDecision(reader.readLong(), reader.readBoolean()))
        .orElse(new CommitDecision(0, false));
  }

  private byte[] encodePayload() {
    ByteWriter writer = InternalRows.startPayload(FORMAT);
    writer.writeLong(jobId);
    writer.writeBoolean(committed);
    return writer.toByteArray();
  }
}
