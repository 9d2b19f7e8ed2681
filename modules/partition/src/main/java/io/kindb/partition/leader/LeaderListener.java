package io.kindb.partition.leader;

import io.kindb.partition.protocol.Write;
import java.util.List;

/** Learns of the changes that outdate what an event loop remembers about all its leaders. */
public interface LeaderListener {
  /** Is called when {@code writes} get their timestamp. */
  void recordWrites(int partitionId, List<Write> writes);

  void recordFenceChange();
}
