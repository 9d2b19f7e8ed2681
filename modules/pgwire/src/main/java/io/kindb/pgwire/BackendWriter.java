package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.ByteWriter;
import io.kindb.sql.session.CancelKey;
import io.kindb.sql.session.ResultColumn;
import io.kindb.sql.session.SessionClient;
import io.kindb.sql.session.TransactionStatus;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the backend messages other than DataRow. */
record BackendWriter(OutputBuffer output) {
  /** The messages that have no body. */
  enum EmptyMessage {
    PARSE_COMPLETE('1'),
    BIND_COMPLETE('2'),
    CLOSE_COMPLETE('3'),
    NO_DATA('n'),
    PORTAL_SUSPENDED('s'),
    EMPTY_QUERY_RESPONSE('I'),
    COPY_DONE('c');

    private final char type;

    EmptyMessage(char type) {
      this.type = type;
    }
  }

  /** The kinds of Authentication message. */
  enum AuthenticationStep {
    OK(0),
    SASL(10),
    SASL_CONTINUE(11),
    SASL_FINAL(12);

    private final int code;

    AuthenticationStep(int code) {
      this.code = code;
    }
  }

  void writeEmptyMessage(EmptyMessage message) {
    output.beginMessage(message.type);
    output.endMessage();
  }

  void writeAuthentication(AuthenticationStep step, String data) {
    ByteWriter message = output.beginMessage('R');
    message.writeInt(step.code);
    message.writeRaw(data.getBytes(StandardCharsets.UTF_8));
    output.endMessage();
  }

  /** Tells the client that only minor version 0 is served, without the protocol options named. */
  void writeNegotiateProtocolVersion(List<String> unknownOptions) {
    ByteWriter message = output.beginMessage('v');
    message.writeInt(3 << Short.SIZE);
    message.writeInt(unknownOptions.size());
    unknownOptions.forEach(option -> output.writeString(message, option));
    output.endMessage();
  }

  void writeBackendKeyData(CancelKey key) {
    ByteWriter message = output.beginMessage('K');
    message.writeInt(key.processId());
    message.writeInt(key.secret());
    output.endMessage();
  }

  void writeParameterStatus(String name, String value) {
    ByteWriter message = output.beginMessage('S');
    output.writeString(message, name);
    output.writeString(message, value);
    output.endMessage();
  }

  void writeReadyForQuery(TransactionStatus status) {
    char code =
        switch (status) {
          case IDLE -> 'I';
          case IN_BLOCK -> 'T';
          case FAILED -> 'E';
        };
    output.beginMessage('Z').writeByte(code);
    output.endMessage();
  }

  void writeCommandComplete(String commandTag) {
    output.writeString(output.beginMessage('C'), commandTag);
    output.endMessage();
  }

  void writeParameterDescription(List<Integer> typeOids) {
    ByteWriter message = output.beginMessage('t');
    message.writeShort(typeOids.size());
    typeOids.forEach(message::writeInt);
    output.endMessage();
  }

  /** Writes RowDescription, or NoData if {@code columns} is null. */
  void writeRowDescription(@Nullable List<ResultColumn> columns, short[] formats) {
    if (columns == null) {
      writeEmptyMessage(EmptyMessage.NO_DATA);
      return;
    }
    ByteWriter message = output.beginMessage('T');
    message.writeShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      ResultColumn column = columns.get(index);
      output.writeString(message, column.name());
      message.writeInt(column.tableId());
      message.writeShort(column.columnNumber());
      message.writeInt(column.typeOid());
      message.writeShort(column.type().getLength());
      message.writeInt(column.typeModifier());
      message.writeShort(FormatCodes.isBinary(formats, index) ? 1 : 0);
    }
    output.endMessage();
  }

  /** {@code type} is that of CopyInResponse, CopyOutResponse or CopyBothResponse. */
  void writeCopyResponse(char type, int columnCount, boolean binary) {
    int formatCode = binary ? 1 : 0;
    ByteWriter message = output.beginMessage(type);
    message.writeByte(formatCode);
    message.writeShort(columnCount);
    for (int index = 0; index < columnCount; index++) {
      message.writeShort(formatCode);
    }
    output.endMessage();
  }

  void writeCopyData(byte[] data, int length) {
    output.beginMessage('d').writeRaw(data, 0, length);
    output.endMessage();
  }

  void writeError(SqlException error) {
    writeReport('E', "ERROR", error);
  }

  /** Writes an error that ends the connection. */
  void writeFatalError(SqlException error) {
    writeReport('E', "FATAL", error);
  }

  void writeNotice(SessionClient.Severity severity, SqlException notice) {
    writeReport('N', severity.name(), notice);
  }

  private void writeReport(char type, String severity, SqlException report) {
    ByteWriter message = output.beginMessage(type);
    writeField(message, 'S', severity);
    writeField(message, 'V', severity);
    writeField(message, 'C', report.getCode());
    writeField(message, 'M', String.valueOf(report.getMessage()));
    report.getFields().forEach((field, text) -> writeField(message, getFieldCode(field), text));
    message.writeByte(0);
    output.endMessage();
  }

  private void writeField(ByteWriter message, char code, String text) {
    message.writeByte(code);
    output.writeString(message, text);
  }

  private static char getFieldCode(SqlException.Field field) {
    return switch (field) {
      case DETAIL -> 'D';
      case HINT -> 'H';
      case POSITION -> 'P';
      case CONTEXT -> 'W';
      case SCHEMA -> 's';
      case TABLE -> 't';
      case COLUMN -> 'c';
      case CONSTRAINT -> 'n';
      case ROUTINE -> 'R';
    };
  }
}
