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
  private final HoldableRows source;
  private List<@Nullable Object[]> batch = List.of();
  private int position;
  private long sentRowCount;
  private boolean ended;
  private boolean waitInterrupted;

  ResultSender(SessionState state, StatementResult result) {
    this.state = state;
    this.result = result;
    source = new HoldableRows(result.rows());
  }

  HoldableRows getSource() {
    return source;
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
                writer.endCopy();
                return false;
              });
    }
    SessionClient client = state.getClient();
    client.beginRows(columns);
    return sendBatches(rowLimit == 0 ? Long.MAX_VALUE : rowLimit, client::sendRow);
  }

  /** Yields up to {@code maxCount} of the next rows without sending them, or none at the end. */
  Promise<List<@Nullable Object[]>> takeRows(long maxCount) {
    if (ended || maxCount == 0) {
      return Promise.of(List.of());
    }
    if (position == batch.size()) {
      batch = List.of();
      position = 0;
      return source.readBatch().map(this::acceptBatch).then(_ -> takeRows(maxCount));
    }
    int start = position;
    position += (int) Math.min(maxCount, batch.size() - start);
    return Promise.of(batch.subList(start, position));
  }

  void completeCommand() {
    String commandTag = result.tagFormatter().apply(sentRowCount);
    state.getActivity().recordCommand(commandTag);
    state.getClient().completeCommand(commandTag);
  }

  /** Yields true if rows may remain. Most results are sent without a wait. */
  private Promise<Boolean> sendBatches(long rowLimit, Consumer<@Nullable Object[]> rowConsumer) {
    Promise<Boolean> wait = sendAvailableRows(rowLimit, rowConsumer);
    if (wait.isDone()) {
      return Promise.of(!ended);
    }
    return wait.then(_ -> Promise.repeatWhile(() -> sendAvailableRows(rowLimit, rowConsumer)))
        .map(_ -> !ended);
  }

  /**
   * Returns false at the limit or the end. Otherwise it has to wait, and then yields true. The next
   * batch is requested only once the client has taken this one.
   */
  private Promise<Boolean> sendAvailableRows(
      long rowLimit, Consumer<@Nullable Object[]> rowConsumer) {
    while (!ended && sentRowCount < rowLimit) {
      if (position == batch.size()) {
        batch = List.of();
        position = 0;
        Promise<List<@Nullable Object[]>> nextBatch = source.readBatch();
        if (!nextBatch.isDone()) {
          return nextBatch.map(this::acceptBatch);
        }
        acceptBatch(nextBatch.getValue());
        continue;
      }
      rowConsumer.accept(batch.get(position++));
      sentRowCount++;
      Promise<Unit> writable =
          waitInterrupted || state.isClosed() ? Promise.done() : state.getClient().awaitWritable();
      if (!writable.isDone()) {
        return writable.handle(_ -> Promise.of(true), _ -> continueWithoutWaiting());
      }
    }
    return Promise.of(false);
  }

  /** A write may have committed, so only a statement that is still running fails, by itself. */
  private Promise<Boolean> continueWithoutWaiting() {
    waitInterrupted = true;
    return Promise.of(true);
  }

  private boolean acceptBatch(List<@Nullable Object[]> rows) {
    batch = rows;
    ended = rows.isEmpty();
    return !ended;
  }
}
