package io.kindb.replication.raft;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** One entry of a group's log. */
public record LogEntry(long term, Kind kind, byte[] payload) {
  /** The ordinals are stored. */
  public enum Kind {
    COMMAND,
    /** The first entry of a leader's term, which commits the entries before it. */
    NO_OP,
    CONFIGURATION
  }

  private static final Kind[] KINDS = Kind.values();

  /** Writes everything but the payload's bytes, which must follow. */
  public void writeHeader(ByteWriter writer) {
    writer.writeVarLong(term);
    writer.writeByte(kind.ordinal());
    writer.writeVarInt(payload.length);
  }

  public static LogEntry read(ByteReader reader) {
    return new LogEntry(reader.readVarLong(), KINDS[reader.readByte()], reader.readBytes());
  }

  public static void writeList(ByteWriter writer, List<LogEntry> entries) {
    writer.writeVarInt(entries.size());
    for (int i = 0; i < entries.size(); i++) {
      LogEntry entry = entries.get(i);
      entry.writeHeader(writer);
      writer.writeRaw(entry.payload);
    }
  }

  public static List<LogEntry> readList(ByteReader reader) {
    int entryCount = reader.readVarInt();
    if (entryCount == 1) {
      return List.of(read(reader));
    }
    var entries = new ArrayList<LogEntry>();
    for (int i = 0; i < entryCount; i++) {
      entries.add(read(reader));
    }
    return entries;
  }
}
