package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.runtime.Codec;
import io.kindb.runtime.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a partition that has lost a rewrite needs to convert its source rows again, after the
 * catalog has dropped their definition. The tables have no indexes.
 */
public record RewriteDefinition(Table source, Table target, Work.CopyRows copy) {
  private static final Codec<RewriteDefinition> CODEC = RecordCodec.create(RewriteDefinition.class);
  private static final int MAX_HISTORY_BYTES = 256 << 10;

  /**
   * Returns the end of {@code history} and the rewrites of {@code step}, whose version is {@code
   * catalog}. One with a volatile key is omitted: nothing tells which of its rows have a copy.
   */
  public static List<RewriteDefinition> appendRewrites(
      List<RewriteDefinition> history, Step step, Catalog catalog) {
    var rewrites = new ArrayList<>(history);
    for (Work work : step.works()) {
      if (work instanceof Work.CopyRows copy && copy.scratchRelationId() == 0) {
        Map<Integer, Table> tables = Elements.mapById(catalog.tables(), Table::id);
        Table source = tables.get(copy.sourceTableId());
        Table target = tables.get(copy.targetTableId());
        if (source != null && target != null) {
          rewrites.add(
              new RewriteDefinition(
                  Elements.withIndexes(source, List.of()),
                  Elements.withIndexes(target, List.of()),
                  copy));
        }
      }
    }
    return rewrites.size() == history.size() ? history : trimHistory(rewrites);
  }

  /** Returns a schema of the two tables, with the version and partitions of {@code current}. */
  public Schema createSchema(Schema current) {
    var catalog =
        new Catalog(
            current.getVersion(),
            current.getCatalog().nextId(),
            List.of(source, target),
            List.of(),
            List.of(),
            List.of());
    return new Schema(catalog, current.getPartitionCount());
  }

  private static List<RewriteDefinition> trimHistory(List<RewriteDefinition> rewrites) {
    int startIndex = rewrites.size();
    for (long sizeBytes = 0; startIndex > 0 && sizeBytes < MAX_HISTORY_BYTES; ) {
      sizeBytes += CODEC.encode(rewrites.get(--startIndex)).length;
    }
    return List.copyOf(rewrites.subList(startIndex, rewrites.size()));
  }
}
