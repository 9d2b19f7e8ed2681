package io.kindb.sql.expression;

import java.util.List;

/** The functions, operators and aggregates that do not depend on the catalog. */
public final class BuiltinFunctions {
  /** PostgreSQL's better-known functions that KinDB lacks, wholly or for some argument types. */
  private static final String UNSUPPORTED_NAMES =
      """
      acos age array_dims array_fill array_ndims array_positions array_replace array_to_json asin atan
      atan2 bit_and bit_length bit_or cbrt corr cos cot current_time date_bin degrees factorial format
      gcd generate_subscripts get_bit get_byte isfinite json_agg json_array_elements json_array_length
      json_build_array json_build_object json_each json_extract_path json_extract_path_text
      json_object_agg json_typeof jsonb_agg jsonb_each jsonb_each_text jsonb_extract_path
      jsonb_extract_path_text jsonb_insert jsonb_object_agg jsonb_path_exists jsonb_path_query
      jsonb_pretty jsonb_strip_nulls justify_days justify_hours justify_interval lcm localtime log10
      make_interval make_time make_timestamp make_timestamptz mode num_nonnulls num_nulls overlay
      percentile_cont percentile_disc pg_notify quote_nullable radians regexp_count
      regexp_like regexp_matches regexp_split_to_array regexp_split_to_table row_to_json scale
      set_bit set_byte setseed sha512 sin stddev stddev_pop stddev_samp string_to_table tan to_char
      to_date to_json to_number to_timestamp to_tsquery to_tsvector trim_scale txid_current var_pop
      var_samp variance width_bucket
      ->(json) ->>(json) #>(json) #>>(json) ~~(bytea) !~~(bytea) btrim(bytea) position(bytea)
      substr(bytea) substring(bytea) string_agg(bytea) generate_series(numeric) log(numeric)
      """;

  private BuiltinFunctions() {}

  /** Returns a new registry that holds the built-in functions and may be extended. */
  public static FunctionRegistry createRegistry() {
    var registry = new FunctionRegistry();
    ArithmeticOperators.register(registry);
    MathFunctions.register(registry);
    StringFunctions.register(registry);
    LikePatterns.register(registry);
    RegexFunctions.register(registry);
    BinaryFunctions.register(registry);
    DateTimeFunctions.register(registry);
    DateTimeFields.register(registry);
    ArrayFunctions.register(registry);
    JsonFunctions.register(registry);
    SessionFunctions.register(registry);
    Aggregates.register(registry);
    registry.markUnsupported(List.of(UNSUPPORTED_NAMES.split("\\s+")));
    return registry;
  }
}
