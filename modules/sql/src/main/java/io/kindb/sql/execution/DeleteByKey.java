package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deletes one row by its primary key without reading it. Emits an empty row if it existed. */
public record DeleteByKey(KeyLookup lookup) implements Operator {
  static final List<@Nullable Object[]> ONE_ROW = Collections.singletonList(Frame.EMPTY_ROW);

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return RowSource.ofBatch(
        frame
            .evaluateOnce(row -> lookup.key().evaluatePrefixes(frame, row))
            .then(keys -> deleteRow(frame, keys)));
  }

  private Promise<List<@Nullable Object[]>> deleteRow(Frame frame, List<@Nullable Object[]> keys) {
    if (keys.isEmpty()) {
      return Promise.of(keys);
    }
    return frame
        .getRowWrites()
        .deleteByKey(lookup.source().table(), keys.getFirst())
        .map(existed -> existed ? ONE_ROW : List.of());
  }

  @Override
  public PlanDescription describe() {
    PlanDescription access = lookup.describe();
    return Delete.describeDelete(
        lookup.source().table(),
        new PlanDescription(access.title() + " (no read)", access.details(), List.of()));
  }
}
