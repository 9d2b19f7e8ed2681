package io.kindb.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.Table;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** ReleasedDataTest runs these changes on the rows and entries that release 0.2.0 wrote. */
class DefinitionUpgradeTest {
  private static final String KEY = "substring(label from '^.*?(\\d+)')";
  static final List<String> CHANGED_KEYS =
      List.of(
          KEY,
          "label ~* 'a'",
          "label ~ '\\s'",
          "regexp_replace(label, '[a-z]', '', 'gi')",
          "encode(content, 'base64')",
          "id IN (ratio, 16777217)",
          "CASE code WHEN 'a ' THEN 1 WHEN label THEN 2 END",
          "nullif(day, timestamp '2000-01-01')",
          "(id, (id, label)) = (1, (1, 'a'::text))",
          "document #>> '{\" 1\"}'",
          "document[' 1']",
          "label ~ 'a{01}'",
          "code LIKE ANY ('{a}')",
          "ratio::text",
          "(id > 0)::name::text");
  static final List<String> UNCHANGED_KEYS =
      List.of(
          "lower(label)",
          "substring(label from 1 for 2)",
          "label ~ '^\\d+\\.[a-z]*$'",
          "regexp_replace(label, '\\D'::text, '', 'g')",
          "encode(content, 'hex')",
          "id IN (1, 5000000000)",
          "code IN ('a', 'b')",
          "mood IN ('low', 'high'::mood)",
          "nullif(label, '')",
          "(id, label) > (1, 'a')",
          "document #>> '{a,0}'::text[]",
          "label = ANY (ARRAY[]::text[])",
          "ratio * 2",
          "~id & 4");

  private final DdlFixture fixture =
      new DdlFixture()
          .executeStatements(
              """
      CREATE TYPE mood AS ENUM ('low', 'high');
      CREATE TABLE items (id int PRIMARY KEY, label text, code char(2), content bytea, ratio real, day date,
        document jsonb, mood mood, tags varchar[])""");

  @ParameterizedTest
  @FieldSource("CHANGED_KEYS")
  void replacesAnIndexWithAChangedExpressionOnce(String key) {
    createOlderDefinitions(
        "CREATE INDEX a ON items ((%s)) WHERE mood <> 'low'::mood".formatted(key));
    int oldId = getTable().indexes().getFirst().id();

    assertThat(applyOnlyUpgrade()).isEqualTo("REINDEX INDEX public.a");

    assertThat(getTable().indexes()).singleElement().matches(index -> index.id() != oldId);
  }

