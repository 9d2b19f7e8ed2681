package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.pgwire.BackendWriter.EmptyMessage;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.session.PortalDescription;
import io.kindb.sql.session.Session;
import io.kindb.sql.session.StatementDescription;
import io.kindb.sql.session.TransactionStatus;
import io.kindb.sql.text.ClientEncoding;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the messages of the simple and extended query protocols to session operations.
 *
 * <p>Invariant: each Query and each Sync is answered by exactly one ReadyForQuery. After an error
 * in any other message, all messages up to the next Sync are skipped.
 */
final class QueryProcessor {
  private static final Logger LOG = LoggerFactory.getLogger(QueryProcessor.class);

  private static final int MAX_GROUP_SIZE = 256;

  /** A group's first Bind is followed at least by an Execute, a Bind and an Execute. */
  private static final int MIN_GROUP_MESSAGE_COUNT = 3;

  private final Session session;
  private final SessionEndpoint endpoint;
  private final BackendWriter writer;
  private final InputQueue input;
  private final ParameterMemory parameterMemory;
  private boolean skipsUntilSync;
  private boolean isReady = true;
  private boolean needsFlush;

  /** The queued Binds that have been announced to the session. */
  private int announcedBindCount;

  QueryProcessor(
      Session session, SessionEndpoint endpoint, BackendWriter writer, InputQueue input) {
    parameterMemory = new ParameterMemory(session.getAccount());
    this.input = input;
    this.session = session;
    this.endpoint = endpoint;
    this.writer = writer;
    writer.output().setEncoding(() -> session.getOutputStyle().encoding());
  }

  /** Starts to process {@code message}. The caller passes the outcome to {@link #finishMessage}. */
  Promise<?> startMessage(FrontendMessage message, boolean syncFollows) {
    if (isSync(message)) {
      skipsUntilSync = false;
    }
    try {
      return skipsUntilSync ? Promise.done() : dispatchMessage(message, syncFollows);
    } catch (RuntimeException failure) {
      return Promise.failed(failure);
    }
  }

  void finishMessage(FrontendMessage message, @Nullable RuntimeException failure) {
    endpoint.reset();
    if (failure != null) {
      announcedBindCount = 0;
      session.abortTransaction();
      writer.writeError(convertFailure(failure));
      skipsUntilSync = !endsBatch(message);
      needsFlush = true;
    }
    boolean endsBatch = !skipsUntilSync && endsBatch(message);
    isReady = endsBatch || (isReady && !skipsUntilSync && !beginsBatch(message));
    if (endsBatch) {
      writer.writeReadyForQuery(session.getTransactionStatus());
      needsFlush = true;
    }
  }

  /** Returns whether the client waits for a response that was written since the last call. */
  boolean takeFlushRequest() {
    boolean requested = needsFlush;
    needsFlush = false;
    return requested;
  }

  /** Returns whether the last response was ReadyForQuery outside a transaction block. */
  boolean isIdle() {
    return isReady && session.getTransactionStatus() == TransactionStatus.IDLE;
  }

  /**
   * Returns the error for the client. Any failure other than a SQL error is a defect, and is
   * logged.
   */
  static SqlException convertFailure(RuntimeException failure) {
    if (failure instanceof SqlException error) {
      return error;
    }
    LOG.error("A client's request failed unexpectedly", failure);
    return new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
  }

  private Promise<?> dispatchMessage(FrontendMessage message, boolean syncFollows) {
    return switch (message) {
      case FrontendMessage.Query(byte[] sql) -> {
        endpoint.expectSimpleResults(session::getOutputStyle);
        yield session.executeQuery(decodeText(sql));
      }
      case FrontendMessage.Parse(String name, byte[] sql, int[] typeOids) ->
          session
              .prepare(name, decodeText(sql), typeOids)
              .then(_ -> acknowledge(EmptyMessage.PARSE_COMPLETE));
      case FrontendMessage.Bind bind -> startBind(bind);
      case FrontendMessage.Describe describe -> describeObject(describe);
      case FrontendMessage.Execute(String portalName, int rowLimit) -> {
        endpoint.expectPortalResults(
            session.describePortal(portalName).resultFormats(), session.getOutputStyle());
        Promise<Boolean> execution = session.execute(portalName, rowLimit, syncFollows);
        yield rowLimit == 0
            ? execution
            : execution.then(
                isSuspended ->
                    isSuspended ? acknowledge(EmptyMessage.PORTAL_SUSPENDED) : Promise.done());
      }
      case FrontendMessage.Close close -> closeObject(close);
      case FrontendMessage.Sync _ -> session.sync();
      case FrontendMessage.Flush _ -> session.flush().andFinally(() -> needsFlush = true);
      // The remainder of a COPY that has already failed.
      case FrontendMessage.CopyData _, FrontendMessage.CopyDone _, FrontendMessage.CopyFail _ ->
          Promise.done();
      case FrontendMessage.Rejected(char type, SqlException error) when type == 'P' -> {
        // The name was not decoded, and a later Bind must not run the earlier unnamed statement.
        session.closeStatement("");
        yield Promise.failed(error);
      }
      case FrontendMessage.Rejected rejected ->
          rejected.type() == 'd' ? Promise.done() : Promise.failed(rejected.error());
      case FrontendMessage.HandshakeMessage _,
          FrontendMessage.Terminate _,
          FrontendMessage.FramingError _ ->
          throw new IllegalArgumentException("not a query message: " + message);
    };
  }

