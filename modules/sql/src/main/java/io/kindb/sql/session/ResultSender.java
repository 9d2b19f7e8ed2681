package io.kindb.sql.session;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.copy.CopyFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends one statement's result to the client, in one or more steps, at the client's pace. */
final class ResultSender {
  private final SessionState state;
  private final StatementResult result;
  private List<@Nullable Object[]> batch = List.of();
  private int position;
  private long sentRowCount;
  private boolean ended;
  private boolean waitInterrupted;

  ResultSender(SessionState state, StatementResult result) {
    this.state = state;
    this.result = result;
  }

  /** Sends up to {@code rowLimit} rows, or all if that is 0. Yields true if rows may remain. */
  Promise<Boolean> sendRows(int rowLimit) {
    List<ResultColumn> columns = result.columns();
    sentRowCount = 0;
    if (columns == null) {
      return Promise.of(false);
    }
    CopyFormat copyFormat = result.copyFormat();
    if (copyFormat != null) {
      var writer = new CopyOutWriter(state, copyFormat, columns);
      return sendBatches(Long.MAX_VALUE, writer::writeRow)
          .map(
              _ -> {
                state.getClient().endCopyOut();
                return false;
              });
    }
    SessionClient client = state.getClient();
    client.beginRows(columns);
    return sendBatches(rowLimit == 0 ? Long.MAX_VALUE : rowLimit, client::sendRow).map(_ -> !ended);
  }

  void completeCommand() {
    state.getClient().completeCommand(result.tagFormatter().apply(sentRowCount));
  }

  /** The next batch is requested only once the client has taken this one. */
  private Promise<Unit> sendBatches(long rowLimit, Consumer<@Nullable Object[]> rowConsumer) {
    return Promise.repeatWhile(
        () -> {
          while (position < batch.size() && sentRowCount < rowLimit) {
            rowConsumer.accept(batch.get(position++));
            sentRowCount++;
            Promise<Unit> writable =
                waitInterrupted || state.isClosed()
                    ? Promise.done()
                    : state.getClient().awaitWritable();
            if (!writable.isDone()) {
              return writable.handle(_ -> Promise.of(true), _ -> continueWithoutWaiting());
            }
          }
          if (ended || sentRowCount == rowLimit) {
            return Promise.of(false);
          }
          batch = List.of();
          return result.rows().readBatch().map(this::acceptBatch);
        });
  }

  /** A write may have committed, so only a statement that is still running fails, by itself. */
  private Promise<Boolean> continueWithoutWaiting() {
    waitInterrupted = true;
    return Promise.of(true);
  }

  private boolean acceptBatch(List<@Nullable Object[]> rows) {
    batch = rows;
    position = 0;
    ended = rows.isEmpty();
    return !ended;
  }
}
