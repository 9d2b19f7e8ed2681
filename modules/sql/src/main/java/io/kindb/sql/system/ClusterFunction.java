package io.kindb.sql.system;

import io.kindb.catalog.Role;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A built-in function whose result comes from other nodes. A null argument gives null.
 *
 * @param isIrreversible whether a call has an effect that its statement must not repeat
 */
public record ClusterFunction(
    List<SqlType> parameterTypes, SqlType resultType, boolean isIrreversible, Body body) {
  ClusterFunction(List<SqlType> parameterTypes, SqlType resultType, Body body) {
    this(parameterTypes, resultType, /* isIrreversible= */ false, body);
  }

  /** Computes the result. */
  public interface Body {
    Promise<Optional<Object>> computeResult(List<Object> arguments, EvaluationContext context);
  }

  static @Nullable ClusterFunction findByName(String name, SystemSources sources) {
    return switch (name) {
      case "pg_stat_statements_reset" ->
          new ClusterFunction(
              List.of(), SqlType.VOID, (_, context) -> resetQueries(sources, context));
      case "kindb_encryption_key" ->
          new ClusterFunction(
              List.of(), SqlType.BYTEA, (_, context) -> fetchEncryptionKey(sources, context));
      case UndoFunction.NAME -> UndoFunction.createFunction(sources);
      default -> SizeFunctions.findByName(name, sources);
    };
  }

  private static Promise<Optional<Object>> fetchEncryptionKey(
      SystemSources sources, EvaluationContext context) {
    Privileges.of(context)
        .checkPrivilege(Role.Privilege.SUPERUSER, "function kindb_encryption_key");
    return sources.inspector().fetchEncryptionKey().map(Optional::of);
  }

  private static Promise<Optional<Object>> resetQueries(
      SystemSources sources, EvaluationContext context) {
    Privileges.of(context)
        .checkPrivilege(Role.Privilege.SUPERUSER, "function pg_stat_statements_reset");
    return sources
        .activity()
        .listQueries(/* resets= */ true)
        .map(
            found -> {
              ActivityViews.warnOfMissingNodes("resets", found.unreachableNodeIds(), context);
              return Optional.of("");
            });
  }
}
