package io.kindb.replication.raft;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;

/** Identifies a log entry. Of two logs, the one with the greater last id is more up to date. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
  /** Precedes every entry. */
  public static final EntryId NONE = new EntryId(0, 0);

  public void write(ByteWriter writer) {
    writer.writeVarLong(term);
    writer.writeVarLong(index);
  }

  public static EntryId read(ByteReader reader) {
    return new EntryId(reader.readVarLong(), reader.readVarLong());
  }

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
