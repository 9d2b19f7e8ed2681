package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.BlockRequiredException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.CandidateCache;
import io.kindb.sql.expression.LongCall;
import io.kindb.sql.role.Privileges;
import io.kindb.transaction.NestedStatements;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowLocks;
import io.kindb.transaction.RowReads;
import io.kindb.transaction.RowWrites;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a statement's plan, or of a correlated subquery's, with the values that it takes from
 * the enclosing query. Operators evaluate expressions only inside {@link #evaluateRows} and {@link
 * #evaluateOnce}, which wait for the subqueries and sequences that the expressions read.
 */
public final class Frame extends FrameMemory {
  static final @Nullable Object[] EMPTY_ROW = {};

  private static final long NO_ROW = -1;
  private static final Set<String> SETTING_FUNCTION_NAMES = Set.of("current_setting", "set_config");

  /** An evaluation cannot yield in the middle of a row, so its work, in characters, is limited. */
  private static final long MAX_ROW_WORK = 1 << 29;

  /** By nesting depth, how many rows of a batch may wait for reads at the same time. */
  private static final int[] CONCURRENT_ROW_COUNTS = {64, 4, 1};

  /** A function of one row. It may be called again, so its effects must follow its evaluations. */
  interface RowFunction<T> {
    @Nullable T apply(@Nullable Object[] row);
  }

  private final StatementExecution execution;
  private final @Nullable Object[] arguments;
  private final int depth;
  private @Nullable Frame parent;
  private @Nullable Set<Frame> openChildren;
  private @Nullable RowEvaluation evaluation;
  private @Nullable VolatileResults volatileResults;
  private List<@Nullable Object[]> workingRows = List.of();
  private boolean stableOrderRequired;
  private boolean callsOnDemand;
  private boolean changesSettingsOnDemand;

  /** The work of the row function that is in progress, or {@link #NO_ROW}. */
  private long rowWork = NO_ROW;

  Frame(StatementExecution execution, @Nullable Object[] arguments, int depth) {
    super(execution);
    this.execution = execution;
    this.arguments = arguments;
    this.depth = depth;
  }

  Frame openChild(@Nullable Object[] childArguments) {
    var child = new Frame(execution, childArguments, depth + 1);
    child.workingRows = workingRows;
    return addChild(child);
  }

  /** Returns a frame whose memory can be released before that of this one. */
  Frame openMemoryScope() {
    return openIteration(workingRows);
  }

  /** Returns a frame for one run of a recursive term, which reads {@code rows}. */
  Frame openIteration(List<@Nullable Object[]> rows) {
    var iteration = new Frame(execution, arguments, depth);
    iteration.workingRows = rows;
    return addChild(iteration);
  }

  private Frame addChild(Frame child) {
    child.stableOrderRequired = stableOrderRequired;
    child.parent = this;
    if (openChildren == null) {
      openChildren = new LinkedHashSet<>();
    }
    openChildren.add(child);
    return child;
  }

  List<@Nullable Object[]> getWorkingRows() {
    return workingRows;
  }

  /**
   * Releases the memory of this frame and its descendants. A read that is still in progress can
   * reserve more, so its owner closes the frame again afterwards.
   */
  void close() {
    if (openChildren != null) {
      List.copyOf(openChildren).forEach(Frame::close);
    }
    if (parent != null) {
      requireNonNull(parent.openChildren).remove(this);
    }
    releaseAllMemory();
  }

  public StatementExecution getExecution() {
    return execution;
  }

  @Override
  public SessionInputs getInputs() {
    return execution.getInputs();
  }

  @Override
  public void changeSetting(String name, @Nullable String value, boolean isLocal) {
    super.changeSetting(name, value, isLocal);
    execution.setInputs(getInputs().refreshSettings());
  }

  public RowAccess getRowAccess() {
    execution.checkRunning();
    return execution.getInvocation().rows();
  }

  /** Outside a transaction block, ends the statement so that it runs again in one. */
  public NestedStatements getNestedStatements() {
    NestedStatements nested = getRowAccess().findNestedStatements();
    if (nested == null) {
      throw new BlockRequiredException();
    }
    return nested;
  }

  RowReads getRowReads() {
    return getRowAccess().getReads();
  }

  RowLocks getRowLocks() {
    return getRowAccess().getLocks();
  }

  RowWrites getRowWrites() {
    return getRowAccess().getWrites();
  }

  /** Completes when the statement, which is still running, may have an effect that it can undo. */
  Promise<Unit> confirmCatalog() {
    return getRowAccess().confirmCatalog().map(this::checkRunning);
  }

  /**
   * Reads cluster state that no fence protects. A role's privilege for that comes from the catalog,
   * which is confirmed first. An administrator needs no reachable partition.
   */
  <T> Promise<T> readClusterState(Supplier<Promise<T>> read) {
    Promise<Unit> confirmed =
        getRoleId() == Privileges.ADMINISTRATOR_ID ? Promise.done() : confirmCatalog();
    return confirmed.then(_ -> getRowAccess().interruptOnCancel(read.get()));
  }

  /** As {@link #confirmCatalog}, for an effect that it cannot undo. */
  Promise<Unit> disableRetry() {
    return getRowAccess().disableRetry().map(this::checkRunning);
  }

  /** Returns {@code value}, unless the attempt that asked for it has ended. */
  public <T> T checkRunning(T value) {
    execution.checkRunning();
    return value;
  }

  /**
   * Declares that a result depends on the order of the scans that this frame opens from now on. If
   * its plan runs many times, every run must see the same order.
   */
  void requireStableOrder() {
    stableOrderRequired = !equals(execution.getRootFrame());
  }

  boolean isStableOrderRequired() {
    return stableOrderRequired;
  }

  /** Applies {@code function} to each row, and yields the non-null results in order. */
  <T> Promise<List<T>> evaluateRows(List<@Nullable Object[]> rows, RowFunction<T> function) {
    resetComputedBytes();
    var results = new ArrayList<T>(rows.size());
    if (execution.getSlots().isEmpty()) {
      return evaluateInOrder(rows, function, results);
    }
    // A call of nextval holds no memory while it waits, and a batch of them shares one request.
    return Batches.forEachSerially(
            execution.callsOnlyNextValue() ? List.of(rows) : splitForConcurrency(rows),
            chunk -> evaluateConcurrently(chunk, function, results))
        .map(_ -> results);
  }

  /** Needs a {@link RowEvaluation} only for a row that makes a long call or starts a new turn. */
  private <T> Promise<List<T>> evaluateInOrder(
      List<@Nullable Object[]> rows, RowFunction<T> function, List<T> results) {
    var calls = new VolatileResults();
    for (int index = 0; index < rows.size(); index++) {
      calls.truncate(0);
      if (!tryEvaluateRow(rows.get(index), function, calls, results)) {
        List<@Nullable Object[]> laterRows = rows.subList(index + 1, rows.size());
        return new RowEvaluation(this, rows.get(index), calls)
            .applyFunction(function)
            .then(
                result -> {
                  result.ifPresent(results::add);
                  return evaluateInOrder(laterRows, function, results);
                });
      }
    }
    return Promise.of(results);
  }

  private <T> boolean tryEvaluateRow(
      @Nullable Object[] row, RowFunction<T> function, VolatileResults calls, List<T> results) {
    if (execution.isIterationExhausted() || execution.hasExclusiveCall()) {
      return false;
    }
    try {
      T result = applyRestartable(function, row, calls);
      if (result != null) {
        results.add(result);
      }
      return true;
    } catch (RowEvaluation.Suspension _) {
      return false;
    }
  }

  /** Applies {@code function} for a caller that handles {@link RowEvaluation.Suspension}. */
  <T> @Nullable T applyRestartable(
      RowFunction<T> function, @Nullable Object[] row, VolatileResults calls) {
    VolatileResults enclosingCalls = volatileResults;
    volatileResults = calls;
    calls.rewind();
    long enclosingWork = rowWork;
    long enclosingBytes = getOperandBytes();
    rowWork = 0;
    setOperandBytes(0);
    try {
      return function.apply(row);
    } finally {
      rowWork = enclosingWork;
      setOperandBytes(enclosingBytes);
      releaseTemporaryBytes();
      volatileResults = enclosingCalls;
    }
  }

  private <T> Promise<Unit> evaluateConcurrently(
      List<@Nullable Object[]> rows, RowFunction<T> function, List<T> results) {
    var promises = new ArrayList<Promise<Optional<T>>>(rows.size());
    // Rows that wait for nothing but sequences reach their calls in order by themselves.
    boolean ordersEffects = !execution.callsOnlyNextValue();
    var evaluations = new ArrayList<RowEvaluation>(rows.size());
    if (rows.size() > 1) {
      execution.recordConcurrentRows();
    }
    RowEvaluation previous = null;
    for (@Nullable Object[] row : rows) {
      var current = new RowEvaluation(this, row, new VolatileResults());
      promises.add(
          ordersEffects ? current.applyAfter(previous, function) : current.applyFunction(function));
      evaluations.add(current);
      previous = current;
    }
    return Promise.all(promises)
        .recover(
            _ ->
                repeatRefusedRows(evaluations, function, promises).then(_ -> Promise.all(promises)))
        .map(
            values -> {
              values.forEach(value -> value.ifPresent(results::add));
              return Unit.VALUE;
            });
  }

  /**
   * The subqueries of concurrent rows share the statement's memory. So a row whose subquery
   * exceeded a limit runs again alone, and its result replaces the one in {@code results}. Its
   * function has had no effect yet.
   */
  private <T> Promise<Unit> repeatRefusedRows(
      List<RowEvaluation> evaluations,
      RowFunction<T> function,
      List<Promise<Optional<T>>> results) {
    boolean repeatable =
        evaluations.size() > 1 && execution.getSlots().stream().noneMatch(Slot::hasSideEffects);
    return Batches.forEachSerially(
        IntStream.range(0, repeatable ? evaluations.size() : 0).boxed().toList(),
        index -> {
          if (evaluations.get(index).hasRefusedSubquery()) {
            results.set(index, evaluations.get(index).applyFunction(function));
          }
          return results.get(index).map(_ -> Unit.VALUE);
        });
  }

  /** Applies {@code function}, whose result is not null, to the row that has no columns. */
  <T> Promise<T> evaluateOnce(RowFunction<T> function) {
    resetComputedBytes();
    var results = new ArrayList<T>(1);
    var calls = new VolatileResults();
    return execution.getSlots().isEmpty() && tryEvaluateRow(EMPTY_ROW, function, calls, results)
        ? Promise.of(results.getFirst())
        : new RowEvaluation(this, EMPTY_ROW, calls)
            .applyFunction(function)
            .map(Optional::orElseThrow);
  }

  @Nullable Object[] evaluateAll(List<BoundExpression> expressions, @Nullable Object[] row) {
    @Nullable Object[] values = new Object[expressions.size()];
    for (int index = 0; index < values.length; index++) {
      BoundExpression expression = expressions.get(index);
      values[index] = expression.evaluate(row, this);
      if (expression.createsValue()) {
        countComputedValue(values[index]);
      }
    }
    return values;
  }

  boolean hasSideEffects(BoundExpression expression) {
    return !Effects.collectEffects(execution.getSlots(), List.of(expression)).isEmpty();
  }

  /** See {@link Effects#requiresSingleRows}. */
  boolean requiresSingleRows(List<BoundExpression> expressions) {
    Effects effects = Effects.collectEffects(execution.getSlots(), expressions);
    return effects.requiresSingleRows(execution)
        || ((callsOnDemand || execution.ordersSessionState()) && !effects.calls().isEmpty())
        || (execution.ordersSessionState() && expressions.stream().anyMatch(Frame::mayUseSettings))
        || (changesSettingsOnDemand && expressions.stream().anyMatch(Frame::mayChangeSettings));
  }

  private static boolean mayUseSettings(BoundExpression expression) {
    return expression.containsMatch(
        node ->
            node instanceof BoundSlot
                || (node instanceof BoundCall call
                    && SETTING_FUNCTION_NAMES.contains(call.function().signature().name())));
  }

  /** A slot can be a subquery that calls {@code set_config}. */
  private static boolean mayChangeSettings(BoundExpression expression) {
    return expression.isVolatile() || expression.containsMatch(BoundSlot.class::isInstance);
  }

  /**
   * Declares that the consumer of this frame's rows may stop at any of them.
   *
   * @param changesSettings whether the calls may include {@code set_config}
   */
  public void requireCallsOnDemand(boolean changesSettings) {
    callsOnDemand = true;
    changesSettingsOnDemand = changesSettings;
  }

  boolean callsOnDemand() {
    return callsOnDemand;
  }

  /** Splits {@code items} into chunks whose reads may be in progress together. */
  <T> List<List<T>> splitForConcurrency(List<T> items) {
    return Batches.splitIntoChunks(
        items, execution.allowsConcurrentRows() ? getConcurrentRowCount() : 1);
  }

  boolean isOutermost() {
    return depth == 0;
  }

  int getConcurrentRowCount() {
    return CONCURRENT_ROW_COUNTS[Math.min(depth, CONCURRENT_ROW_COUNTS.length - 1)];
  }

  /** Sets the row evaluation that is in progress, and returns the previous one. */
  @Nullable RowEvaluation replaceEvaluation(@Nullable RowEvaluation newEvaluation) {
    RowEvaluation previous = evaluation;
    evaluation = newEvaluation;
    return previous;
  }

  /**
   * Passes the indexes below {@code count} to {@code action}, and yields whenever a turn is used
   * up.
   */
  Promise<Unit> forEachIndex(int count, IntConsumer action) {
    int[] index = {0};
    return Promise.repeatWhile(
        () -> {
          while (index[0] < count && !execution.isIterationExhausted()) {
            action.accept(index[0]++);
          }
          return index[0] < count
              ? execution.awaitNextIteration().map(_ -> checkRunning(true))
              : Promise.of(false);
        });
  }

  RowSource createSource(Iterator<@Nullable Object[]> rows) {
    return () -> {
      var batch = new ArrayList<@Nullable Object[]>();
      while (batch.size() < RowSource.BATCH_SIZE && !Batches.isFull(batch) && rows.hasNext()) {
        batch.add(rows.next());
      }
      return emitBatch(batch);
    };
  }

  /** Returns a source that converts each item to a row when it is read. */
  <T> RowSource createSource(Collection<T> items, Function<T, @Nullable Object[]> converter) {
    return createSource(items.stream().map(converter).iterator());
  }

  /** Yields {@code batch}, in a later turn if the statement has used up this one. */
  Promise<List<@Nullable Object[]>> emitBatch(List<@Nullable Object[]> batch) {
    return execution.recordProgress(batch.size()).map(_ -> batch);
  }

  /**
   * Yields the source that {@code opener} returns for each row. Their first reads run concurrently,
   * until those hold much memory. Each later source is opened when it is read.
   */
  Promise<List<RowSource>> openSources(
      List<@Nullable Object[]> rows, Function<@Nullable Object[], RowSource> opener) {
    long maxBytes = execution.getReservedBytes() + RowWindow.TARGET_BYTES;
    return evaluateRows(
        rows,
        row ->
            execution.getReservedBytes() < maxBytes
                ? opener.apply(row).prefetch()
                : openOnDemand(row, opener));
  }

  /** Returns a source that applies {@code opener} to {@code row} at its first read. */
  RowSource openOnDemand(@Nullable Object[] row, Function<@Nullable Object[], RowSource> opener) {
    return ConcatenatedSource.of(
        List.of(Collections.singletonList(row)),
        singleRow -> RowSource.defer(evaluateRows(singleRow, opener::apply).map(List::getFirst)));
  }

  @Override
  public void throwIfCancelled() {
    execution.checkRunning();
  }

  @Override
  public void recordWork(long characterCount) {
    execution.recordWork(characterCount);
    if (rowWork != NO_ROW) {
      rowWork += characterCount;
      if (rowWork > MAX_ROW_WORK) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the expressions of one row process more than " + MAX_ROW_WORK + " characters");
      }
    }
  }

  /** Returns the size of the current row's subquery results, which are reserved until it ends. */
  long getSubqueryBytes() {
    return evaluation == null ? 0 : evaluation.getSubqueryBytes();
  }

  @Override
  public @Nullable Object completeLongCall(LongCall call) {
    if (evaluation != null) {
      return evaluation.getLongCallResult(call);
    }
    if (rowWork != NO_ROW) {
      throw new RowEvaluation.Suspension();
    }
    return call.computeResultWithinLimit();
  }

  @Override
  public @Nullable Object completeVolatileCall(Supplier<@Nullable Object> call) {
    return volatileResults == null ? call.get() : volatileResults.getResult(call);
  }

  @Override
  public CandidateCache findCandidateCache() {
    return execution.getCandidateCache();
  }

  @Override
  public @Nullable Object getParameter(int index) {
    return execution.getInvocation().parameters()[index];
  }

  @Override
  public @Nullable Object getSlot(int index) {
    return switch (execution.getSlots().get(index)) {
      case Slot.Argument argument -> arguments[argument.index()];
      case Slot.Deferred deferred -> requireNonNull(evaluation).getDeferredValue(index, deferred);
    };
  }

  @Override
  public Catalog getCatalog() {
    return getExecution().getCatalogSchema().getCatalog(getNameScope().databaseId());
  }

  @Override
  public <T> T deriveFromCatalog(Function<Catalog, T> derivation) {
    return getExecution().getCatalogSchema().deriveValue(getNameScope().databaseId(), derivation);
  }
}
