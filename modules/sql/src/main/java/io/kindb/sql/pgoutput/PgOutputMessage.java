package io.kindb.sql.pgoutput;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message of {@code pgoutput}, in protocol version 1. */
public sealed interface PgOutputMessage {
  /** Stands in a tuple for a large value that an update has not changed, and does not send. */
  Object UNCHANGED_VALUE = new Object();

  /** {@code commitMicros} counts from the year 2000. */
  record Begin(long commitLsn, long commitMicros, int transactionId) implements PgOutputMessage {}

  record Commit(long commitLsn, long endLsn, long commitMicros) implements PgOutputMessage {}

  /** {@code replicaIdentity} is the table's {@code relreplident}. */
  record Relation(
      int oid, String schemaName, String name, char replicaIdentity, List<Attribute> attributes)
      implements PgOutputMessage {}

  record Attribute(boolean isIdentity, String name, int typeOid, int typeModifier) {}

  record Type(int oid, String schemaName, String name) implements PgOutputMessage {}

  record Origin(long commitLsn, String name) implements PgOutputMessage {}

  /**
   * An insert, update or delete. A tuple's values are null, {@link #UNCHANGED_VALUE}, a {@code
   * String} in the text format, or a {@code byte[]} in the binary one.
   *
   * @param oldTuple null for an insert, and for an update that keeps its replica identity
   * @param hasWholeOldTuple false if {@code oldTuple} has only the identity's columns
   * @param newTuple null for a delete
   */
  record Change(
      Operation operation,
      int relationOid,
      @Nullable Object @Nullable [] oldTuple,
      boolean hasWholeOldTuple,
      @Nullable Object @Nullable [] newTuple)
      implements PgOutputMessage {}

  enum Operation {
    INSERT,
    UPDATE,
    DELETE
  }

  record Truncate(int options, List<Integer> relationOids) implements PgOutputMessage {}
}
