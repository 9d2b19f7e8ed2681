package io.kindb.bench.schema;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.UUID;

/**
 * Maps the local ids of one workspace to database keys.
 *
 * <p>A database id is {@code localId * 2^32 + index}. So ids ascend within a parent, the rows of a
 * workspace are not adjacent in key order, and a row's id tells which generator owns it.
 *
 * @param index the workspace's rank in the traffic distribution; a replacement reuses it
 * @param rootId the local id of the workspace row
 * @param explicitIds the database ids of the rows that do not follow that rule, by local id
 */
public record WorkspaceKey(int index, int rootId, Int2LongMap explicitIds) {
  /** The workspaces that {@code bench giant} creates start at this index, above every data set. */
  public static final int GIANT_INDEX = 1 << 30;

  /** An SQL expression for the workspace index of a row with a bigint id. */
  public static final String INDEX_EXPRESSION = "id % 4294967296";

  public WorkspaceKey(int index, int rootId) {
    this(index, rootId, Int2LongMaps.EMPTY_MAP);
  }

  public long toDatabaseId(int localId) {
    return explicitIds.getOrDefault(localId, ((long) localId << Integer.SIZE) | index);
  }

  /** Returns the workspace's key in the tenant layout: a hash of its id, then the id. */
  public UUID toUuid() {
    long databaseId = toDatabaseId(rootId);
    return new UUID(HashCommon.murmurHash3(databaseId), databaseId);
  }

  @Override
  public String toString() {
    return "WorkspaceKey[index=%d, rootId=%d]".formatted(index, rootId);
  }

  static int extractIndex(long databaseId) {
    return (int) databaseId;
  }

  static int extractLocalId(long databaseId) {
    return (int) (databaseId >>> Integer.SIZE);
  }
}
