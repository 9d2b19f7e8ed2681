package io.kindb.bench.stress;

/** What a {@link StressClient} does. All are equally likely. */
public enum Operation {
  INSERT_COMPUTED,
  INSERT_PARAMETER,
  COPY,
  UPDATE_RANGE,
  UPDATE_RANGE_IN_BLOCK,
  DELETE_KEYS,
  DELETE_RANGE,
  SET_NULL,
  INSERT_CHILDREN,
  PATCH_HOT_ROW,
  LOCK_HOT_ROW,
  READ_HOT_ROW,
  SCAN,
  SCAN_IN_ORDER,
  SCAN_INDEX,
  JOIN,
  SORT,
  BUILD_INDEX,
  /** Is not drawn: it removes a client's documents when they have reached their total size. */
  CASCADE
}
