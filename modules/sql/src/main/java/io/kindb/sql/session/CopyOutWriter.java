package io.kindb.sql.session;

import io.kindb.runtime.ByteWriter;
import io.kindb.sql.copy.BinaryCopyEncoder;
import io.kindb.sql.copy.CopyEncoder;
import io.kindb.sql.copy.CopyFormat;
import io.kindb.sql.ddl.DumpMarkers;
import io.kindb.sql.text.ClientEncoding;
import io.kindb.sql.text.Utf8;
import io.kindb.sql.type.TypeCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the rows of COPY TO STDOUT. Creating it starts the COPY and writes its header. */
final class CopyOutWriter {
  private final SessionState state;
  private final ClientEncoding encoding;
  private final CopyEncoder encoder;
  private final @Nullable BinaryCopyEncoder binaryEncoder;
  private final List<TypeCodec> codecs;

  CopyOutWriter(SessionState state, CopyFormat format, List<ResultColumn> columns) {
    this.state = state;
    encoding = format.resolveEncoding(state.getOutputStyle().encoding());
    encoder = new CopyEncoder(format);
    boolean isDumping = "on".equals(state.findSetting(DumpMarkers.DUMPING_SETTING));
    codecs =
        columns.stream()
            .map(column -> state.getOutputStyle().getCodec(column.type()))
            .map(codec -> isDumping ? codec.withDumpLimits() : codec)
            .toList();
    state.getClient().beginCopyOut(columns.size(), format.binary());
    binaryEncoder = format.binary() ? new BinaryCopyEncoder(codecs) : null;
    if (format.header() != CopyFormat.Header.ABSENT) {
      sendLine(encoder.encodeHeader(columns.stream().map(ResultColumn::name).toList()));
    }
  }

  void writeRow(@Nullable Object[] row) {
    if (binaryEncoder != null) {
      sendLine(binaryEncoder.encodeRow(row));
      return;
    }
    sendLine(encodeTextRow(row));
  }

  /** The fields are garbage before the line is copied for sending. */
  private ByteWriter encodeTextRow(@Nullable Object[] row) {
    @Nullable String[] fields = new String[codecs.size()];
    for (int index = 0; index < fields.length; index++) {
      fields[index] =
          row[index] == null ? null : codecs.get(index).formatText(row[index], state.getTimeZone());
    }
    return encoder.encodeRow(fields);
  }

  void endCopy() {
    if (binaryEncoder != null) {
      sendLine(binaryEncoder.encodeTrailer());
    }
    state.getClient().endCopyOut();
  }

  private void sendLine(ByteWriter line) {
    if (encoding.isUtf8()) {
      state.getClient().sendCopyData(line.getBuffer(), line.getSize());
      return;
    }
    byte[] bytes = encoding.encode(Utf8.decode(line.getBuffer(), 0, line.getSize()));
    state.getClient().sendCopyData(bytes, bytes.length);
  }
}
