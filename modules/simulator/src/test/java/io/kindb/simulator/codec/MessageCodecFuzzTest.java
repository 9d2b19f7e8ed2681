package io.kindb.simulator.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.image.ImageUpdate;
import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.MergedScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RangeBarrierRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.RequestBatch;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.PreparedContent;
import io.kindb.replication.raft.RaftMessage;
import io.kindb.replication.raft.RaftMessageCodec;
import io.kindb.replication.snapshot.SnapshotRequest;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded fuzzing of the messages that nodes exchange and the entries that they replicate. */
class MessageCodecFuzzTest {
  record Format<T>(Class<T> type, Codec<T> codec) {
    Format(Class<T> type) {
      this(type, RecordCodec.create(type));
    }

    @Override
    public String toString() {
      return type.getName();
    }
  }

  private static final int SEED_COUNT = 1_000;

  static Stream<Format<?>> listFormats() {
    return Stream.of(
        new Format<>(RaftMessage.class, RaftMessageCodec.INSTANCE),
        new Format<>(SnapshotRequest.class),
        new Format<>(PartitionRequest.Envelope.class),
        new Format<>(LoopScan.class),
        new Format<>(LoopScan.Answer.class),
        new Format<>(RangeBarrierRequest.class),
        new Format<>(RangeBarrierRequest.Answer.class),
        new Format<>(MergedScan.class),
        new Format<>(MergedScan.Answer.class),
        new Format<>(RequestBatch.class),
        new Format<>(RequestBatch.Answers.class),
        new Format<>(ReadBatch.class),
        new Format<>(ReadBatch.Answers.class),
        new Format<>(PartitionResponse.class),
        new Format<>(Effect.class),
        new Format<>(ImageUpdate.class),
        new Format<>(AdminRequest.class),
        new Format<>(AdminResponse.class));
  }

  @ParameterizedTest
  @MethodSource("listFormats")
  <T> void messagesRoundTrip(Format<T> format) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      T message = new RandomValues(new SplittableRandom(seed)).generateValue(format.type);
      var reader = new ByteReader(format.codec.encode(message));
      assertThat(format.codec.read(reader))
          .as("seed=%d", seed)
          .usingRecursiveComparison()
          // Its bytes are a part of a larger buffer, whose other bytes do not belong to it.
          .withEqualsForType(
              (actual, expected) ->
                  Arrays.equals(
                      PreparedContent.CODEC.encode(actual), PreparedContent.CODEC.encode(expected)),
              PreparedContent.class)
          .isEqualTo(message);
      assertThat(reader.getRemaining()).as("seed=%d", seed).isZero();
    }
  }

  @ParameterizedTest
  @MethodSource("listFormats")
  <T> void truncatedMessagesAreRefused(Format<T> format) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      byte[] bytes = format.codec.encode(new RandomValues(random).generateValue(format.type));
      assertThat(findDecoded(format, Arrays.copyOf(bytes, random.nextInt(bytes.length))))
          .as("seed=%d", seed)
          .isNull();
    }
  }

  /** A node survives a runtime exception of a decoder, but not an error such as a full heap. */
  @ParameterizedTest
  @MethodSource("listFormats")
  <T> void corruptMessagesAreRefusedOrDecodedToValidOnes(Format<T> format) {
    for (int seed = 0; seed < 10 * SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      byte[] bytes = format.codec.encode(new RandomValues(random).generateValue(format.type));
      int start = random.nextInt(bytes.length);
      Arrays.fill(bytes, start, Math.min(bytes.length, start + random.nextInt(5)), (byte) -1);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      T decoded = findDecoded(format, bytes);
      if (decoded != null) {
        byte[] canonical = format.codec.encode(decoded);
        assertThat(format.codec.encode(format.codec.decode(canonical)))
            .as("seed=%d", seed)
            .isEqualTo(canonical);
      }
    }
  }

  private static <T> @Nullable T findDecoded(Format<T> format, byte[] bytes) {
    try {
      return format.codec.decode(bytes);
    } catch (RuntimeException _) {
      return null;
    }
  }
}
