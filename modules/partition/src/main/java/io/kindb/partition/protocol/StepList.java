package io.kindb.partition.protocol;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.util.Iterator;

/**
 * Steps in one array, about 20 bytes each. Sender and receiver queue them in this form, so a large
 * window adds no objects for the garbage collector to copy.
 */
public record StepList(int count, byte[] encodedSteps) {
  /** Collects the steps of one list. */
  public static final class Builder {
    private final ByteWriter writer = new ByteWriter();
    private int count;

    public void addStep(Step step) {
      writer.writeVarInt(step.foreignKeyId());
      writer.writeLong(step.referenceId());
      writer.writeBytes(step.primaryKey());
      count++;
    }

    public int getSizeBytes() {
      return writer.getSize();
    }

    public StepList build() {
      return new StepList(count, writer.toByteArray());
    }
  }

  /** Returns the steps, each decoded when it is reached. */
  public Iterable<Step> decodeSteps() {
    return this::createIterator;
  }

  private Iterator<Step> createIterator() {
    var reader = new ByteReader(encodedSteps);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return reader.getRemaining() > 0;
      }

      @Override
      public Step next() {
        return new Step(reader.readVarInt(), reader.readLong(), reader.readBytes());
      }
    };
  }
}
