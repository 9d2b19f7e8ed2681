package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Dependency;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.View;
import io.kindb.sql.ast.Query;
import io.kindb.sql.type.ModifiedType;
import java.time.ZoneId;
import java.util.List;

/** Binds the query of a view or of CREATE TABLE AS. Its methods throw the query's errors. */
public interface QueryAnalyzer {
  /**
   * A result column.
   *
   * @param relationId the table or view whose column {@code columnId} it shows unchanged, or 0
   */
  record ResultAttribute(String name, ModifiedType type, int relationId, int columnId) {}

  /** See {@link View}. */
  record Definition(String text, List<Dependency> dependencies) {}

  List<ResultAttribute> describeQuery(Query query, Schema schema, NameScope scope);

  /**
   * Returns the stored form of {@code query}.
   *
   * @param timeZone that of its timestamp constants
   * @param renamedCatalog supplies the names of the objects, by their ids
   */
  Definition normalizeQuery(
      Query query, Schema schema, NameScope scope, ZoneId timeZone, Catalog renamedCatalog);

  /** Returns the current form of a view's {@code query}, which any release may have stored. */
  Definition normalizeStoredQuery(
      Query query, Schema schema, NameScope scope, Catalog renamedCatalog);
}
