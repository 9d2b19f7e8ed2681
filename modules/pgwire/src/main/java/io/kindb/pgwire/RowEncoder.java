package io.kindb.pgwire;

import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.sql.session.ResultColumn;
import io.kindb.sql.text.ClientEncoding;
import io.kindb.sql.text.Utf8;
import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the DataRow messages of one result set. */
final class RowEncoder {
  private static final int NULL_LENGTH = -1;

  private final TypeCodec[] codecs;
  private final short[] formats;
  private final boolean[] convertsBinary;
  private final ZoneId zone;
  private final ClientEncoding encoding;

  RowEncoder(List<ResultColumn> columns, short[] formats, OutputStyle style) {
    codecs = new TypeCodec[columns.size()];
    Arrays.setAll(codecs, index -> style.getCodec(columns.get(index).type()));
    this.formats = formats;
    zone = style.zone();
    encoding = style.encoding();
    convertsBinary = new boolean[codecs.length];
    for (int index = 0; index < codecs.length; index++) {
      convertsBinary[index] =
          FormatCodes.isBinary(formats, index)
              && BinaryText.needsConversion(columns.get(index).type(), encoding);
    }
  }

  /** Writes a whole row, or nothing if a value cannot be encoded. */
  void writeRow(OutputBuffer output, @Nullable Object[] values) {
    ByteWriter row = output.beginMessage('D');
    row.writeShort(codecs.length);
    for (int index = 0; index < codecs.length; index++) {
      writeValue(row, index, values[index]);
    }
    output.endMessage();
  }

  private void writeValue(ByteWriter row, int columnIndex, @Nullable Object value) {
    row.writeInt(NULL_LENGTH);
    if (value == null) {
      return;
    }
    int valueOffset = row.getSize();
    if (FormatCodes.isBinary(formats, columnIndex)) {
      codecs[columnIndex].writeBinary(row, value);
      if (convertsBinary[columnIndex]) {
        String text = Utf8.decode(row.getBuffer(), valueOffset, row.getSize() - valueOffset);
        row.truncate(valueOffset);
        row.writeRaw(encoding.encode(text));
      }
    } else {
      row.writeRaw(encoding.encode(codecs[columnIndex].formatText(value, zone)));
    }
    Bytes.setInt(row.getBuffer(), valueOffset - Integer.BYTES, row.getSize() - valueOffset);
  }
}
