package io.kindb.catalog;

import java.util.SortedMap;

/**
 * What a column backfill stores beside the values of a row, until the row's next write.
 *
 * @param stamp see {@link Row#backfillStamp}
 * @param columnId one of the columns that the backfill assigns
 * @param timestampsByColumnId what the timestamp triggers have assigned. These replace the stored
 *     values under each catalog in which {@code columnId} {@linkplain Column#isOrWasPublic is or
 *     was public}, so they take effect with the backfill's block, and no rollback has to undo them.
 */
public record BackfillMark(
    long stamp, int columnId, SortedMap<Integer, Long> timestampsByColumnId) {}
