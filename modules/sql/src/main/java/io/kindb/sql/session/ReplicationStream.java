package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.stream.DecodedTransaction;
import io.kindb.control.stream.SlotReader;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.ExecutionServices;
import io.kindb.sql.pgoutput.PgOutputEncoder;
import java.util.ListIterator;
import java.util.function.Supplier;

/**
 * The COPY in both directions that follows START_REPLICATION: changes go out, and confirmations
 * come in.
 */
final class ReplicationStream {
  private static final long KEEPALIVE_INTERVAL_MILLIS = 500;
  private static final long STORE_INTERVAL_MILLIS = 500;
  private static final long REPLY_TIMEOUT_MILLIS = 60_000;
  private static final int CHANGES_PER_ITERATION = 512;
  private static final int FLUSHED_LSN_OFFSET = 1 + Long.BYTES;

  private final SessionState state;
  private final EventLoop loop;
  private final SlotReader reader;
  private final PgOutputEncoder encoder;
  private final Promise<Unit> end;

  /**
   * Starts at the confirmed LSN, as in PostgreSQL, although the reader may first decode earlier
   * transactions. A subscriber records no progress for those of a table that it is still copying,
   * so only a keepalive tells it up to which LSN that table's own slot must supply them.
   */
  private long sentLsn;

  private long lastReplyMillis;

  /** {@code end} fails on cancellation. */
  ReplicationStream(
      SessionState state,
      ExecutionServices services,
      SlotReader reader,
      boolean isBinary,
      Promise<Unit> end) {
    this.state = state;
    this.reader = reader;
    this.end = end;
    sentLsn = reader.getConfirmedLsn();
    loop = services.loop();
    lastReplyMillis = loop.getMonotonicMillis();
    encoder =
        new PgOutputEncoder(
            state.getOutputStyle(),
            isBinary,
            services.wallClockMicros(),
            message -> state.getClient().sendCopyData(message.getBuffer(), message.getSize()));
  }

  /** Completes when the client has ended the COPY, and its position is stored. */
  Promise<Unit> runToEnd() {
    if (!end.isDone()) {
      if (!state.getOutputStyle().encoding().isUtf8()) {
        throw SqlException.createUnsupported(
            "replication in the client encoding " + state.getOutputStyle().encoding());
      }
      state.getClient().beginCopyBoth();
    }
    repeatUntilEnd(this::readReply);
    repeatUntilEnd(this::sendTransactions);
    repeatUntilEnd(this::sendKeepalive);
    repeatUntilEnd(this::storePosition);
    return end.handle(
        _ -> reader.close(),
        failure ->
            reader.close().handle(_ -> Promise.failed(failure), _ -> Promise.failed(failure)));
  }

  private void repeatUntilEnd(Supplier<Promise<Unit>> step) {
    Promise.repeatWhile(() -> end.isDone() ? Promise.of(false) : step.get().map(_ -> true))
        .forwardTo(end);
  }

  private Promise<Unit> readReply() {
    return state
        .getClient()
        .readCopyData()
        .map(
            message -> {
              lastReplyMillis = loop.getMonotonicMillis();
              if (message.length == 0) {
                end.complete(Unit.VALUE);
              } else if (message[0] == 'r' && message.length >= FLUSHED_LSN_OFFSET + Long.BYTES) {
                reader.confirmLsn(Bytes.getLong(message, FLUSHED_LSN_OFFSET));
              } else if (message[0] != 'h') {
                throw new SqlException(
                    SqlState.PROTOCOL_VIOLATION,
                    "unexpected replication message of type %d and length %d"
                        .formatted(message[0], message.length));
              }
              return Unit.VALUE;
            });
  }

  private Promise<Unit> sendTransactions() {
    state.getReplication().checkPrivilege();
    state.getClient().flushOutput();
    boolean[] isConfirmed = {false};
    return reader
        .readTransactions(
            transaction -> {
              // The call has read all its transactions, which may follow a revocation.
              Promise<Unit> confirmation =
                  isConfirmed[0] ? Promise.done() : state.getReplication().confirmPrivilege();
              isConfirmed[0] = true;
              return confirmation.then(_ -> sendTransaction(transaction));
            })
        .map(
            lsn -> {
              sentLsn = Math.max(sentLsn, lsn);
              return Unit.VALUE;
            });
  }

  private Promise<Unit> sendTransaction(DecodedTransaction transaction) {
    ListIterator<DecodedTransaction.Change> changes = transaction.changes().listIterator();
    return Promise.repeatWhile(
        () -> {
          if (end.isDone()) {
            throw Interruption.createError("the end of the replication stream");
          }
          if (changes.nextIndex() == 0) {
            encoder.writeBegin(transaction);
          }
          if (changes.hasNext()) {
            encoder.writeChange(changes.next());
          }
          if (!changes.hasNext() && !transaction.isContinued()) {
            encoder.writeCommit(transaction.source());
          }
          return (changes.nextIndex() % CHANGES_PER_ITERATION == 0
                  ? Slices.awaitNextIteration(loop)
                  : state.getClient().awaitWritable())
              .map(_ -> changes.hasNext());
        });
  }

  private Promise<Unit> sendKeepalive() {
    long silenceMillis = loop.getMonotonicMillis() - lastReplyMillis;
    if (silenceMillis > REPLY_TIMEOUT_MILLIS) {
      state
          .getClient()
          .disconnect(
              new SqlException(
                  SqlState.CONNECTION_FAILURE,
                  "terminating the connection because its replication client was silent for %d ms"
                      .formatted(silenceMillis)));
    } else {
      encoder.writeKeepalive(sentLsn, silenceMillis > REPLY_TIMEOUT_MILLIS / 2);
      state.getClient().flushOutput();
    }
    return loop.sleep(KEEPALIVE_INTERVAL_MILLIS);
  }

  /** The stream outlasts an outage of the partition that stores the slots. */
  private Promise<Unit> storePosition() {
    return reader
        .storePosition()
        .recover(
            failure ->
                failure instanceof SqlException error
                        && error.getSqlState() == SqlState.SERIALIZATION_FAILURE
                    ? Promise.done()
                    : Promise.failed(failure))
        .then(_ -> loop.sleep(STORE_INTERVAL_MILLIS));
  }
}
