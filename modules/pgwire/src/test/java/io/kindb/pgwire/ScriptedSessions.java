package io.kindb.pgwire;

import io.kindb.catalog.Role;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.session.CancelKey;
import io.kindb.sql.session.Session;
import io.kindb.sql.session.SessionClient;
import io.kindb.sql.session.SessionFactory;
import java.util.Map;
import java.util.function.Consumer;

/** Opens {@link ScriptedSession}s, of which the last can be canceled. Used on one thread. */
final class ScriptedSessions implements SessionFactory {
  Promise<Unit> loginPrepared = Promise.done();
  MemoryBudget budget = new MemoryBudget(256 << 20);

  private final Consumer<ScriptedSession> listener;
  private ScriptedSession lastSession;

  ScriptedSessions(Consumer<ScriptedSession> listener) {
    this.listener = listener;
  }

  @Override
  public Promise<Runnable> reserveConnection(Role role) {
    return Promise.of(() -> {});
  }

  @Override
  public Promise<Unit> prepareLogin(String userName) {
    return loginPrepared;
  }

  @Override
  public Role findRole(String userName) {
    return null;
  }

  @Override
  public Session openSession(
      Role role, Map<String, String> startupParameters, SessionClient client) {
    lastSession = new ScriptedSession(startupParameters, client, budget.createConnectionAccount(0));
    listener.accept(lastSession);
    return lastSession;
  }

  @Override
  public Promise<Boolean> cancelStatement(CancelKey key) {
    boolean isKnown = key.equals(lastSession.cancelKey);
    if (isKnown) {
      lastSession.cancel();
    }
    return Promise.of(isKnown);
  }
}
