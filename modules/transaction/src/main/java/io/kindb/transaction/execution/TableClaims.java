package io.kindb.transaction.execution;

import io.kindb.catalog.Column;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Table;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.system.InternalRows;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Promise;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Decides whether a block with an online backfill may write another table, or the concurrent
 * writers of the backfilled table may read it. Those writers follow the block, but cannot see its
 * rows.
 *
 * <p>Each pair of tables has an internal row with the first claimant, and with the backfilled
 * table's first unpublished column, whose id identifies the block and grows from one block to the
 * next.
 */
public final class TableClaims {
  /** Who uses the other table. */
  public enum Claimant {
    BLOCK,
    CONCURRENT_WRITERS
  }

  private record TablePair(int backfilledTableId, int otherTableId) {
    byte[] encodeKey() {
      var writer = new ByteWriter();
      writer.writeRaw(Keys.createRelationPrefix(/* partitionId= */ 1, RELATION_ID));
      writer.writeInt(backfilledTableId);
      writer.writeInt(otherTableId);
      return writer.toByteArray();
    }
  }

  private record Claim(int columnId, Claimant claimant) {
    static Claim decode(byte[] storedValue) {
      ByteReader reader = InternalRows.openContent(storedValue, FORMAT);
      return new Claim(
          reader.readInt(), reader.readBoolean() ? Claimant.BLOCK : Claimant.CONCURRENT_WRITERS);
    }

    byte[] encodePayload() {
      ByteWriter writer = InternalRows.startPayload(FORMAT);
      writer.writeInt(columnId);
      writer.writeBoolean(claimant == Claimant.BLOCK);
      return writer.toByteArray();
    }
  }

  /**
   * The other table of a claim that only decides whether the block must repeat its backfill. The
   * writers that hold it have read rows without the block's changes, and precede the block.
   */
  public static final int REPETITION_ID = 0;

  /** Above the buckets of advisory locks, and below the ids of any catalog. */
  private static final int RELATION_ID = 8_220;

  private static final int FORMAT = 1;

  private final Gateway gateway;

  /** A claim never changes while its column is unpublished, so the event loop reads it once. */
  private final Map<TablePair, Claim> claimsByPair = new HashMap<>();

  TableClaims(Gateway gateway) {
    this.gateway = gateway;
  }

  /**
   * Returns the id under which the columns of a table's timestamp triggers count as another table.
   */
  public static int getTimestampsId(int tableId) {
    return -tableId;
  }

  /**
   * Yields whether {@code claimant} holds {@code otherTableId}. {@code backfilledTable} must have
   * an unpublished column.
   */
  public Promise<Boolean> tryClaimTable(
      Table backfilledTable, int otherTableId, Claimant claimant) {
    var pair = new TablePair(backfilledTable.id(), otherTableId);
    Column column =
        backfilledTable.columns().stream()
            .filter(candidate -> candidate.state() == ElementState.WRITE_ONLY)
            .findFirst()
            .orElseThrow();
    var requested = new Claim(column.id(), claimant);
    Claim cached = claimsByPair.get(pair);
    Promise<Claim> held =
        cached != null && cached.columnId >= requested.columnId
            ? Promise.of(cached)
            : InternalRows.executeWithRetries(gateway, rows -> storeClaim(rows, pair, requested));
    return held.map(
        claim -> {
          claimsByPair.put(pair, claim);
          // A lower column is being dropped, or belongs to a catalog version that no fence admits.
          return claim.columnId > requested.columnId
              ? claimant == Claimant.CONCURRENT_WRITERS
              : claim.claimant == claimant;
        });
  }

  /**
   * Yields whether a committed block, which has added a column of {@code table} with at least
   * {@code firstColumnId}, holds {@code otherTableId}.
   */
  Promise<Boolean> isHeldByCommittedBlock(Table table, int firstColumnId, int otherTableId) {
    byte[] key = new TablePair(table.id(), otherTableId).encodeKey();
    return InternalRows.executeWithRetries(gateway, rows -> rows.readRow(key))
        .map(
            stored ->
                stored
                    .map(Claim::decode)
                    .filter(claim -> claim.claimant == Claimant.BLOCK)
                    .map(Claim::columnId)
                    .filter(id -> id >= firstColumnId && id < table.columns().size())
                    .filter(id -> table.columns().get(id).isOrWasPublic())
                    .isPresent());
  }

  /** Yields the row's claim, which is {@code requested} unless it had an equally recent one. */
  private static Promise<Claim> storeClaim(InternalRows rows, TablePair pair, Claim requested) {
    byte[] key = pair.encodeKey();
    return rows.readRow(key)
        .then(
            stored -> {
              Optional<Claim> current =
                  stored.map(Claim::decode).filter(claim -> claim.columnId >= requested.columnId);
              return current.isPresent()
                  ? Promise.of(current.orElseThrow())
                  : rows.replaceRow(key, stored.orElse(null), requested.encodePayload())
                      .map(
                          timestamp -> {
                            if (timestamp.isEmpty()) {
                              throw new RetryException(RetryException.Reason.CHECK_CONFLICT);
                            }
                            return requested;
                          });
            });
  }
}
