package io.kindb.pgwire;

import static io.kindb.pgwire.OutputBuffer.writeString;

import io.kindb.catalog.SqlException;
import io.kindb.sql.session.CancelKey;
import io.kindb.sql.session.ResultColumn;
import io.kindb.sql.session.SessionClient;
import io.kindb.sql.session.TransactionStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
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
    output.endMessage(output.beginMessage(message.type));
  }

  void writeAuthentication(AuthenticationStep step, String data) {
    ByteBuf message = output.beginMessage('R').writeInt(step.code);
    ByteBufUtil.writeUtf8(message, data);
    output.endMessage(message);
  }

  /** Tells the client that only minor version 0 is served, without the protocol options named. */
  void writeNegotiateProtocolVersion(List<String> unknownOptions) {
    ByteBuf message =
        output.beginMessage('v').writeInt(3 << Short.SIZE).writeInt(unknownOptions.size());
    unknownOptions.forEach(option -> writeString(message, option));
    output.endMessage(message);
  }

  void writeBackendKeyData(CancelKey key) {
    output.endMessage(output.beginMessage('K').writeInt(key.processId()).writeInt(key.secret()));
  }

  void writeParameterStatus(String name, String value) {
    ByteBuf message = output.beginMessage('S');
    writeString(message, name);
    writeString(message, value);
    output.endMessage(message);
  }

  void writeReadyForQuery(TransactionStatus status) {
    char code =
        switch (status) {
          case IDLE -> 'I';
          case IN_BLOCK -> 'T';
          case FAILED -> 'E';
        };
    output.endMessage(output.beginMessage('Z').writeByte(code));
  }

  void writeCommandComplete(String commandTag) {
    ByteBuf message = output.beginMessage('C');
    writeString(message, commandTag);
    output.endMessage(message);
  }

  void writeParameterDescription(List<Integer> typeOids) {
    ByteBuf message = output.beginMessage('t').writeShort(typeOids.size());
    typeOids.forEach(message::writeInt);
    output.endMessage(message);
  }

  /** Writes RowDescription, or NoData if {@code columns} is null. */
  void writeRowDescription(@Nullable List<ResultColumn> columns, short[] formats) {
    if (columns == null) {
      writeEmptyMessage(EmptyMessage.NO_DATA);
      return;
    }
    ByteBuf message = output.beginMessage('T').writeShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      ResultColumn column = columns.get(index);
      writeString(message, column.name());
      message
          .writeInt(column.tableId())
          .writeShort(column.columnNumber())
          .writeInt(column.typeOid());
      message.writeShort(column.type().getLength()).writeInt(column.typeModifier());
      message.writeShort(FormatCodes.isBinary(formats, index) ? 1 : 0);
    }
    output.endMessage(message);
  }

  /** Writes CopyInResponse or CopyOutResponse, with the text format overall and for each column. */
  void writeCopyResponse(boolean isCopyIn, int columnCount) {
    output.endMessage(
        output
            .beginMessage(isCopyIn ? 'G' : 'H')
            .writeByte(0)
            .writeShort(columnCount)
            .writeZero(columnCount * Short.BYTES));
  }

  void writeCopyData(byte[] data, int length) {
    output.endMessage(output.beginMessage('d').writeBytes(data, 0, length));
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
    ByteBuf message = output.beginMessage(type);
    writeString(message.writeByte('S'), severity);
    writeString(message.writeByte('V'), severity);
    writeString(message.writeByte('C'), report.getSqlState().getCode());
    writeString(message.writeByte('M'), String.valueOf(report.getMessage()));
    report
        .getFields()
        .forEach((field, text) -> writeString(message.writeByte(getFieldCode(field)), text));
    if (report.getFields().containsKey(SqlException.Field.TABLE)) {
      writeString(message.writeByte('s'), "public");
    }
    output.endMessage(message.writeByte(0));
  }

  private static char getFieldCode(SqlException.Field field) {
    return switch (field) {
      case DETAIL -> 'D';
      case HINT -> 'H';
      case POSITION -> 'P';
      case CONTEXT -> 'W';
      case TABLE -> 't';
      case COLUMN -> 'c';
      case CONSTRAINT -> 'n';
      case ROUTINE -> 'R';
    };
  }
}
