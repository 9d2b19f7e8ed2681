package io.kindb.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Mutation;
import io.kindb.partition.state.PreparedContent;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreparedContentTest {
  /** Checkpoints and snapshots are written with {@link ByteWriter#referenceLargeArrays}. */
  @Test
  void checkpointKeepsPreparedWideRows() {
    List<Integer> payloadLengths = List.of(100_000, 10, 64 << 10);
    var writer = new ByteWriter();
    writer.referenceLargeArrays();
    for (int length : payloadLengths) {
      List<Write> writes = List.of(new Write.PutRow(new byte[] {1}, new byte[length]));
      PreparedContent.CODEC.write(
          writer, PreparedContent.of(new Mutation(writes, List.of()), List.of()));
    }

    var reader = new ByteReader(writer.toByteArray());
    for (int length : payloadLengths) {
      Write write = PreparedContent.CODEC.read(reader).readMutation().writes().getFirst();
      assertThat(((Write.PutRow) write).payload()).hasSize(length);
    }
    assertThat(reader.getRemaining()).isZero();
  }
}
