package io.kindb.simulator.sql;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.simulator.runtime.Simulation;

/** Counts the keys and pages that partitions are asked to read after its creation. */
final class ReadCounter {
  private int readCount;

  ReadCounter(Simulation simulation) {
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof ReadBatch batch) {
            batch.items().forEach(item -> countRequest(item.request()));
            readCount += batch.rowReads().size();
          } else if (request instanceof PartitionRequest.Envelope envelope) {
            countRequest(envelope.request());
          } else if (request instanceof LoopScan scan) {
            countRequest(scan.scan());
          }
        });
  }

  int getReadCount() {
    return readCount;
  }

  private void countRequest(PartitionRequest<?> request) {
    if (request instanceof PartitionRequest.Read) {
      readCount += request instanceof PartitionRequest.GetRows read ? read.keys().size() : 1;
    }
  }
}
