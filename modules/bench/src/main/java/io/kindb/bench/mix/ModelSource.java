package io.kindb.bench.mix;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a model's initial rows come from: the file if it exists, otherwise the data set's seed if
 * {@code unmodified}, otherwise a scan of the database.
 *
 * @param unmodified whether nothing has written to the data set since it was loaded
 */
public record ModelSource(@Nullable Path file, boolean unmodified) {
  public static final ModelSource SCAN = new ModelSource(null, false);
}
