package io.kindb.transaction;

import io.kindb.catalog.IndexSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row with which an upsert conflicts.
 *
 * @param precedingKeys the free keys that the upsert has proposed since its previous conflict
 */
public record ConflictToLock(List<FreeKey> precedingKeys, RowToLock row) {
  /**
   * The key that a row of {@code values} has in {@code index}, or its primary key if that is null.
   */
  public record FreeKey(@Nullable IndexSchema index, @Nullable Object[] values) {}
}