  private Promise<Unit> startBind(FrontendMessage.Bind bind) {
    @Nullable Object[] parameters;
    try {
      parameters = decodeParameters(bind);
    } catch (SqlException error) {
      parameterMemory.releaseMemory();
      return session.confirmDescription(bind.statementName()).then(_ -> Promise.failed(error));
    }
    if (announcedBindCount > 0) {
      announcedBindCount--;
    } else if (input.getMessageCount() >= MIN_GROUP_MESSAGE_COUNT
        && session.isInsert(bind.statementName())) {
      return announceBinds(bind, parameters)
          .andFinally(parameterMemory::releaseMemory)
          .then(_ -> bindPortal(bind, parameters));
    }
    return bindPortal(bind, parameters);
  }

  private Promise<Unit> bindPortal(FrontendMessage.Bind bind, @Nullable Object[] parameters) {
    parameterMemory.releaseMemory();
    session.bind(bind.portalName(), bind.statementName(), parameters, bind.resultFormats());
    return acknowledge(EmptyMessage.BIND_COMPLETE);
  }

  /** Lets the session run a batch of executions together. */
  private Promise<Unit> announceBinds(
      FrontendMessage.Bind first, @Nullable Object[] firstParameters) {
    var parameterRows = new ArrayList<@Nullable Object[]>();
    for (FrontendMessage.Bind bind : input.listExecutedBinds(first, MAX_GROUP_SIZE)) {
      try {
        parameterRows.add(parameterRows.isEmpty() ? firstParameters : decodeParameters(bind));
      } catch (SqlException _) {
        break; // That Bind is decoded alone when its turn comes, and reports any error then.
      }
    }
    if (parameterRows.size() < 2) {
      return Promise.done();
    }
    announcedBindCount = parameterRows.size() - 1;
    return session.executeAhead(first.statementName(), parameterRows);
  }

  /** Validates the whole message, so that no error in it surfaces after its write commits. */
  private @Nullable Object[] decodeParameters(FrontendMessage.Bind bind) {
    StatementDescription statement = session.describeStatement(bind.statementName());
    List<SqlType> types = statement.parameterTypes();
    if (bind.parameters().size() != types.size()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
              .formatted(bind.parameters().size(), bind.statementName(), types.size()));
    }
    FormatCodes.checkCount(bind.parameterFormats(), types.size());
    if (statement.columns() != null) {
      FormatCodes.checkCount(bind.resultFormats(), statement.columns().size());
      BinaryText.checkColumns(
          statement.columns(), bind.resultFormats(), session.getOutputStyle().encoding());
    }
    @Nullable Object[] values = new Object[types.size()];
    for (int index = 0; index < values.length; index++) {
      byte[] bytes = bind.parameters().get(index);
      if (bytes != null) {
        boolean isBinary = FormatCodes.isBinary(bind.parameterFormats(), index);
        parameterMemory.reserveForDecoding(types.get(index), bytes, isBinary);
        TypeCodec codec =
            TypeCodec.ofParameter(types.get(index))
                .withArrayInputLimit(parameterMemory.getRemainingBytes());
        values[index] =
            parameterMemory.countValue(
                isBinary
                    ? codec.parseBinary(convertBinary(types.get(index), bytes))
                    : codec.parseText(decodeText(bytes), session.getOutputStyle().zone()));
      }
    }
    return values;
  }

  private String decodeText(byte[] bytes) {
    return session.getOutputStyle().encoding().decode(bytes);
  }

  private byte[] convertBinary(SqlType type, byte[] bytes) {
    ClientEncoding encoding = session.getOutputStyle().encoding();
    return BinaryText.needsConversion(type, encoding) ? encoding.convertToUtf8(bytes) : bytes;
  }

  private Promise<Unit> describeObject(FrontendMessage.Describe describe) {
    if (describe.isPortal()) {
      PortalDescription portal = session.describePortal(describe.name());
      writer.writeRowDescription(portal.columns(), portal.resultFormats());
      return Promise.done();
    }
    StatementDescription statement = session.describeStatement(describe.name());
    return session
        .confirmResultColumns(describe.name())
        .map(
            unit -> {
              writer.writeParameterDescription(statement.parameterTypeOids());
              writer.writeRowDescription(statement.columns(), FormatCodes.ALL_TEXT);
              return unit;
            });
  }

  private Promise<Unit> closeObject(FrontendMessage.Close close) {
    if (close.isPortal()) {
      session.closePortal(close.name());
    } else {
      session.closeStatement(close.name());
    }
    return acknowledge(EmptyMessage.CLOSE_COMPLETE);
  }

  private Promise<Unit> acknowledge(EmptyMessage response) {
    writer.writeEmptyMessage(response);
    return Promise.done();
  }

  private static boolean isSync(FrontendMessage message) {
    return message instanceof FrontendMessage.Sync
        || (message instanceof FrontendMessage.Rejected rejected && rejected.type() == 'S');
  }

  /** Returns whether an idle session is in an implicit transaction after {@code message}. */
  private static boolean beginsBatch(FrontendMessage message) {
    return message instanceof FrontendMessage.Parse
        || message instanceof FrontendMessage.Bind
        || message instanceof FrontendMessage.Describe
        || message instanceof FrontendMessage.Execute;
  }

  /** Returns whether the response to {@code message} ends with ReadyForQuery. */
  private static boolean endsBatch(FrontendMessage message) {
    return isSync(message)
        || message instanceof FrontendMessage.Query
        || (message instanceof FrontendMessage.Rejected rejected
            && (rejected.type() == 'Q' || rejected.type() == 'F'));
  }
}
