package io.kindb.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.View;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Binds and adapts definitions of views in the form that release 0.4.0 stored. */
class ReleasedViewTest {
  private static final String SCALAR_ROW =
      "SELECT list_ids AS id, list_ids::text AS label FROM public.list_ids() AS list_ids(n)";
  private static final String QUALIFIED_ALIAS =
      "SELECT lower(a.title) AS label FROM public.notes AS a ORDER BY lower(public.a.title)";

  private final DdlFixture fixture =
      new DdlFixture()
          .executeStatements(
              """
              CREATE TYPE mood AS ENUM ('good');
              CREATE TABLE ids (n int PRIMARY KEY);
              CREATE TABLE notes (id int PRIMARY KEY, title text);
              CREATE FUNCTION list_ids() RETURNS SETOF ids LANGUAGE sql AS 'SELECT * FROM ids'""");

  @Test
  void functionWithOneColumnRemainsScalar() {
    storeView("SELECT 1 AS id, ''::text AS label", SCALAR_ROW);

    fixture.executeStatements("CREATE VIEW reader AS SELECT * FROM stored");
    assertThat(getView("reader").attributes()).isEqualTo(getView("stored").attributes());

    fixture.executeStatements(
        "ALTER TYPE mood RENAME TO feeling; ALTER TABLE ids RENAME n TO m; ALTER TABLE ids ADD z int");
    assertThat(getView("stored").definition())
        .contains("list_ids.m AS id", "list_ids.m::text AS label");
  }

  @Test
  void newViewKeepsTheRowOfOneColumnOrIsRefused() {
    fixture.executeStatements(
        "CREATE VIEW fresh AS SELECT (item).n FROM list_ids() item; ALTER TYPE mood RENAME TO feeling");
    assertThat(getView("fresh").definition()).contains("(item).n");

    assertThatThrownBy(
            () ->
                fixture.executeStatements(
                    "CREATE VIEW refused AS SELECT item::text FROM list_ids() item (k)"))
        .hasMessageContaining("the whole row of the one-column function \"item\"");
  }

  @Test
  void schemaBeforeAliasResolvesOnlyInStoredText() {
    storeView("SELECT title AS label FROM notes", QUALIFIED_ALIAS);

    fixture.executeStatements(
        "CREATE VIEW reader AS SELECT * FROM stored; ALTER TABLE notes RENAME title TO name");
    assertThat(getView("stored").definition()).contains("ORDER BY lower(a.name)");

    assertThatThrownBy(
            () ->
                fixture.executeStatements("CREATE VIEW refused AS SELECT public.a.id FROM notes a"))
        .hasMessageContaining("missing FROM-clause entry");
  }

  @Test
  void columnOfAnotherTypeIsAnError() {
    storeChangedType();

    assertThatThrownBy(
            () -> fixture.executeStatements("CREATE VIEW reader AS SELECT * FROM stored"))
        .hasMessageContaining("column \"label\" of view \"stored\" would change its type");
    fixture.executeStatements("DROP VIEW stored");
  }

  @Test
  void invalidViewPermitsUnrelatedRename() {
    storeChangedType();

    assertThatCode(() -> fixture.executeStatements("ALTER TYPE mood RENAME TO feeling"))
        .doesNotThrowAnyException();
  }

  @Test
  void dumpedDefinitionCanBeRestored() {
    storeView("SELECT 1 AS id, ''::text AS label", SCALAR_ROW);
    fixture.putSetting(DumpMarkers.LOADING_SETTING, "on");

    fixture.executeStatements("CREATE VIEW copied AS " + getView("stored").definition());
    fixture.executeStatements("CREATE VIEW sorted AS " + QUALIFIED_ALIAS);

    assertThat(getView("copied").attributes()).isEqualTo(getView("stored").attributes());
    assertThat(getView("copied").definition()).contains("list_ids.n::text AS label");
    assertThat(getView("sorted").definition()).contains("ORDER BY lower(a.title)");
  }

  @Test
  void loadingSessionKeepsTheMeaningAndErrorsOfOtherQueries() {
    fixture.putSetting(DumpMarkers.LOADING_SETTING, "on");

    fixture.executeStatements(
        "CREATE VIEW nested AS SELECT (SELECT public.ids.n FROM (SELECT 1 AS n) ids) FROM ids");

    assertThat(getView("nested").dependencies().getFirst().columnIds()).containsExactly(0);
    assertThatThrownBy(() -> fixture.executeStatements("CREATE VIEW v AS SELECT absent FROM ids"))
        .hasMessageContaining("column \"absent\" does not exist");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT item::text AS label FROM public.list_ids() AS item(n)",
        "SELECT \"An \"\"item\"::text AS label FROM public.list_ids() AS \"An \"\"item\"(\"a, (b\")",
        QUALIFIED_ALIAS
      })
  void upgradeStoresADefinitionThatEverySessionAccepts(String definition) {
    storeView("SELECT ''::text AS label", definition);

    fixture.editCatalog(fixture.getTable("ids"), findUpgrade("stored").edit());

    assertThat(findUpgrade("stored")).isNull();
    fixture.executeStatements("CREATE VIEW copied AS " + getView("stored").definition());
    assertThat(getView("copied").definition()).isEqualTo(getView("stored").definition());
  }

  @Test
  void upgradeSkipsAValidDefinition() {
    fixture.executeStatements("CREATE VIEW series AS SELECT g FROM generate_series(1, 2) g (x)");

    assertThat(DefinitionUpgrade.mayHaveOutdatedNames(getView("series"))).isTrue();
    assertThat(findUpgrade("series")).isNull();
  }

  @Test
  void relatedChangeNamesTheInvalidView() {
    storeView("SELECT n FROM ids", "SELECT item.b FROM public.list_ids() AS item(a, b)");

    assertThatThrownBy(() -> fixture.executeStatements("ALTER TABLE ids RENAME TO codes"))
        .hasMessageContaining("the view \"stored\"");
    fixture.executeStatements("ALTER TYPE mood RENAME TO feeling; DROP VIEW stored");
  }

  @Test
  void dumpedDefinitionNeverBecomesARow() {
    assertThatThrownBy(
            () ->
                fixture.executeStatements(
                    "CREATE VIEW copied AS SELECT item::text FROM public.list_ids() AS item(n)"))
        .hasMessageContaining("the whole row of the one-column function \"item\"");
  }

  private DefinitionUpgrade findUpgrade(String viewName) {
    return DefinitionUpgrade.findViewUpgrade(
        ViewCommands.compileSchema(fixture.getCatalog()), getView(viewName), DdlFixture.ANALYZER);
  }

  private void storeChangedType() {
    storeView(
        "SELECT ''::text AS label", "SELECT item.label FROM public.list_ids() AS item(label)");
  }

  /** Creates the view "stored" with the attributes and dependencies of {@code query}. */
  private void storeView(String query, String definition) {
    fixture.executeStatements("CREATE VIEW stored AS " + query);
    View view = getView("stored");
    fixture.editCatalog(
        fixture.getTable("ids"),
        draft -> draft.putObject(view.withDefinition(definition, view.dependencies())));
  }

  private View getView(String name) {
    return fixture
        .getCatalog()
        .streamObjects(View.class)
        .filter(view -> view.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