  @ParameterizedTest
  @FieldSource("UNCHANGED_KEYS")
  void keepsDefinitionsWithAnUnchangedExpression(String key) {
    createOlderDefinitions(
        "CREATE INDEX ON items ((%1$s)); ALTER TABLE items ADD CHECK ((%1$s) IS NOT NULL)"
            .formatted(key));

    assertThat(listUpgrades()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "label ~ '\\Q1\\E'",
        "label ~ ANY (ARRAY['\\Q1\\E'])",
        "'1' ~ ('\\Q' || label || '\\E')"
      })
  void doesNotRebuildAnIndexThatWouldFailEveryInsert(String predicate) {
    createOlderDefinitions("CREATE INDEX ON items (id) WHERE " + predicate);

    assertThatThrownBy(this::applyOnlyUpgrade).hasMessageContaining("invalid regular expression");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "USING gin (to_tsvector('simple', label)) | 1",
        "(label) WHERE query = 'rat' | 1",
        "USING gin (words) | 0",
        "(query, lower(label)) | 1",
        "(lower(label)) | 0"
      })
  void rebuildsASearchIndexOnceEvenAfterARename(String definition, int upgradeCount) {
    createReleasedIndex(definition);
    fixture.executeStatements("ALTER TABLE items RENAME label TO title");

    List<DefinitionUpgrade> upgrades = listSearchUpgrades();
    assertThat(upgrades).hasSize(upgradeCount);
    assertThat(ChangedExpressions.affectsIndex(getTable().indexes().getFirst().expressions()))
        .isFalse();
    upgrades.forEach(upgrade -> fixture.editCatalog(getTable(), upgrade.edit()));

    assertThat(listSearchUpgrades()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void rebuildsNoSearchIndexDuringABulkLoad(boolean allowsReads, int upgradeCount) {
    createReleasedIndex("USING gin (to_tsvector('simple', label))");
    int databaseId = getTable().namespace().databaseId();
    fixture.editCatalog(
        getTable(),
        draft ->
            draft.putObject(new DatabaseLock(draft.allocateId(), databaseId, "a", allowsReads)));

    assertThat(listSearchUpgrades()).hasSize(upgradeCount);
  }

  @Test
  void uniqueSearchIndexIsStaleAfterAFailedRebuild() {
    fixture.executeStatements(
        "CREATE UNIQUE INDEX a ON items ((to_tsvector('simple', label)::text))");
    setReleasedVersion();

    fixture.editCatalog(getTable(), listSearchUpgrades().getFirst().fallback().edit());

    assertThat(compileKey()).isSameAs(IndexExpressions.KeyFunction.STALE);
    assertThat(listSearchUpgrades()).isEmpty();
    assertThat(listUpgrades()).singleElement().matches(upgrade -> upgrade.fallback() == null);
    applyOnlyUpgrade();
    assertThat(compileKey()).isNotSameAs(IndexExpressions.KeyFunction.STALE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "((id::bigint::oid::bigint))",
        "(((ARRAY[id::bigint]::oid[])[1]::bigint))",
        "((id + 4294967296)) WHERE id::bigint::oid > 5"
      })
  void releasedIndexKeepsTheEntryOfANegativeOidEvenAfterARename(String definition) {
    var row = new Object[] {-1L};
    createReleasedIndex(definition);
    fixture.executeStatements("ALTER TABLE items RENAME id TO number");
    assertThat(compileKey().computeKeyValues(row)).containsExactly(4294967295L);

    fixture.executeStatements(
        "DROP INDEX a; CREATE INDEX ON items " + definition.replaceAll("\\bid\\b", "number"));
    assertThatThrownBy(() -> compileKey().computeKeyValues(row)).hasMessage("oid out of range");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "((to_tsvector('simple', label)::text))",
        "USING gin (to_tsvector('simple', label))"
      })
  void otherSearchIndexIsStaleAfterAFailedRebuild(String definition) {
    createReleasedIndex(definition);

    fixture.editCatalog(getTable(), listSearchUpgrades().getFirst().fallback().edit());

    assertThat(compileKey()).isSameAs(IndexExpressions.KeyFunction.STALE);
    applyOnlyUpgrade();
    assertThat(compileKey()).isNotSameAs(IndexExpressions.KeyFunction.STALE);
  }

  private IndexExpressions.KeyFunction compileKey() {
    return BoundIndex.compileKey(getTable().indexes().getFirst().expressions());
  }

  @Test
  void refusesToAlterATableWithAStaleIndex() {
    createOlderDefinitions("CREATE INDEX a ON items ((ratio::text))");

    assertThatThrownBy(() -> fixture.executeStatements("ALTER TABLE items ALTER ratio TYPE int"))
        .hasMessageContaining("must be rebuilt");
  }

  @Test
  void validatesAChangedCheckUnderANewId() {
    createOlderDefinitions("ALTER TABLE items ADD CHECK (label ~* 'a')");
    int oldId = getTable().checks().getFirst().id();

    applyOnlyUpgrade();

    assertThat(getTable().checks())
        .singleElement()
        .matches(check -> check.id() != oldId && check.validated());
  }

  @Test
  void addsTheCastBetweenArraysOfTwoTypes() {
    createOlderDefinitions("ALTER TABLE items ADD CHECK (id > 0 AND tags IS NULL)");
    replaceCheckText("id > 0 AND tags <@ ARRAY['a']");

    applyOnlyUpgrade();

    String text = getTable().checks().getFirst().expression();
    assertThat(
            fixture
                .executeStatements("ALTER TABLE items ADD CHECK (%s)".formatted(text))
                .getTable("items")
                .checks())
        .hasSize(2);
  }

  @Test
  void qualifiesTheRelationOfACheckWithoutAValidation() {
    createOlderDefinitions("ALTER TABLE items ADD CHECK (label <> '')");
    replaceCheckText("label <> 'items'::regclass::text");
    int oldId = getTable().checks().getFirst().id();

    assertThat(applyOnlyUpgrade()).contains("'public.items'::regclass");

    assertThat(getTable().checks())
        .singleElement()
        .matches(check -> check.id() == oldId && check.validated());
  }

  /** Creates an index as release 0.4.0 stored it. */
  private void createReleasedIndex(String definition) {
    fixture.executeStatements(
        "ALTER TABLE items ADD query tsquery, ADD words tsvector; CREATE INDEX a ON items "
            + definition);
    setReleasedVersion();
  }

  private void setReleasedVersion() {
    editTable(
        builder ->
            builder.indexes.replaceAll(
                index ->
                    index.withExpressions(
                        index
                            .expressions()
                            .withSemanticsVersion(IndexExpressions.SEMANTICS_VERSION))));
  }

  private List<DefinitionUpgrade> listSearchUpgrades() {
    return DefinitionUpgrade.listSearchUpgrades(fixture.getCatalog(), getTable());
  }

  private void createOlderDefinitions(String sql) {
    fixture.executeStatements(sql);
    editTable(
        builder -> {
          builder.indexes.replaceAll(
              index ->
                  index.withExpressions(
                      new IndexExpressions(
                          index.expressions().columns(),
                          index.expressions().keys(),
                          index.expressions().predicate(),
                          0)));
          builder.checks.replaceAll(
              check ->
                  new CheckConstraint(
                      check.id(),
                      check.name(),
                      check.expression(),
                      check.columnIds(),
                      check.validated(),
                      check.state(),
                      0));
        });
  }

  private void replaceCheckText(String text) {
    editTable(builder -> builder.replaceCheck(builder.checks.getFirst(), "a", text, true));
  }

  private void editTable(Consumer<TableBuilder> edit) {
    fixture.editCatalog(getTable(), draft -> draft.editTable(getTable().id(), edit));
  }

  /** Returns the upgrade's statement. */
  private String applyOnlyUpgrade() {
    List<DefinitionUpgrade> upgrades = listUpgrades();
    assertThat(upgrades).hasSize(1);
    fixture.editCatalog(getTable(), upgrades.getFirst().edit());
    assertThat(listUpgrades()).isEmpty();
    return upgrades.getFirst().statement();
  }

  private List<DefinitionUpgrade> listUpgrades() {
    return DefinitionUpgrade.listUpgrades(fixture.getCatalog(), getTable());
  }

  private Table getTable() {
    return fixture.getTable("items");
  }
}
