package io.kindb.cascade;

import io.kindb.catalog.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A deleted row whose descendants are not all deleted or nulled yet.
 *
 * @param keyValues the row's primary key
 * @param rowCount the descendants that the current leaders have seen deleted or nulled
 * @param failure the exception of a step that is being retried
 */
public record RunningCascade(
    Table table,
    List<Object> keyValues,
    long catalogVersion,
    long ageMillis,
    long rowCount,
    @Nullable String failure) {}
