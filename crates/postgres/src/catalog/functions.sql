-- PostgreSQL's functions that tools call. Arguments past those that are named are passed over.

CREATE MACRO "current_schema"() AS 'public';
CREATE MACRO current_schemas(implicit) AS CASE WHEN implicit THEN ARRAY['pg_catalog', 'public'] ELSE ARRAY['public'] END;
CREATE MACRO pg_client_encoding() AS 'UTF8';
CREATE MACRO pg_encoding_to_char() AS 'UTF8';
CREATE MACRO pg_is_in_recovery() AS false;
CREATE MACRO pg_my_temp_schema() AS 0;
CREATE MACRO pg_advisory_unlock_all() AS '';
CREATE MACRO pg_get_userbyid() AS 'windlass';

-- All that is listed is in the search path, and may be read.
CREATE MACRO pg_table_is_visible() AS true;
CREATE MACRO pg_type_is_visible() AS true;
CREATE MACRO pg_function_is_visible() AS true;
CREATE MACRO windlass_is_granted(what) AS lower(what) ~ 'select|usage|connect';
CREATE MACRO has_database_privilege(a, b, c) AS windlass_is_granted(coalesce(c, CAST(b AS TEXT)));
CREATE MACRO has_schema_privilege(a, b, c) AS has_database_privilege(a, b, c);
CREATE MACRO has_table_privilege(a, b, c) AS has_database_privilege(a, b, c);
CREATE MACRO has_any_column_privilege(a, b, c) AS has_database_privilege(a, b, c);

-- They describe what no table here has.
CREATE MACRO pg_get_expr() AS CAST(NULL AS TEXT);
CREATE MACRO pg_get_constraintdef() AS CAST(NULL AS TEXT);
CREATE MACRO pg_get_indexdef() AS CAST(NULL AS TEXT);
CREATE MACRO pg_get_function_result() AS CAST(NULL AS TEXT);
CREATE MACRO pg_get_function_arguments() AS CAST(NULL AS TEXT);
CREATE MACRO pg_get_partkeydef() AS CAST(NULL AS TEXT);
CREATE MACRO pg_get_serial_sequence() AS CAST(NULL AS TEXT);

-- Tables share their files, so none has a size.
CREATE MACRO pg_relation_size() AS CAST(NULL AS BIGINT);
CREATE MACRO pg_table_size() AS CAST(NULL AS BIGINT);
CREATE MACRO pg_total_relation_size() AS CAST(NULL AS BIGINT);
CREATE MACRO pg_size_pretty(size) AS CAST(size AS TEXT) || ' bytes';

-- A hash of its name. The few tables whose hash another has are listed in a parameter, and numbered by that.
CREATE MACRO windlass_table_oid(word) AS
  coalesce(14000 + CAST(array_position(string_to_array($clashing, chr(10)), word) AS BIGINT), pg_oid(word));
CREATE MACRO to_regclass(path) AS (SELECT max(of_oid) FROM windlass.relations WHERE of_name = parse_ident(path)[-1]);
CREATE MACRO obj_description(relation) AS (SELECT max(of_description) FROM windlass.relations WHERE of_oid = relation);
CREATE MACRO pg_get_viewdef(relation) AS (SELECT max(of_query) FROM windlass.views WHERE of_oid = relation);
CREATE MACRO col_description(relation, place) AS
  (SELECT max(of_description) FROM windlass.attributes WHERE of_oid = relation AND of_place = place);

-- How the names of a type's functions begin. ADBC knows a type by them.
CREATE MACRO windlass_codec(category, kind) AS
  CASE WHEN category = 'A' THEN 'array_' WHEN category IN ('D', 'T') OR kind IN ('numeric', 'uuid') THEN kind || '_' ELSE kind END;

CREATE MACRO array_lower(items) AS CASE WHEN cardinality(items) > 0 THEN 1 END;
CREATE MACRO array_upper(items) AS nullif(CAST(cardinality(items) AS BIGINT), 0);

CREATE MACRO quote_ident(word) AS
  CASE WHEN word ~ '^[a-z_][a-z0-9_]*$' AND strpos(
    ' all and any array as asc between both case cast check collate column constraint create cross default desc distinct do else end except false fetch for foreign from full grant group having in inner intersect interval into is join lateral leading left like limit natural not null offset on only or order outer position primary references right select some table then time timestamp to true union unique user using values when where window with ',
    ' ' || word || ' ') = 0
  THEN word ELSE '"' || replace(word, '"', '""') || '"' END;

-- Of a name with at most a plain schema before it.
CREATE MACRO windlass_unquoted(word) AS
  CASE WHEN word LIKE '"%"' THEN replace(substr(word, 2, length(word) - 2), '""', '"') ELSE lower(word) END;
CREATE MACRO parse_ident(path) AS
  CASE WHEN path ~ '^([A-Za-z_]+|"[a-z_]+") *[.]'
  THEN ARRAY[windlass_unquoted(rtrim(split_part(path, '.', 1))), windlass_unquoted(ltrim(substr(path, strpos(path, '.') + 1)))]
  ELSE ARRAY[windlass_unquoted(path)] END;
