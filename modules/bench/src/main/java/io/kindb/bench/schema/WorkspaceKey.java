package io.kindb.bench.schema;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.UUID;

/**
 * Maps the local ids of one workspace to database keys.
 *
 * <p>A database id is {@code localId * 2^32 + index}. So ids ascend within a parent, the rows of a
 * workspace are not adjacent in key order, and a row's id tells which generator owns it.
 *
 * @param index the workspace's rank in the traffic distribution; a replacement reuses it
 * @param rootId the local id of the workspace row
 */
public record WorkspaceKey(int index, int rootId) {
  /** The workspaces that {@code bench giant} creates start at this index, above every data set. */
  public static final int GIANT_INDEX = 1 << 30;

  /** An SQL expression for the workspace index of a row with a bigint id. */
  public static final String INDEX_EXPRESSION = "id % 4294967296";

  public long toDatabaseId(int localId) {
    return ((long) localId << Integer.SIZE) | index;
  }

  /** Returns the workspace's key in the tenant layout: a hash of its id, then the id. */
  public UUID toUuid() {
    long databaseId = toDatabaseId(rootId);
    return new UUID(HashCommon.murmurHash3(databaseId), databaseId);
  }

  static int extractIndex(long databaseId) {
    return (int) databaseId;
  }

  static int extractLocalId(long databaseId) {
    return (int) (databaseId >>> Integer.SIZE);
  }
}
