package io.kindb.replication.peer;

import io.kindb.replication.raft.LogEntry;
import io.kindb.replication.raft.RaftMessage;
import io.kindb.replication.raft.RaftMessageCodec;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Topic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Raft messages of many groups, from one event loop to one event loop of a peer. */
public final class MessageBatch implements Deferrable {
  static final Codec<MessageBatch> CODEC = new BatchCodec();
  static final Topic<MessageBatch> TOPIC = new Topic<>(2, CODEC);

  /** A larger message would need a new buffer at the sender, and exceed the processor's cache. */
  private static final int FULL_PAYLOAD_BYTES = 128 << 10;

  // A follower takes about a millisecond for this much.
  private static final int MAX_PART_ENTRY_COUNT = 128;
  private static final int MAX_PART_BYTES = 32 << 10;

  final IntArrayList groupIds = new IntArrayList();
  final List<RaftMessage> messages = new ArrayList<>();

  /** A batch is valid only between the two processes for which it was made. */
  StoreMark senderMark = StoreMark.NONE;

  long recipientBootId;

  private long payloadBytes;
  private boolean isDeferrable = true;

  public void addMessage(int groupId, RaftMessage message) {
    groupIds.add(groupId);
    messages.add(message);
    isDeferrable &= message.isDeferrable();
    if (message instanceof RaftMessage.Append append) {
      for (int i = 0; i < append.entries().size(); i++) {
        payloadBytes += append.entries().get(i).payload().length;
      }
    }
  }

  @Override
  public boolean isDeferrable() {
    return isDeferrable;
  }

  boolean isFull() {
    return payloadBytes >= FULL_PAYLOAD_BYTES;
  }

  public boolean isEmpty() {
    return messages.isEmpty();
  }

  /**
   * Replaces the payload of the last entry of the last message, an append, and returns the old one.
   */
  byte[] swapLastPayload(byte[] payload) {
    var append = (RaftMessage.Append) messages.removeLast();
    var entries = new ArrayList<>(append.entries());
    LogEntry last = entries.removeLast();
    entries.add(new LogEntry(last.term(), last.kind(), payload));
    messages.add(append.withEntries(0, entries));
    return last.payload();
  }

  /** Divides a batch of appends that have entries into small batches with the same effect. */
  List<MessageBatch> splitAppends() {
    var parts = new ArrayList<MessageBatch>();
    int remainingCount = 0;
    long remainingBytes = 0;
    for (int i = 0; i < messages.size(); i++) {
      var append = (RaftMessage.Append) messages.get(i);
      List<LogEntry> entries = append.entries();
      for (int start = 0, end = 0; start < entries.size(); start = end) {
        if (remainingCount <= 0 || remainingBytes <= 0) {
          parts.add(createEmptyPart());
          remainingCount = MAX_PART_ENTRY_COUNT;
          remainingBytes = MAX_PART_BYTES;
        }
        for (; end < entries.size() && remainingCount > 0 && remainingBytes > 0; end++) {
          remainingCount--;
          remainingBytes -= entries.get(end).payload().length;
        }
        parts
            .getLast()
            .addMessage(groupIds.getInt(i), append.withEntries(start, entries.subList(start, end)));
      }
    }
    return parts;
  }

  private MessageBatch createEmptyPart() {
    var part = new MessageBatch();
    part.senderMark = senderMark;
    part.recipientBootId = recipientBootId;
    return part;
  }

  private static final class BatchCodec implements Codec<MessageBatch> {
    @Override
    public void write(ByteWriter writer, MessageBatch batch) {
      writer.writeLong(batch.senderMark.bootId());
      writer.writeVarLong(batch.senderMark.walPosition());
      writer.writeLong(batch.recipientBootId);
      writer.writeVarInt(batch.messages.size());
      for (int i = 0; i < batch.messages.size(); i++) {
        writer.writeVarInt(batch.groupIds.getInt(i));
        RaftMessageCodec.INSTANCE.write(writer, batch.messages.get(i));
      }
    }

    @Override
    public MessageBatch read(ByteReader reader) {
      var batch = new MessageBatch();
      batch.senderMark = new StoreMark(reader.readLong(), reader.readVarLong());
      batch.recipientBootId = reader.readLong();
      for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
        batch.addMessage(reader.readVarInt(), RaftMessageCodec.INSTANCE.read(reader));
      }
      return batch;
    }
  }
}
