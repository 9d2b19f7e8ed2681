package io.kindb.replication.raft;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;

/** One entry of a group's log. */
public record LogEntry(long term, Kind kind, byte[] payload) {
  public enum Kind {
    @Tag(0)
    COMMAND,
    /** The first entry of a leader's term, which commits the entries before it. */
    @Tag(1)
    NO_OP,
    @Tag(2)
    CONFIGURATION
  }

  private static final Codec<Kind> KIND_CODEC = RecordCodec.create(Kind.class);

  /** Writes everything but the payload's bytes, which must follow. */
  public void writeHeader(ByteWriter writer) {
    writer.writeVarLong(term);
    KIND_CODEC.write(writer, kind);
    writer.writeVarInt(payload.length);
  }

  public static LogEntry read(ByteReader reader) {
    return new LogEntry(reader.readVarLong(), KIND_CODEC.read(reader), reader.readBytes());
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
