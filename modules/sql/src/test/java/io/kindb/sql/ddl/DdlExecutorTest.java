package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.DataType;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteReader;
import org.junit.jupiter.api.Test;

class DdlExecutorTest {
  private final DdlFixture fixture = new DdlFixture();

  @Test
  void choosesPostgresqlNames() {
    fixture.executeStatements(
        """
        CREATE TABLE t (id serial UNIQUE PRIMARY KEY, a int UNIQUE CHECK (a > 0) CHECK (a < 9) REFERENCES t,
          CHECK (a <> id), UNIQUE (a, id));
        CREATE INDEX ON t (a);
        CREATE INDEX ON t (a);
        """);

    assertThat(fixture.listRelationNames())
        .containsExactly("t", "t_pkey", "t_a_key", "t_a_id_key", "t_a_idx", "t_a_idx1", "t_id_seq");
    assertThat(fixture.listConstraintNames())
        .containsExactly(
            "t_pkey", "t_a_key", "t_a_id_key", "t_a_check", "t_a_check1", "t_check", "t_a_fkey");
  }

  @Test
  void shortensLongNames() {
    fixture.executeStatements(
        "CREATE TABLE %s (%s int UNIQUE)".formatted("t".repeat(60), "c".repeat(40)));

    assertThat(fixture.listConstraintNames())
        .containsExactly("t".repeat(29) + "_" + "c".repeat(29) + "_key");
  }

  @Test
  void ordersForeignKeyColumnsAsReferencedKey() {
    fixture.executeStatements(
        """
        CREATE TABLE p (a int, b text, PRIMARY KEY (a, b));
        CREATE TABLE c (x varchar, y bigint, FOREIGN KEY (x, y) REFERENCES p (b, a) ON DELETE SET NULL (x) NOT VALID);
        """);

    ForeignKey key = fixture.getCatalog().foreignKeys().getFirst();
    assertThat(key.childColumnIds()).containsExactly(1, 0);
    assertThat(key.parentColumnIds()).containsExactly(0, 1);
    assertThat(key.nulledColumnIds()).containsExactly(0);
    assertThat(key.referencesPrimaryKey()).isTrue();
    assertThat(key.validated()).isTrue();
  }

  @Test
  void replacesHiddenKeyWithPrimaryKey() {
    fixture.executeStatements("CREATE TABLE t (a int)");
    assertThat(fixture.getTable("t").primaryKeyColumnIds()).containsExactly(1);
    assertThat(fixture.listRelationNames()).containsExactly("t");

    fixture.executeStatements("ALTER TABLE t ADD PRIMARY KEY (a)");

    assertThat(fixture.getTable("t").primaryKeyColumnIds()).containsExactly(0);
    assertThat(fixture.getTable("t").columns().get(1).state()).isEqualTo(ElementState.DROPPED);
    assertThat(fixture.getColumn("t", "a").notNull()).isTrue();
  }

  @Test
  void appliesDropsBeforeAdditions() {
    fixture.executeStatements(
        """
        CREATE TABLE t (id int PRIMARY KEY, a int CONSTRAINT c REFERENCES t);
        ALTER TABLE t ADD CONSTRAINT c FOREIGN KEY (b) REFERENCES t ON DELETE CASCADE NOT VALID, ADD b int, DROP CONSTRAINT c;
        """);

    assertThat(fixture.getCatalog().foreignKeys())
        .singleElement()
        .matches(key -> key.onDelete() == ReferentialAction.CASCADE && !key.validated());

    fixture.executeStatements("ALTER TABLE t VALIDATE CONSTRAINT c");

    assertThat(fixture.getCatalog().foreignKeys()).singleElement().matches(ForeignKey::validated);
  }

  @Test
  void allowsSecondSetNullConstraintOnSameColumnsAndParent() {
    fixture.executeStatements(
        """
        CREATE TABLE t (id int PRIMARY KEY, a int REFERENCES t ON DELETE SET NULL);
        ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES t ON DELETE CASCADE;
        """);

    assertThat(fixture.listConstraintNames()).containsExactly("t_pkey", "t_a_fkey", "t_a_fkey1");
  }

  @Test
  void storesAddedColumnsDefaultForExistingRows() {
    fixture.executeStatements(
        "CREATE TABLE t (a int); ALTER TABLE t ADD b bigint NOT NULL DEFAULT 6 * 7; ALTER TABLE t ALTER b DROP DEFAULT");

    Column column = fixture.getColumn("t", "b");
    assertThat(
            ValueCodec.readValue(
                new ByteReader(requireNonNull(column.missingValue())), DataType.BIGINT))
        .isEqualTo(42L);
    assertThat(column.defaultExpression()).isNull();
  }

