package io.kindb.transaction;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.TermFilter;
import org.jspecify.annotations.Nullable;

/**
 * A search of a GIN index. It yields each row that satisfies {@code query} once, and possibly
 * others of the scope.
 *
 * @param scopeValues the {@linkplain TermEntries scope} if the index has one. Otherwise none, or
 *     the first value of the primary key.
 * @param isStableOrderRequired whether two searches must yield their rows in the same order
 */
public record TermSearch(
    TableSchema table,
    IndexSchema index,
    @Nullable Object[] scopeValues,
    TermFilter query,
    boolean isStableOrderRequired,
    int expectedRowCount) {}
