package io.kindb.sql.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.Promise;
import io.kindb.sql.activity.SessionActivity;
import io.kindb.sql.ast.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of a session that its statements read and change. */
public interface SessionContext extends SessionInputs {
  String getUserName();

  /** Returns whether a SECURITY DEFINER function is running. */
  boolean isInDefinerCall();

  /** Returns the current settings, with the start times of {@code times}. */
  SessionInputs copyInputs(SessionInputs times);

  /** Returns the id of the session's role in the catalog, or 0 for an administrator. */
  int getRoleId();

  /** Returns the node's newest catalog, which has the role's privileges. */
  Catalog getRoleCatalog();

  String getDatabaseName();

  /** Returns the number that identifies this session in the cluster. */
  int getProcessId();

  /**
   * Cancels the statement of the session with {@code processId}, or ends that session if {@code
   * terminates}. Sends a warning and yields false if the signal was not delivered.
   */
  Promise<Boolean> signalSession(int processId, boolean terminates);

  /** Yields the process ids of the sessions whose locks a session of any node waits for. */
  Promise<List<Integer>> listBlockers(int processId);

  /** Acts as SET, or as SET LOCAL if {@code local}. */
  void changeSetting(String name, @Nullable String value, boolean local);

  /** Throws 25006 in a read-only transaction, and 42501 for a role that may not write. */
  void checkSequenceWrite(Sequence sequence, Catalog catalog, boolean isNextValue);

  void sendWarning(SqlException warning);

  void sendNotice(String message);

  SessionActivity getActivity();

  SessionSequences getSequenceValues();

  SessionLocks getAdvisoryLocks();

  SessionSlots getReplication();

  /** Returns the parent of the memory accounts of all the session's statements. */
  ConnectionAccount getAccount();

  LockSettings getLockSettings();

  List<Statement.DeclareCursor> listCursors();
}
