package io.kindb.control.scan;

import io.kindb.catalog.Row;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.control.plan.Work;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.sequence.SequenceCache;
import io.kindb.kvclient.sequence.SequenceGenerator;
import io.kindb.partition.protocol.Write.PutRow;
import io.kindb.runtime.Promise;
import io.kindb.transaction.RowConverter;
import io.kindb.transaction.RowEvaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes and encodes the copies of a rewrite's rows, for one task. */
final class CopyConverter {
  private final TableSchema target;
  private final RowConverter converter;
  private final SequenceGenerator sequences;
  private final long catalogVersion;

  CopyConverter(Gateway gateway, Schema schema, Work.CopyRows work, RowEvaluator evaluator) {
    catalogVersion = schema.getVersion();
    target = schema.getTable(work.targetTableId());
    converter =
        new RowConverter(
            Objects.requireNonNullElse(
                work.conversion(),
                RowConversion.createIdentity(schema.getTable(work.sourceTableId()).getTable())),
            target.getTable(),
            evaluator,
            gateway.loop().getRandom());
    sequences = new SequenceGenerator(gateway, new SequenceCache());
  }

  /** Yields the {@code sequenceValues} of {@link #convertValues} for each row. */
  Promise<List<List<Long>>> drawSequenceValues(int rowCount) {
    var values = new ArrayList<Promise<List<Long>>>(rowCount);
    for (int index = 0; index < rowCount; index++) {
      values.add(
          converter.drawSequenceValues(
              sequence -> sequences.getNextValue(sequence, catalogVersion)));
    }
    return Promise.all(values).recover(PartitionAccess::convertRefusal);
  }

  @Nullable Object[] convertValues(Row source, List<Long> sequenceValues) {
    return converter.convertRow(source.values(), sequenceValues);
  }

  /**
   * The key stamp of a copy is the creation stamp of its source, by which a waiting statement tells
   * its target from a later row with the same key. Only a row with column stamps stores it.
   */
  PutRow encodeCopy(Row copy, long sourceStamp) {
    long[] stamps = Arrays.copyOf(copy.columnStamps(), copy.values().length);
    var row = new Row(copy.key(), 0, sourceStamp, copy.creationStamp(), stamps, copy.values());
    return new PutRow(row.key(), target.getRowCodec().encodePayload(row));
  }
}
