package io.kindb.transaction.execution;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Parallel;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.constraint.Edges;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the foreign-key violation of a block's INSERT with SQLSTATE 40001 if the parents existed
 * at the block's first read of that {@linkplain CopySources copy source}. In PostgreSQL, their
 * delete would precede or follow the block.
 */
record MissingParentCheck(
    CopySources sources,
    WriteBuffer buffer,
    Function<@Nullable Snapshot, KeyReader> readerFactory) {
  Promise<Unit> checkWrites(List<RowWrite> writes, SqlException violation) {
    if (writes.isEmpty()
        || !writes.stream()
            .allMatch(
                write ->
                    write instanceof RowWrite.Put put
                        && put.oldRow() == null
                        && put.table().equals(writes.getFirst().table()))) {
      return Promise.done();
    }
    List<Row> rows = writes.stream().map(write -> ((RowWrite.Put) write).row()).toList();
    return Parallel.forEach(
        listViolatedEdges(writes.getFirst().table(), violation), edge -> checkEdge(edge, rows));
  }

  /**
   * For the violation of a deferred key, whose rows are buffered. It stands if they all have their
   * parents, since the block's own delete has caused it then.
   */
  Promise<Unit> checkBufferedRows(Schema schema, SqlException violation) {
    List<Edge> edges =
        schema.getTables().stream()
            .flatMap(table -> listViolatedEdges(table, violation).stream())
            .toList();
    return Parallel.forEach(
        edges,
        edge -> {
          List<Row> rows =
              buffer.collectDeltas(schema, 0).stream()
                  .filter(delta -> delta.table().getId() == edge.getChild().getId())
                  .flatMap(delta -> Stream.ofNullable(delta.getNewRow()))
                  .toList();
          return hasViolation(readerFactory.apply(null), edge, rows)
              .then(isViolated -> isViolated ? checkEdge(edge, rows) : Promise.done());
        });
  }

  private List<Edge> listViolatedEdges(TableSchema child, SqlException violation) {
    String constraintName = violation.getFields().get(SqlException.Field.CONSTRAINT);
    return child.getParentEdges().stream()
        .filter(edge -> edge.getForeignKey().name().equals(constraintName))
        .filter(edge -> sources.listSourceIds().contains(edge.getParent().getId()))
        .toList();
  }

  private Promise<Unit> checkEdge(Edge edge, List<Row> rows) {
    return sources.checkFirstSnapshot(
        edge.getParent().getTable(), readerFactory, keys -> hasViolation(keys, edge, rows));
  }

  private Promise<Boolean> hasViolation(KeyReader keys, Edge edge, List<Row> rows) {
    return Parallel.map(rows, row -> violatesKey(new RowReader(keys, buffer), edge, row))
        .map(results -> results.contains(true));
  }

  private static Promise<Boolean> violatesKey(RowReader reader, Edge edge, Row row) {
    byte[] key = Edges.computeParentKey(edge, row);
    // A partly NULL reference may violate MATCH FULL.
    return key == null
        ? Promise.of(
            edge.getForeignKey().childColumnIds().stream().anyMatch(id -> row.values()[id] != null))
        : lacksParent(reader, edge, key);
  }

  /** {@code key} is a result of {@link Edges#computeParentKey}. */
  static Promise<Boolean> lacksParent(RowReader reader, Edge edge, byte[] key) {
    IndexSchema index = Edges.findParentIndex(edge);
    return index == null
        ? reader.getRows(edge.getParent(), List.of(key)).map(parents -> parents.getFirst() == null)
        : reader
            .matchPrefix(edge.getParent(), index, key)
            .map(matches -> matches.getRows().isEmpty());
  }
}
