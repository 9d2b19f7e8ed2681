package io.kindb.pgwire;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.pgwire.BackendWriter.EmptyMessage;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.session.ResultColumn;
import io.kindb.sql.session.SessionClient;
import io.kindb.sql.type.OutputStyle;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The connection as its session sees it: a sink of results and a source of COPY data. */
final class SessionEndpoint implements SessionClient {
  /** The endpoint's connection. */
  interface Owner {
    /** Called when the session starts to wait for COPY data. */
    void updateTimeout();

    void terminate(SqlException error);
  }

  private final Owner owner;
  private final Channel channel;
  private final BackendWriter writer;
  private final InputQueue input;
  private @Nullable Function<List<ResultColumn>, RowEncoder> beginResultSet;
  private @Nullable RowEncoder rowEncoder;
  private @Nullable Promise<Unit> writability;
  private @Nullable Promise<byte[]> copyChunk;
  private long copiedByteCount;

  SessionEndpoint(Owner owner, Channel channel, BackendWriter writer, InputQueue input) {
    this.owner = owner;
    this.channel = channel;
    this.writer = writer;
    this.input = input;
  }

  /** Prepares for a simple query, whose result sets are in text and are described first. */
  void expectSimpleResults(Supplier<OutputStyle> getStyle) {
    beginResultSet =
        columns -> {
          writer.writeRowDescription(columns, FormatCodes.ALL_TEXT);
          return new RowEncoder(columns, FormatCodes.ALL_TEXT, getStyle.get());
        };
  }

  void expectPortalResults(short[] formats, OutputStyle style) {
    beginResultSet = columns -> new RowEncoder(columns, formats, style);
  }

  /** Forgets the state of the operation that has ended, including a wait that it abandoned. */
  void reset() {
    rowEncoder = null;
    copiedByteCount = 0;
    writability = null;
    copyChunk = null;
  }

  /** Completes the session's wait for input or for buffer space, if that is now possible. */
  void resumeSession() {
    Promise<Unit> waiter = writability;
    if (waiter != null && channel.isWritable()) {
      writability = null;
      waiter.complete(Unit.VALUE);
    }
    Promise<byte[]> reader = copyChunk;
    if (reader != null) {
      copyChunk = null;
      readCopyData().forwardTo(reader);
    }
  }

  /** Returns the size of the data that the running COPY has received. */
  long getCopiedByteCount() {
    return copiedByteCount;
  }

  boolean isAwaitingCopyData() {
    return copyChunk != null;
  }

  @Override
  public @Nullable String findHost() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toAddressString(address.getAddress())
        : null;
  }

  @Override
  public void disconnect(SqlException reason) {
    owner.terminate(reason);
  }

  @Override
  public void interruptWait(SqlException reason) {
    Promise<?> waiter = writability != null ? writability : copyChunk;
    writability = null;
    copyChunk = null;
    if (waiter != null) {
      waiter.fail(reason);
    }
  }

  @Override
  public void beginRows(List<ResultColumn> columns) {
    rowEncoder = requireNonNull(beginResultSet).apply(columns);
  }

  @Override
  public void sendRow(@Nullable Object[] values) {
    requireNonNull(rowEncoder).writeRow(writer.output(), values);
  }

  @Override
  public Promise<Unit> awaitWritable() {
    if (channel.isWritable()) {
      return Promise.done();
    }
    if (writability == null) {
      writability = new Promise<>();
    }
    return writability;
  }

  @Override
  public void completeCommand(String commandTag) {
    writer.writeCommandComplete(commandTag);
  }

  @Override
  public void completeEmptyQuery() {
    writer.writeEmptyMessage(EmptyMessage.EMPTY_QUERY_RESPONSE);
  }

  @Override
  public void sendNotice(Severity severity, SqlException notice) {
    writer.writeNotice(severity, notice);
    writer.output().flush();
  }

  @Override
  public void reportParameter(String name, String value) {
    writer.writeParameterStatus(name, value);
  }

  @Override
  public void beginCopyIn(int columnCount, boolean binary) {
    writer.writeCopyResponse('G', columnCount, binary);
    writer.output().flush();
  }

  @Override
  public Promise<byte[]> readCopyData() {
    while (true) {
      switch (input.poll()) {
        case null -> {
          copyChunk = new Promise<>();
          owner.updateTimeout();
          return copyChunk;
        }
        case FrontendMessage.CopyData(byte[] data) when data.length > 0 -> {
          copiedByteCount += data.length;
          return Promise.of(data);
        }
        // Clients send Sync and Flush before they learn that the statement is a COPY.
        case FrontendMessage.CopyData _, FrontendMessage.Sync _, FrontendMessage.Flush _ -> {}
        case FrontendMessage.CopyDone _ -> {
          return Promise.of(new byte[0]);
        }
        case FrontendMessage other -> {
          return Promise.failed(createCopyError(other));
        }
      }
    }
  }

  @Override
  public void beginCopyOut(int columnCount, boolean binary) {
    writer.writeCopyResponse('H', columnCount, binary);
  }

  @Override
  public void beginCopyBoth() {
    writer.writeCopyResponse('W', 0, false);
  }

  @Override
  public void flushOutput() {
    writer.output().flush();
  }

  @Override
  public void sendCopyData(byte[] line, int length) {
    writer.writeCopyData(line, length);
  }

  @Override
  public void endCopyOut() {
    writer.writeEmptyMessage(EmptyMessage.COPY_DONE);
  }

  private static SqlException createCopyError(FrontendMessage message) {
    return switch (message) {
      case FrontendMessage.CopyFail(String reason) ->
          new SqlException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + reason);
      case FrontendMessage.Rejected rejected -> rejected.error();
      default ->
          new SqlException(
              SqlState.PROTOCOL_VIOLATION,
              "unexpected "
                  + message.getClass().getSimpleName()
                  + " message during COPY from stdin");
    };
  }
}
