package io.kindb.sql.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.type.OutputStyle;
import java.time.ZoneId;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The context of an expression that reads its session, but no parameter, slot or catalog. */
public class SessionEvaluation implements EvaluationContext {
  private final ExecutionServices services;
  private final SessionContext session;

  public SessionEvaluation(ExecutionServices services, SessionContext session) {
    this.services = services;
    this.session = session;
  }

  SessionInputs getInputs() {
    return session;
  }

  final SessionContext getSession() {
    return session;
  }

  @Override
  public @Nullable Object getParameter(int index) {
    throw SqlException.createUnsupported("a parameter outside a query");
  }

  @Override
  public @Nullable Object getSlot(int index) {
    throw SqlException.createUnsupported("a subquery outside a query");
  }

  @Override
  public Catalog getCatalog() {
    throw SqlException.createUnsupported("a catalog function outside a query");
  }

  @Override
  public ZoneId getTimeZone() {
    return getInputs().getTimeZone();
  }

  @Override
  public OutputStyle getOutputStyle() {
    return getInputs().getOutputStyle();
  }

  @Override
  public long getTransactionStartMicros() {
    return getInputs().getTransactionStartMicros();
  }

  @Override
  public long getStatementStartMicros() {
    return getInputs().getStatementStartMicros();
  }

  @Override
  public long getWallClockMicros() {
    return services.wallClockMicros().getAsLong();
  }

  @Override
  public RandomGenerator getRandom() {
    return services.loop().getRandom();
  }

  @Override
  public String getUserName() {
    return session.getUserName();
  }

  @Override
  public @Nullable String findDefinerName() {
    return session.isInDefinerCall() ? Privileges.OWNER_NAME : null;
  }

  @Override
  public int getRoleId() {
    return session.getRoleId();
  }

  @Override
  public Catalog getRoleCatalog() {
    return session.getRoleCatalog();
  }

  @Override
  public String getDatabaseName() {
    return session.getDatabaseName();
  }

  @Override
  public List<Statement.DeclareCursor> listCursors() {
    return session.listCursors();
  }

  @Override
  public int getProcessId() {
    return session.getProcessId();
  }

  @Override
  public @Nullable String findSetting(String name) {
    return getInputs().findSetting(name);
  }

  @Override
  public void sendWarning(SqlException warning) {
    session.sendWarning(warning);
  }

  @Override
  public void sendNotice(String message) {
    session.sendNotice(message);
  }

  @Override
  public void changeSetting(String name, @Nullable String value, boolean isLocal) {
    session.changeSetting(name, value, isLocal);
  }

  @Override
  public NameScope getNameScope() {
    return getInputs().getNameScope();
  }
}
