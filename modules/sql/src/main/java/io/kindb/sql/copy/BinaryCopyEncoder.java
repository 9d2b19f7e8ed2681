package io.kindb.sql.copy;

import io.kindb.runtime.ByteWriter;
import io.kindb.sql.type.TypeCodec;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the binary format of COPY TO. Each result is valid until the next call. */
public final class BinaryCopyEncoder {
  private final List<TypeCodec> codecs;
  private final ByteWriter output = new ByteWriter();
  private boolean headerWritten;

  public BinaryCopyEncoder(List<TypeCodec> codecs) {
    this.codecs = codecs;
  }

  static byte[] createSignature() {
    return "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
  }

  public ByteWriter encodeRow(@Nullable Object[] row) {
    beginMessage(codecs.size());
    for (int index = 0; index < codecs.size(); index++) {
      codecs.get(index).writeField(output, row[index]);
    }
    return output;
  }

  public ByteWriter encodeTrailer() {
    beginMessage(-1);
    return output;
  }

  /** Drivers expect the header in the message of the first row, as PostgreSQL sends it. */
  private void beginMessage(int fieldCount) {
    output.truncate(0);
    if (!headerWritten) {
      headerWritten = true;
      output.writeRaw(createSignature());
      output.writeInt(0); // The flags.
      output.writeInt(0); // The length of the header extension.
    }
    output.writeShort(fieldCount);
  }
}
