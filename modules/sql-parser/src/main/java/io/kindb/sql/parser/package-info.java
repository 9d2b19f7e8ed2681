/**
 * Converts SQL text to the syntax tree, and expressions back to text.
 *
 * <p>The grammar is pgCodeKeeper's generated ANTLR parser, and no other package sees its types. A
 * statement passes through {@code Tokenizer} (PostgreSQL's lexical rules), {@code StatementScanner}
 * (splitting and limits), {@code TokenRewriter} (syntax that the grammar lacks), {@code
 * GrammarParser} and the converters.
 *
 * <p>Converters see the parse tree only through {@code SyntaxNode}, which refuses any part that
 * they leave unread with SQLSTATE 0A000. A clause therefore cannot be ignored by omission.
 */
package io.kindb.sql.parser;
