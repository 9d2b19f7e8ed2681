package io.kindb.bench.history.model;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** A statement or transaction on one family. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(FamilyRequest.Insert.class),
  @JsonSubTypes.Type(FamilyRequest.Reparent.class),
  @JsonSubTypes.Type(FamilyRequest.Delete.class),
  @JsonSubTypes.Type(FamilyRequest.ChangeKey.class),
  @JsonSubTypes.Type(FamilyRequest.Transfer.class),
  @JsonSubTypes.Type(FamilyRequest.Block.class),
  @JsonSubTypes.Type(FamilyRequest.ListTasks.class),
  @JsonSubTypes.Type(FamilyRequest.Lookup.class),
  @JsonSubTypes.Type(FamilyRequest.Read.class)
})
public sealed interface FamilyRequest {
  record Insert(RowGroup group, @Nullable RowGroup parent) implements FamilyRequest {}

  record Reparent(RowGroup group, RowGroup parent) implements FamilyRequest {}

  record Delete(RowGroup group) implements FamilyRequest {}

  /** Negates the UNIQUE key of a group of one row. Requests reference only the original key. */
  record ChangeKey(RowGroup group) implements FamilyRequest {}

  /** A transaction that moves {@code amount} from the first account to the second. */
  record Transfer(long amount) implements FamilyRequest {}

  /**
   * A transaction that executes {@code write} and, if that changed a row, {@code transfer}. Its row
   * count is that of {@code write}.
   *
   * @param readsFamily whether it ends with a read, which makes a delete's cascade part of the
   *     transaction
   */
  record Block(FamilyRequest write, Transfer transfer, boolean readsFamily)
      implements FamilyRequest {}

  /** A query for the tasks of one project. Only its row count is recorded. */
  record ListTasks(RowGroup project) implements FamilyRequest {}

  /** A query by primary key for a group of one row. */
  record Lookup(RowGroup group) implements FamilyRequest {}

  /**
   * One statement that reads the whole family; its tasks by reference if {@code usesReverseIndex}.
   */
  record Read(boolean usesReverseIndex) implements FamilyRequest {}

  static boolean isReadOnly(FamilyRequest request) {
    return request instanceof Read || request instanceof ListTasks || request instanceof Lookup;
  }

  /** Returns a group that {@code request} writes, or null if it only reads. */
  static @Nullable RowGroup findWrittenGroup(FamilyRequest request) {
    return switch (request) {
      case Insert insert -> insert.group();
      case Reparent reparent -> reparent.group();
      case Delete delete -> delete.group();
      case ChangeKey change -> change.group();
      case Transfer _ -> RowGroup.ACCOUNT_1;
      case Block block -> findWrittenGroup(block.write());
      case ListTasks _, Lookup _, Read _ -> null;
    };
  }
}
