package io.kindb.replication.peer;

import io.kindb.replication.store.SealedCodec;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Unit;
import java.util.SortedMap;
import java.util.TreeMap;

/** Keeps the highest mark seen of each peer across restarts. Used on event loop 0. */
final class PeerMarkFile {
  record PeerMarks(SortedMap<Integer, StoreMark> marksByNodeId) {}

  private static final SealedCodec<PeerMarks> FORMAT = new SealedCodec<>(PeerMarks.class, 1);
  private static final String FILE_NAME = "replication/peers";

  private final Disk disk;
  private SortedMap<Integer, StoreMark> savedMarks;
  private boolean isSaving;

  /** Blocks to read the file. */
  PeerMarkFile(Disk disk) {
    this.disk = disk;
    PeerMarks stored = FORMAT.readFile(disk, FILE_NAME);
    savedMarks = stored == null ? new TreeMap<>() : stored.marksByNodeId;
  }

  SortedMap<Integer, StoreMark> getSavedMarks() {
    return savedMarks;
  }

  /** Starts to write {@code marks}, unless they are unchanged or a write is running. */
  void saveMarks(EventLoop loop, SortedMap<Integer, StoreMark> marks) {
    if (isSaving || marks.equals(savedMarks)) {
      return;
    }
    isSaving = true;
    savedMarks = marks;
    loop.executeBlocking(
            () -> {
              disk.replaceFile(FILE_NAME, FORMAT.encode(new PeerMarks(marks)));
              return Unit.VALUE;
            })
        .onValue(_ -> isSaving = false);
  }
}
