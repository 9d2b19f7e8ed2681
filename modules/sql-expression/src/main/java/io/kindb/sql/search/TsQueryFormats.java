package io.kindb.sql.search;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.util.List;

/** Writes the text format of {@code tsquery}, and converts its binary format. */
public final class TsQueryFormats {
  private static final int OPERAND_CODE = 1;
  private static final int OPERATOR_CODE = 2;
  private static final int NOT_CODE = 1;

  /** In the order of their codes, which follow that of NOT. */
  private static final List<TsQuery.Operator> BINARY_OPERATORS =
      List.of(TsQuery.Operator.AND, TsQuery.Operator.OR, TsQuery.Operator.PHRASE);

  private TsQueryFormats() {}

  public static String formatText(TsQuery query) {
    var text = new StringBuilder();
    appendNode(text, query, false);
    return text.toString();
  }

  /** Removes the weights and prefix flags from a result of {@link #formatText}. */
  public static String stripOperandFlags(String text) {
    if (text.indexOf(':') < 0) {
      return text;
    }
    var stripped = new StringBuilder(text.length());
    boolean isQuoted = false;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      isQuoted ^= character == '\'';
      if (isQuoted || ":*ABCD".indexOf(character) < 0) {
        stripped.append(character);
      }
    }
    return stripped.toString();
  }

  private static void appendNode(StringBuilder text, TsQuery node, boolean needsParentheses) {
    text.append(needsParentheses ? "( " : "");
    switch (node) {
      case TsQuery.Empty _ -> {}
      case TsQuery.Operand operand -> appendOperand(text, operand);
      case TsQuery.Not not ->
          appendNode(text.append('!'), not.operand(), not.operand() instanceof TsQuery.Binary);
      case TsQuery.Binary parent -> {
        appendNode(
            text,
            parent.left(),
            parent.left() instanceof TsQuery.Binary left
                && left.operator().compareTo(parent.operator()) < 0);
        text.append(
            switch (parent.operator()) {
              case OR -> " | ";
              case AND -> " & ";
              case PHRASE -> parent.distance() == 1 ? " <-> " : " <" + parent.distance() + "> ";
            });
        appendNode(
            text,
            parent.right(),
            parent.right() instanceof TsQuery.Binary right
                && (right.operator().compareTo(parent.operator()) < 0
                    || parent.operator() == TsQuery.Operator.PHRASE));
      }
    }
    text.append(needsParentheses ? " )" : "");
  }

  private static void appendOperand(StringBuilder text, TsQuery.Operand operand) {
    text.append(LexemeReader.quoteLexeme(operand.lexeme()))
        .append(operand.isPrefix() ? ":*" : operand.weightMask() != 0 ? ":" : "");
    for (int weight = TsVector.WEIGHT_LETTERS.length() - 1; weight >= 0; weight--) {
      if ((operand.weightMask() & 1 << weight) != 0) {
        text.append(TsVector.WEIGHT_LETTERS.charAt(weight));
      }
    }
  }

  /** An operator precedes its right operand, and that its left one. */
  public static void writeBinary(ByteWriter writer, TsQuery query) {
    List<TsQuery> nodes = query.listNodes();
    writer.writeInt(nodes.size());
    for (TsQuery node : nodes) {
      writer.writeByte(node instanceof TsQuery.Operand ? OPERAND_CODE : OPERATOR_CODE);
      if (node instanceof TsQuery.Operand operand) {
        writer.writeByte(operand.weightMask());
        writer.writeBoolean(operand.isPrefix());
        writer.writeRaw(operand.encodeLexeme());
        writer.writeByte(0);
      } else if (node instanceof TsQuery.Binary binary) {
        writer.writeByte(NOT_CODE + 1 + BINARY_OPERATORS.indexOf(binary.operator()));
        if (binary.operator() == TsQuery.Operator.PHRASE) {
          writer.writeShort(binary.distance());
        }
      } else {
        writer.writeByte(NOT_CODE);
      }
    }
  }

  public static TsQuery readBinary(ByteReader reader) {
    return reader.readInt() == 0 ? TsQuery.Empty.INSTANCE : readNode(reader, 0);
  }

  private static TsQuery readNode(ByteReader reader, int depth) {
    int kindCode = reader.readByte();
    int code = reader.readByte();
    if (kindCode == OPERAND_CODE) {
      boolean isPrefix = reader.readBoolean();
      return new TsQuery.Operand(TsVectorFormats.readLexeme(reader), code & 0xF, isPrefix);
    }
    if (kindCode != OPERATOR_CODE
        || code < NOT_CODE
        || code > NOT_CODE + BINARY_OPERATORS.size()
        || depth > TsQuery.MAX_DEPTH) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for type tsquery");
    }
    if (code == NOT_CODE) {
      return TsQuery.negate(readNode(reader, depth + 1));
    }
    TsQuery.Operator operator = BINARY_OPERATORS.get(code - NOT_CODE - 1);
    int distance =
        operator == TsQuery.Operator.PHRASE ? TsQueryParser.checkDistance(reader.readShort()) : 0;
    TsQuery right = readNode(reader, depth + 1);
    return TsQuery.combine(operator, distance, readNode(reader, depth + 1), right);
  }
}
