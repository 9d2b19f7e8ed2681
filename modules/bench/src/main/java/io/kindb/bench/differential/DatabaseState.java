package io.kindb.bench.differential;

import io.kindb.bench.comparison.TestConnection;
import java.sql.SQLException;

/** The schema and the rows that the reference's connection sees. */
record DatabaseState(CatalogSnapshot catalog, SchemaSpec schema, Contents contents) {
  static DatabaseState readFrom(TestConnection reference, String namePrefix) throws SQLException {
    CatalogSnapshot catalog = CatalogSnapshot.readFrom(reference, namePrefix);
    SchemaSpec schema = new SchemaParser(catalog).parseSchema();
    return new DatabaseState(catalog, schema, Contents.readFrom(reference, schema));
  }

  DatabaseState withContents(Contents newContents) {
    return new DatabaseState(catalog, schema, newContents);
  }
}
