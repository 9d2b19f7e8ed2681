package io.kindb.sql.ast;

import java.util.List;

/**
 * A named option of COPY or EXPLAIN, or a storage parameter.
 *
 * @param name in lower case
 * @param values empty if only the name is given, and several for a list of column names
 */
public record Option(String name, List<String> values) {}
