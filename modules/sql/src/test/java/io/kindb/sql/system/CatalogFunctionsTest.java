package io.kindb.sql.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.control.ClusterInspector;
import io.kindb.control.NodeStatus;
import io.kindb.control.PartitionStatus;
import io.kindb.control.SchemaChangeStatus;
import io.kindb.partition.protocol.SequenceCounter;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.sql.activity.ActivityCollector;
import io.kindb.sql.activity.ActivitySource;
import io.kindb.sql.ddl.CatalogConstraint;
import io.kindb.sql.ddl.DdlFixture;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.transaction.audit.AuditReport;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogFunctionsTest {
  private final DdlFixture fixture =
      new DdlFixture()
          .executeStatements(
              """
              CREATE TABLE "Parents" (a serial, b text, PRIMARY KEY (a, b));
              CREATE TABLE children (a int, b text, "order" int, CONSTRAINT children_key UNIQUE (b, "order"));
              ALTER TABLE children ADD CONSTRAINT positive CHECK ("order" > 0) NOT VALID,
                ADD CONSTRAINT parent FOREIGN KEY (a, b) REFERENCES "Parents"
                  ON DELETE SET NULL (a) ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED;
              """);

  /** The expected values are PostgreSQL's. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      nullValues = "NULL",
      textBlock =
          """
      'public."Parents"'::regclass => "Parents"
      'Children'::regclass::oid::regclass => children
      'pg_class'::regclass::oid => 1259
      'information_schema.tables'::regclass => information_schema.tables
      to_regclass('missing') => NULL
      'int4[]'::regtype => integer[]
      2200::regnamespace => public
          pg_size_pretty(10239) => 10239 bytes
          pg_size_pretty(123456789) => 118 MB
      format_type(1043, 14) => character varying(10)
      format_type(1184, NULL) => timestamp with time zone
      pg_table_is_visible('children'::regclass) => t
      pg_get_serial_sequence('"Parents"', 'a') => public."Parents_a_seq"
      pg_get_serial_sequence('children', 'a') => NULL
      pg_get_indexdef('"Parents_pkey"'::regclass) => CREATE UNIQUE INDEX "Parents_pkey" ON public."Parents" USING btree (a, b)
      pg_get_indexdef('children_key'::regclass, 2, true) => "order"
      pg_get_indexdef('children'::regclass) => NULL
      """)
  void evaluatesFunction(String sql, @Nullable String expectedText) {
    assertThat(evaluateAsText(sql)).isEqualTo(expectedText);
  }

  @Test
  void formatsConstraintDefinitions() {
    assertThat(
            CatalogConstraint.streamConstraints(fixture.getCatalog())
                .map(
                    constraint ->
                        evaluateAsText(
                            "pg_get_constraintdef(%d)"
                                .formatted(Oids.getConstraintOid(constraint)))))
        .containsExactly(
            "PRIMARY KEY (a, b)",
            "UNIQUE (b, \"order\")",
            "CHECK ((\"order\" > 0)) NOT VALID",
            "FOREIGN KEY (a, b) REFERENCES \"Parents\"(a, b) ON UPDATE CASCADE ON DELETE SET NULL (a) DEFERRABLE INITIALLY DEFERRED");
  }

  @Test
  void refusesCastOfUnknownRelation() {
    assertThatThrownBy(() -> evaluateAsText("'missing'::regclass"))
        .hasMessage("relation \"missing\" does not exist");
  }

  /** Formatting fails for a value whose Java class does not match its column's type. */
  @Test
  void producesValuesOfDeclaredTypes() {
    var sources =
        new SystemSources(
            new IdleInspector(),
            () -> Promise.of(List.of()),
            (_, _) -> Promise.of(new AuditReport(0, 0, 1, 0, List.of(), 0)),
            _ -> Promise.of(new SequenceCounter(1, true, 0)),
            new IdleActivity(),
            _ -> Promise.of(Map.of()),
            () -> Promise.of(List.of()),
            /* deletes= */ null,
            List.of());
    int valueCount = 0;
    for (RelationDefinition<?> definition : SystemRelations.getDefinitions()) {
      if (definition.isStreamed()) {
        continue; // It needs a cluster, which PendingDeleteKeysTest has.
      }
      VirtualTable table =
          requireNonNull(new SystemRelations(sources).findTable(definition.getName()));
      Iterable<@Nullable Object[]> rows =
          table.isDerivedFromCatalog()
              ? () -> table.iterateRows(fixture.getContext())
              : table.readRows(fixture.getContext()).getValue();
      for (@Nullable Object[] row : rows) {
        for (int index = 0; index < row.length; index++) {
          valueCount +=
              formatValue(table.getColumns().get(index).type(), row[index]) == null ? 0 : 1;
        }
      }
    }
    assertThat(valueCount).isPositive();
  }

  private @Nullable String evaluateAsText(String sql) {
    BoundExpression expression =
        new ExpressionBinder(DdlFixture.FUNCTIONS, ParameterTypes.createEmpty(), BindingScope.EMPTY)
            .bind(SqlParser.parseExpression(sql));
    return formatValue(expression.type(), expression.evaluate(new Object[0], fixture.getContext()));
  }

  private static @Nullable String formatValue(SqlType type, @Nullable Object value) {
    return value == null ? null : TypeCodec.of(type).formatText(value, ZoneOffset.UTC);
  }

  private static final class IdleInspector implements ClusterInspector {
    @Override
    public Promise<byte[]> fetchEncryptionKey() {
      return new Promise<>();
    }

    @Override
    public Promise<Optional<Integer>> countPendingMoves() {
      return Promise.of(Optional.empty());
    }

    @Override
    public Promise<List<NodeStatus>> listNodes() {
      return Promise.of(
          List.of(
              new NodeStatus(
                  1,
                  new NodeAddress("127.0.0.1", 5433),
                  "a",
                  "live",
                  1,
                  1,
                  1,
                  true,
                  2,
                  List.of(),
                  List.of(),
                  new NodeStatus.Resources(1, 1, 1))));
    }

    @Override
    public Promise<List<PartitionStatus>> listPartitions() {
      return Promise.of(List.of(new PartitionStatus(1, 1, List.of(1), "ready", 1, null)));
    }

    @Override
    public Promise<List<SchemaChangeStatus>> listSchemaChanges() {
      return Promise.of(
          List.of(new SchemaChangeStatus(1, "DROP TABLE t", "succeeded", 1, null, null)));
    }
  }

  private static final class IdleActivity implements ActivitySource {
    @Override
    public Promise<ActivityCollector.SessionList> listSessions() {
      return Promise.of(new ActivityCollector.SessionList(List.of(), new TreeSet<>(), true));
    }

    @Override
    public Promise<ActivityCollector.SessionList> listSessionsWithLocks() {
      return listSessions();
    }

    @Override
    public Promise<ActivityCollector.QueryList> listQueries(boolean resets) {
      return Promise.of(new ActivityCollector.QueryList(List.of(), new TreeSet<>()));
    }

    @Override
    public Promise<ActivityCollector.IndexScans> countIndexScans() {
      return Promise.of(new ActivityCollector.IndexScans(Map.of(), true));
    }
  }
}
