package io.kindb.sql.type;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.sql.search.TsQueryFormats;
import io.kindb.sql.search.TsQueryParser;
import io.kindb.sql.search.TsVectorFormats;
import java.time.ZoneId;

/** The codecs of {@code tsvector} and {@code tsquery}. */
final class SearchCodecs {
  private SearchCodecs() {}

  static final class VectorCodec implements TypeCodec {
    @Override
    public Object parseText(String text, ZoneId zone) {
      return TsVectorFormats.parseText(text);
    }

    @Override
    public String formatText(Object value, ZoneId zone) {
      return TsVectorFormats.formatText((byte[]) value);
    }

    @Override
    public Object readBinary(ByteReader reader) {
      return TsVectorFormats.readBinary(reader);
    }

    @Override
    public void writeBinary(ByteWriter writer, Object value) {
      writer.writeRaw((byte[]) value);
    }
  }

  static final class QueryCodec implements TypeCodec {
    @Override
    public Object parseText(String text, ZoneId zone) {
      return TsQueryFormats.formatText(TsQueryParser.parseText(text));
    }

    @Override
    public String formatText(Object value, ZoneId zone) {
      return (String) value;
    }

    @Override
    public Object readBinary(ByteReader reader) {
      return TsQueryFormats.formatText(TsQueryFormats.readBinary(reader));
    }

    @Override
    public void writeBinary(ByteWriter writer, Object value) {
      TsQueryFormats.writeBinary(writer, TsQueryParser.parseText((String) value));
    }
  }
}
