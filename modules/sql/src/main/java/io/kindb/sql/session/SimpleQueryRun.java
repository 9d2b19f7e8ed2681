package io.kindb.sql.session;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.ReplicationCommand;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.parser.ReplicationParser;
import java.util.List;
import java.util.ListIterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One Query message, whose statements run in turn and share an implicit transaction. */
final class SimpleQueryRun {
  private static final @Nullable Object[] NO_PARAMETERS = {};
  private static final int STATEMENTS_PER_ITERATION = 64;

  private final SqlEngine engine;
  private final SessionState state;
  private final StatementDispatcher dispatcher;
  private final StatementTimer timer;
  private final Supplier<Interruption> interruptionRenewal;
  private Interruption interruption;

  /** {@code interruptionRenewal} replaces {@code interruption} as the target of cancel requests. */
  SimpleQueryRun(
      SqlEngine engine,
      SessionState state,
      StatementDispatcher dispatcher,
      StatementTimer timer,
      Interruption interruption,
      Supplier<Interruption> interruptionRenewal) {
    this.engine = engine;
    this.state = state;
    this.dispatcher = dispatcher;
    this.timer = timer;
    this.interruption = interruption;
    this.interruptionRenewal = interruptionRenewal;
  }

  Promise<Unit> executeStatements(String sql) {
    ReplicationCommand command =
        state.isReplicationConnection() ? ReplicationParser.parseCommand(sql) : null;
    if (command != null) {
      return executeReplicationCommand(command);
    }
    StatementTemplate template = StatementTemplate.extractTemplate(sql);
    CachedStatement shared = template == null ? null : engine.getCache().findTemplate(template);
    if (template != null && shared != null) {
      state.getOperationMemory().reserveTree(shared);
      state.getOperationMemory().reserveLiterals(template.literals().size());
      state.getActivity().setNormalizedQuery(shared.getNormalizedQuery(sql));
      var resolver = new TemplateResolver(sql, template, shared, engine.getCache(), state);
      return executeSimple(shared.getStatement(), resolver, true);
    }
    return engine
        .getCache()
        .loadStatements(StatementCache.Key.ofQuery(sql), /* reused= */ false)
        .then(
            statements -> {
              if (statements.size() == 1) {
                state
                    .getActivity()
                    .setNormalizedQuery(statements.getFirst().getNormalizedQuery(sql));
              }
              return executeSerially(statements);
            });
  }

  private Promise<Unit> executeReplicationCommand(ReplicationCommand command) {
    timer.cancelTimeout();
    return state
        .getReplication()
        .executeCommand(command, interruption)
        .map(result -> new ResultSender(state, result))
        .then(sender -> sendResult(sender, /* last= */ true));
  }

  private Promise<Unit> executeSerially(List<CachedStatement> statements) {
    if (statements.isEmpty()) {
      return dispatcher
          .commitImplicit(interruption)
          .map(
              unit -> {
                state.getClient().completeEmptyQuery();
                return unit;
              });
    }
    ListIterator<CachedStatement> remaining = statements.listIterator();
    return Promise.repeatWhile(
        () -> {
          if (statements.size() > 1) {
            // The previous statement has succeeded despite its timeout, as a commit does.
            if (timer.hasExpired() && state.getBlock().isAutocommit() && !state.isClosed()) {
              interruption = interruptionRenewal.get();
            }
            // A further transaction has the query's time, and its id derives from its own
            // microsecond.
            if (remaining.hasPrevious() && state.getBlock().isAutocommit()) {
              state.startStatement(state.getStatementStartMicros() + 1);
            }
            state.getBlock().beginImplicit();
            timer.restartTimeout(interruption);
          }
          CachedStatement cached = remaining.next();
          state.getOperationMemory().reserveTree(cached);
          PlanRun.PlanResolver resolver =
              (scope, schema) ->
                  new PlanRun.ResolvedPlan(cached.getPlan(scope, schema), NO_PARAMETERS);
          return executeSimple(cached.getStatement(), resolver, !remaining.hasNext())
              .then(
                  _ ->
                      remaining.hasNext() && remaining.nextIndex() % STATEMENTS_PER_ITERATION == 0
                          ? yieldLoop()
                          : Promise.done())
              .map(_ -> remaining.hasNext());
        });
  }

  /** Lets other sessions run, and waits until the client has read enough of the results. */
  private Promise<Unit> yieldLoop() {
    var nextIteration = new Promise<Unit>();
    engine.getServices().loop().executeNextIteration(() -> nextIteration.complete(Unit.VALUE));
    return nextIteration.then(
        _ -> state.isClosed() ? Promise.done() : state.getClient().awaitWritable());
  }

  /** The last statement of a query is reported as complete only after the commit. */
  private Promise<Unit> executeSimple(
      Statement statement, PlanRun.PlanResolver resolver, boolean last) {
    return dispatcher
        .startStatement(statement, resolver, interruption)
        .then(sender -> sendResult(sender, last));
  }

  private Promise<Unit> sendResult(ResultSender sender, boolean last) {
    return sender
        .sendRows(0)
        .then(_ -> last ? dispatcher.commitImplicit(interruption) : Promise.done())
        .map(
            unit -> {
              sender.completeCommand();
              return unit;
            });
  }
}
