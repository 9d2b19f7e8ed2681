package io.kindb.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DdlErrorTest {
  private static final String SCHEMA =
      """
      CREATE TABLE parents (id bigint PRIMARY KEY, code text UNIQUE, a int, b int, UNIQUE (a, b));
      CREATE TABLE children (id int GENERATED ALWAYS AS IDENTITY, parent_id bigint REFERENCES parents,
        code varchar(10) REFERENCES parents (code) ON DELETE SET NULL, a int, b int CHECK (b > 0), c int,
        number serial);
      """;

  /** The expected SQLSTATEs are PostgreSQL's. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
      CREATE TABLE parents (a int) => 42P07
      CREATE TABLE parents_pkey (a int) => 42P07
      CREATE TABLE other.t (a int) => 3F000
      CREATE TABLE t (a int, a int) => 42701
      CREATE TABLE t (a unknown_type) => 42704
      CREATE TABLE t (a varchar(0)) => 22023
      CREATE TABLE t (a int PRIMARY KEY, b int PRIMARY KEY) => 42P16
      CREATE TABLE t (a int, PRIMARY KEY (b)) => 42703
      CREATE TABLE t (a int, UNIQUE (a, a)) => 42701
      CREATE TABLE t (a int CONSTRAINT c CHECK (a > 0), CONSTRAINT c UNIQUE (a)) => 42710
      CREATE TABLE t (a int CHECK (a + 1)) => 42804
      CREATE TABLE t (a int CHECK (b > 0)) => 42703
      CREATE TABLE t (a int CHECK (u.a > 0)) => 42P01
      CREATE TABLE t (a int CHECK (a > (SELECT 1))) => 0A000
      CREATE TABLE t (a int CHECK (count(*) > 0)) => 42803
      CREATE TABLE t (a int CHECK (a > $1)) => 42P02
      CREATE TABLE t (a int DEFAULT 'x') => 22P02
      CREATE TABLE t (a int DEFAULT true) => 42804
      CREATE TABLE t (a int, b int DEFAULT a) => 0A000
      CREATE TABLE t (a int DEFAULT nextval('missing')) => 42P01
      CREATE TABLE t (a serial DEFAULT 1) => 42601
      CREATE TABLE t (a text GENERATED ALWAYS AS IDENTITY) => 22023
      CREATE TABLE t (a int) WITH (colour = 1) => 22023
      CREATE TABLE t (a int REFERENCES missing) => 42P01
      CREATE TABLE t (a int REFERENCES children) => 42704
      CREATE TABLE t (a int REFERENCES parents (a)) => 42830
      CREATE TABLE t (a int REFERENCES parents (a, b)) => 42830
      CREATE TABLE t (a text REFERENCES parents) => 42804
      CREATE TABLE t (a numeric REFERENCES parents) => 42804
      CREATE TABLE t (a int, b int REFERENCES parents ON DELETE SET NULL (a)) => 42P10
      CREATE INDEX ON parents (missing) => 42703
      CREATE INDEX children ON parents (a) => 42P07
      CREATE SEQUENCE s INCREMENT 0 => 22023
      CREATE SEQUENCE s AS smallint START 40000 => 22023
      CREATE SCHEMA public => 42P06
      ALTER TABLE missing ADD a int => 42P01
      ALTER TABLE parents ADD a int => 42701
      ALTER TABLE parents ADD PRIMARY KEY (a) => 42P16
      ALTER TABLE parents DROP missing => 42703
      ALTER TABLE parents DROP code => 2BP01
      ALTER TABLE parents DROP CONSTRAINT parents_code_key => 2BP01
      ALTER TABLE parents DROP CONSTRAINT missing => 42704
      ALTER TABLE parents ALTER id DROP NOT NULL => 42P16
      ALTER TABLE parents RENAME a TO b => 42701
      ALTER TABLE parents RENAME TO children => 42P07
      ALTER TABLE parents VALIDATE CONSTRAINT parents_pkey => 42809
      ALTER TABLE parents OWNER TO missing => 42704
      ALTER TABLE children ALTER id SET DEFAULT 1 => 42601
      ALTER TABLE children ALTER a ADD GENERATED ALWAYS AS IDENTITY => 55000
      DROP TABLE missing => 42P01
      DROP TABLE parents => 2BP01
      DROP TABLE parents_pkey => 42809
      DROP INDEX missing => 42704
      DROP INDEX parents_a_b_key => 2BP01
      DROP SEQUENCE children_id_seq CASCADE => 2BP01
      DROP SEQUENCE children_number_seq => 2BP01
      TRUNCATE parents => 0A000
      """)
  void failsAsPostgresqlDoes(String sql, String expectedSqlState) {
    assertThat(captureError(sql).getSqlState().getCode()).isEqualTo(expectedSqlState);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
      ALTER TABLE children ADD CHECK (code IS NOT NULL) => a column of a CHECK constraint
      ALTER TABLE children ADD FOREIGN KEY (b) REFERENCES parents ON DELETE SET NULL => a column of a CHECK constraint
      ALTER TABLE children DROP CONSTRAINT children_code_fkey, ADD CHECK (code <> '') => a column of a CHECK constraint
      ALTER TABLE children ADD UNIQUE (code), ADD d text REFERENCES children (code) => a column that a foreign key references
      ALTER TABLE children ADD FOREIGN KEY (a, parent_id) REFERENCES parents (a, b) ON DELETE SET NULL => a different foreign key
      ALTER TABLE children ADD FOREIGN KEY (a, c) REFERENCES parents (a, b) MATCH FULL ON DELETE SET NULL (a) => part of a MATCH FULL
      ALTER TABLE children ADD CHECK (a > random()) => volatile function
      CREATE TABLE t (a regclass[]) => a value of type regclass[]
      CREATE TABLE t (a char(3) REFERENCES parents (code)) => character to text
      CREATE UNIQUE INDEX ON parents (a) WITH (local) => a local UNIQUE index
      """)
  void namesUnsupportedChange(String sql, String expectedFeature) {
    SqlException error = captureError(sql);

    assertThat(error.getSqlState()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
    assertThat(error).hasMessageContaining(expectedFeature);
  }

  private static SqlException captureError(String sql) {
    DdlFixture fixture = new DdlFixture().executeStatements(SCHEMA);
    return catchThrowableOfType(SqlException.class, () -> fixture.executeStatements(sql));
  }
}
