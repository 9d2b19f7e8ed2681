package io.kindb.pgwire;

import io.kindb.runtime.ByteWriter;
import io.kindb.sql.session.ResultColumn;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the DataRow messages of one result set. */
final class RowEncoder {
  private static final int NULL_LENGTH = -1;

  private final TypeCodec[] codecs;
  private final short[] formats;
  private final ZoneId zone;
  private final ByteWriter binaryValue = new ByteWriter();

  RowEncoder(List<ResultColumn> columns, short[] formats, ZoneId zone) {
    FormatCodes.checkCount(formats, columns.size());
    codecs = new TypeCodec[columns.size()];
    Arrays.setAll(codecs, index -> TypeCodec.of(SqlType.fromOid(columns.get(index).typeOid())));
    this.formats = formats;
    this.zone = zone;
  }

  /** Writes a whole row, or nothing if a value cannot be encoded. */
  void writeRow(OutputBuffer output, @Nullable Object[] values) {
    ByteBuf message = output.beginMessage('D').writeShort(codecs.length);
    for (int index = 0; index < codecs.length; index++) {
      writeValue(message, index, values[index]);
    }
    output.endMessage(message);
  }

  private void writeValue(ByteBuf message, int columnIndex, @Nullable Object value) {
    if (value == null) {
      message.writeInt(NULL_LENGTH);
    } else if (FormatCodes.isBinary(formats, columnIndex)) {
      binaryValue.truncate(0);
      codecs[columnIndex].writeBinary(binaryValue, value);
      message
          .writeInt(binaryValue.getSize())
          .writeBytes(binaryValue.getBuffer(), 0, binaryValue.getSize());
    } else {
      int lengthIndex = message.writerIndex();
      int length =
          ByteBufUtil.writeUtf8(message.writeInt(0), codecs[columnIndex].formatText(value, zone));
      message.setInt(lengthIndex, length);
    }
  }
}
