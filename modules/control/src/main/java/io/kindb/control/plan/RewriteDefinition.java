package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a partition that has lost a rewrite needs to convert its source rows again, after the
 * catalog has dropped their definition. The tables have no indexes.
 */
public record RewriteDefinition(Table source, Table target, Work.CopyRows copy) {
  private static final Codec<RewriteDefinition> CODEC = RecordCodec.create(RewriteDefinition.class);
  private static final int MAX_HISTORY_BYTES = 64 << 10;

  /**
   * Returns the rewrites of {@code step}, which follows {@code previous}. One with a volatile key
   * is omitted, since a second conversion would duplicate the rows that have a copy.
   */
  public static List<RewriteDefinition> listRewrites(RolloutStep step, Catalog previous) {
    var rewrites = new ArrayList<RewriteDefinition>();
    for (Work work : step.works()) {
      if (work instanceof Work.CopyRows copy && copy.scratchRelationId() == 0) {
        Map<Integer, Table> tables =
            Elements.mapById(step.delta().applyTo(previous).tables(), Table::id);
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
    return rewrites;
  }

  /** Returns {@code history} followed by {@code rewrites}, without the oldest beyond the limit. */
  public static List<RewriteDefinition> appendRewrites(
      List<RewriteDefinition> history, List<RewriteDefinition> rewrites) {
    if (rewrites.isEmpty()) {
      return history;
    }
    var retained = new ArrayList<>(rewrites);
    long sizeBytes = computeEncodedBytes(rewrites);
    for (RewriteDefinition rewrite : history.reversed()) {
      sizeBytes += CODEC.encode(rewrite).length;
      if (sizeBytes > MAX_HISTORY_BYTES) {
        break;
      }
      retained.addFirst(rewrite);
    }
    return List.copyOf(retained);
  }

  public static long computeEncodedBytes(List<RewriteDefinition> rewrites) {
    return rewrites.stream().mapToLong(rewrite -> CODEC.encode(rewrite).length).sum();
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
}
