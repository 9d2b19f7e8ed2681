package io.kindb.bench.schema;

/** The role of a column, which determines the value that a {@link Row} has in it. */
enum Field {
  /** The workspace's uuid, in the tenant layout. */
  WORKSPACE_UUID,
  ID,
  PARENT_ID,
  REFERENCE_ID,
  REVISION,
  BODY
}
