package io.kindb.sql.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.IndexExpressions;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangedExpressionsTest {
  @Test
  void predicateThatNoLongerBindsIsAffected() {
    List<Column> columns =
        List.of(
            createColumn(0, "quantity", DataType.INTEGER),
            createColumn(1, "amount", DataType.NUMERIC));
    var expressions = new IndexExpressions(columns, List.of(), "(quantity IN ('1.5', amount))", 0);
    assertThat(ChangedExpressions.affectsIndex(expressions)).isTrue();
  }

  /** Every writer of entries, including a SET NULL step, uses this function. */
  @Test
  void onlyAKeyOfTheCurrentSemanticsVersionHasValues() {
    Column label = createColumn(0, "label", DataType.TEXT);
    var key =
        new IndexExpressions.Key(
            "substring(label, '^.*?(\\d+)')", IndexExpressions.NO_COLUMN, label.type());
    for (int version : List.of(0, IndexExpressions.SEMANTICS_VERSION)) {
      var expressions = new IndexExpressions(List.of(label), List.of(key), null, version);
      assertThat(BoundIndex.compileKey(expressions).computeKeyValues(new Object[] {"item 12"}))
          .isEqualTo(version == 0 ? null : new Object[] {"1"});
    }
  }

  private static Column createColumn(int id, String name, DataType type) {
    return new Column(
        id,
        name,
        new ColumnType(type, -1, null),
        false,
        null,
        null,
        Column.Identity.NONE,
        0,
        false,
        ElementState.PUBLIC);
  }
}