  @Test
  void rewritesStoredTextOnRename() {
    fixture.executeStatements(
        """
        CREATE SEQUENCE s;
        CREATE TABLE t (a text CHECK (t.a <> 'a'), b int DEFAULT nextval('public.S') + 1);
        ALTER TABLE t RENAME a TO "Order";
        ALTER TABLE t RENAME TO u;
        ALTER SEQUENCE s RENAME TO "S";
        """);

    assertThat(fixture.getTable("u").checks().getFirst().expression())
        .isEqualTo("(\"Order\" <> 'a')");
    assertThat(fixture.getColumn("u", "b").defaultExpression())
        .isEqualTo("(nextval('\"S\"'::regclass) + 1)");
  }

  @Test
  void defersOnlyRegclassNamesWithoutASchema() {
    assertThat(
            RegclassConstants.deferUnqualifiedNames(
                "concat('p'::regclass, '\"a.b\"'::regclass, 'app.p'::regclass, nextval('p'::regclass))"))
        .isEqualTo(
            "concat('p'::text::regclass, '\"a.b\"'::text::regclass, 'app.p'::regclass, nextval('p'::regclass))");
  }

  @Test
  void dropsWhatColumnOwns() {
    fixture.executeStatements(
        """
        CREATE TABLE t (id int PRIMARY KEY, a serial UNIQUE CHECK (a > id) REFERENCES t);
        CREATE INDEX ON t (id, a);
        ALTER TABLE t DROP a;
        """);

    assertThat(fixture.listRelationNames()).containsExactly("t", "t_pkey");
    assertThat(fixture.listConstraintNames()).containsExactly("t_pkey");
  }

  @Test
  void cascadesDropToConstraintButNotToItsTable() {
    fixture.executeStatements(
        "CREATE TABLE p (id serial PRIMARY KEY); CREATE TABLE c (a int REFERENCES p); DROP TABLE p CASCADE");

    assertThat(fixture.listRelationNames()).containsExactly("c");
    assertThat(fixture.getCatalog().foreignKeys()).isEmpty();
    assertThat(fixture.getNoticeMessages())
        .containsExactly("drop cascades to constraint c_a_fkey on table c");
  }

  @Test
  void dropsParentTogetherWithChild() {
    fixture.executeStatements(
        "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (a int REFERENCES p); DROP TABLE p, c, p");

    assertThat(fixture.listRelationNames()).isEmpty();
  }

  @Test
  void reportsEachSkippedObjectOnce() {
    fixture.executeStatements("CREATE TABLE t (a int)");
    Catalog before = fixture.getCatalog();

    fixture.executeStatements(
        """
        CREATE TABLE IF NOT EXISTS t (b int);
        ALTER TABLE t ADD IF NOT EXISTS a int UNIQUE, DROP CONSTRAINT IF EXISTS c;
        DROP INDEX IF EXISTS i;
        """);

    assertThat(fixture.getCatalog()).isEqualTo(before);
    assertThat(fixture.getNoticeMessages())
        .containsExactly(
            "relation \"t\" already exists, skipping",
            "constraint \"c\" of relation \"t\" does not exist, skipping",
            "column \"a\" of relation \"t\" already exists, skipping",
            "index \"i\" does not exist, skipping");
  }

  @Test
  void truncatesReferencingTablesAndRestartsTheirSequences() {
    fixture.executeStatements(
        "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id serial, a int REFERENCES p)");
    int previousSequenceId = fixture.getColumn("c", "id").sequenceId();

    fixture.executeStatements("TRUNCATE p RESTART IDENTITY CASCADE");

    assertThat(fixture.getLastChange().truncatedTableIds())
        .containsExactly(fixture.getTable("p").id(), fixture.getTable("c").id());
    assertThat(fixture.getCatalog().sequences())
        .extracting(Sequence::id)
        .containsExactly(fixture.getColumn("c", "id").sequenceId())
        .doesNotContain(previousSequenceId);
  }

  @Test
  void widensIdentityColumnWithItsSequence() {
    fixture.executeStatements(
        "CREATE TABLE t (a int GENERATED BY DEFAULT AS IDENTITY); ALTER TABLE t ALTER a TYPE bigint");

    assertThat(fixture.getColumn("t", "a").type().dataType()).isEqualTo(DataType.BIGINT);
    assertThat(fixture.getCatalog().sequences().getFirst().maximum()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void declaresLocalIndex() {
    fixture.executeStatements(
        "CREATE TABLE t (a int) WITH (fillfactor = 100); CREATE INDEX ON t (a DESC) WITH (local = true)");

    assertThat(fixture.getTable("t").indexes())
        .extracting(Index::kind)
        .containsExactly(Index.Kind.LOCAL);
  }
}
