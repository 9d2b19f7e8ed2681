/**
 * Regular expressions with PostgreSQL's matching rules. {@code RegexParser} builds a tree, {@code
 * RegexCompiler} a nondeterministic automaton, and {@code RegexMatcher} finds a match and then its
 * groups. Nothing backtracks, and only the nesting of parentheses uses the stack.
 */
package io.kindb.sql.regex;
