package io.kindb.cli.backup;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;

/**
 * The statements that create the domains of a dump's snapshot.
 *
 * @param defaults follow the tables, since a default may call a function that returns their rows
 * @param unvalidatedChecks follow the rows, which may violate them
 */
record DomainStatements(
    List<String> creations, List<String> defaults, List<String> unvalidatedChecks) {
  private static final String DOMAINS_QUERY =
      """
      SELECT oid, concat('CREATE DOMAIN ', oid::regtype, ' AS ', format_type(typbasetype, typtypmod),
        CASE WHEN typnotnull THEN ' NOT NULL' END)
      FROM pg_catalog.pg_type WHERE typtype = 'd'""";

  private static final String DEFAULTS_QUERY =
      """
      SELECT 'ALTER DOMAIN ' || oid::regtype::text || ' SET DEFAULT ' || typdefault
      FROM pg_catalog.pg_type WHERE typtype = 'd' AND typdefault IS NOT NULL""";

  private static final String NAMES_QUERY =
      "SELECT oid, oid::regtype::text FROM pg_catalog.pg_type WHERE typtype = 'd'";

  private static final String CHECKS_QUERY =
      """
      SELECT oid, contypid, convalidated, ' CONSTRAINT ' || quote_ident(conname) || ' ' || pg_get_constraintdef(oid)
      FROM pg_catalog.pg_constraint WHERE contypid <> 0""";

  private record Check(long oid, long domainOid, boolean validated, String clause) {}

  /** The checks with {@code violatedCheckOids} become NOT VALID. */
  static DomainStatements readStatements(DumpSnapshotReader snapshot, Set<Long> violatedCheckOids)
      throws SQLException {
    var namesByOid = snapshot.queryMap(NAMES_QUERY, row -> row.getLong(1), row -> row.getString(2));
    var clausesByOid = new HashMap<Long, String>();
    var unvalidatedChecks = new ArrayList<String>();
    for (Check check :
        snapshot.queryRows(
            CHECKS_QUERY,
            row ->
                new Check(row.getLong(1), row.getLong(2), row.getBoolean(3), row.getString(4)))) {
      if (check.validated && !violatedCheckOids.contains(check.oid)) {
        clausesByOid.merge(check.domainOid, check.clause, String::concat);
      } else {
        unvalidatedChecks.add(
            "ALTER DOMAIN %s ADD%s%s"
                .formatted(
                    namesByOid.get(check.domainOid),
                    check.clause,
                    check.validated ? " NOT VALID" : ""));
      }
    }
    List<String> creations =
        snapshot.queryRows(
            DOMAINS_QUERY, row -> row.getString(2) + clausesByOid.getOrDefault(row.getLong(1), ""));
    return new DomainStatements(
        creations.stream().sorted().toList(),
        snapshot.queryStrings(DEFAULTS_QUERY).stream().sorted().toList(),
        unvalidatedChecks.stream().sorted().toList());
  }
}
