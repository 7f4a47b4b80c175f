-- PostgreSQL's tables that tools read. `windlass_information_schema` is the engine's own `information_schema`.

-- What the others are made from. Their columns have names that no query around a macro will use.

CREATE VIEW windlass.relations AS
SELECT windlass_table_oid(table_name) AS of_oid, table_name AS of_name, table_type AS of_kind, description AS of_description
FROM windlass_information_schema.tables WHERE table_schema = 'iox';

CREATE VIEW windlass.attributes AS
SELECT windlass_table_oid(table_name) AS of_oid, table_name AS of_table, column_name AS of_name,
  CAST(ordinal_position + 1 AS SMALLINT) AS of_place, is_nullable AS of_nullable, column_kind AS of_kind, unit AS of_unit,
  description AS of_description,
  CASE WHEN data_type LIKE 'Timestamp(%"%' THEN 1184 ELSE CASE split_part(data_type, '(', 1)
    WHEN 'Float64' THEN 701 WHEN 'Float32' THEN 700 WHEN 'Int64' THEN 20 WHEN 'UInt32' THEN 20 WHEN 'Int32' THEN 23
    WHEN 'UInt16' THEN 23 WHEN 'Int16' THEN 21 WHEN 'Int8' THEN 21 WHEN 'UInt8' THEN 21 WHEN 'UInt64' THEN 1700
    WHEN 'Decimal128' THEN 1700 WHEN 'Decimal256' THEN 1700 WHEN 'Boolean' THEN 16 WHEN 'Timestamp' THEN 1114
    WHEN 'Date32' THEN 1082 WHEN 'Time64' THEN 1083 WHEN 'Interval' THEN 1186 WHEN 'Duration' THEN 1186 WHEN 'Binary' THEN 17
    ELSE 25 END END AS of_type
FROM windlass_information_schema.columns WHERE table_schema = 'iox';

CREATE VIEW windlass.views AS
SELECT windlass_table_oid(table_name) AS of_oid, table_name AS of_name, view_definition AS of_query
FROM windlass_information_schema.views;

-- pg_catalog

CREATE VIEW pg_namespace AS
SELECT oid, nspname, 10 AS nspowner, CAST(NULL AS TEXT[]) AS nspacl
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) AS t(oid, nspname);

CREATE VIEW pg_class AS
SELECT of_oid AS oid, of_name AS relname, 2200 AS relnamespace, 0 AS reltype, 0 AS reloftype, 10 AS relowner, 0 AS relam,
  0 AS relfilenode, 0 AS reltablespace, 0 AS relpages, CAST(-1 AS REAL) AS reltuples, 0 AS reltoastrelid, false AS relhasindex,
  false AS relisshared, 'p' AS relpersistence, CASE of_kind WHEN 'VIEW' THEN 'v' ELSE 'r' END AS relkind, 0 AS relchecks,
  false AS relhasrules, false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
  false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident, false AS relispartition,
  CAST(NULL AS TEXT[]) AS relacl, CAST(NULL AS TEXT[]) AS reloptions, CAST(NULL AS TEXT) AS relpartbound
FROM windlass.relations;

CREATE VIEW pg_attribute AS
SELECT of_oid AS attrelid, of_name AS attname, of_type AS atttypid, -1 AS attstattarget, windlass_type_size(of_type) AS attlen,
  of_place AS attnum, 0 AS attndims, CAST(-1 AS INT) AS atttypmod, 'p' AS attstorage, '' AS attcompression,
  of_nullable = 'NO' AS attnotnull, false AS atthasdef, '' AS attidentity, '' AS attgenerated, false AS attisdropped,
  true AS attislocal, 0 AS attinhcount, 0 AS attcollation, CAST(NULL AS TEXT[]) AS attacl, CAST(NULL AS TEXT[]) AS attoptions,
  CAST(NULL AS TEXT[]) AS attfdwoptions
FROM windlass.attributes;

CREATE VIEW pg_description AS
SELECT of_oid AS objoid, pg_oid('pg_class') AS classoid, 0 AS objsubid, of_description AS description
FROM windlass.relations WHERE of_description IS NOT NULL
UNION ALL
SELECT of_oid, pg_oid('pg_class'), of_place, of_description FROM windlass.attributes WHERE of_description IS NOT NULL;

-- A function is known by its name, also where PostgreSQL has its OID, since tools compare it with either.
CREATE VIEW pg_type AS
SELECT oid, typname, 11 AS typnamespace, 10 AS typowner, CAST(typlen AS SMALLINT) AS typlen, typlen BETWEEN 1 AND 8 AS typbyval,
  'b' AS typtype, typcategory, true AS typisdefined, ',' AS typdelim, 0 AS typrelid, typelem, typarray,
  CASE typcategory WHEN 'A' THEN 'array_in' ELSE typname || 'in' END AS typinput,
  windlass_codec(typcategory, typname) || 'recv' AS typreceive, windlass_codec(typcategory, typname) || 'send' AS typsend,
  'p' AS typstorage, false AS typnotnull, 0 AS typbasetype, CAST(-1 AS INT) AS typtypmod, 0 AS typndims, 0 AS typcollation,
  CAST(NULL AS TEXT) AS typdefault, CAST(NULL AS TEXT[]) AS typacl
FROM windlass.types;

CREATE VIEW pg_proc AS
SELECT DISTINCT typreceive AS oid, typreceive AS proname, 11 AS pronamespace, 'f' AS prokind FROM pg_type;

CREATE VIEW pg_database AS
SELECT pg_oid(datname) AS oid, datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider, false AS datistemplate,
  true AS datallowconn, -1 AS datconnlimit, 0 AS dattablespace, 'C' AS datcollate, 'C' AS datctype,
  CAST(NULL AS TEXT) AS daticulocale, CAST(NULL AS TEXT[]) AS datacl
FROM (SELECT unnest(CAST(windlass_databases() AS TEXT[])) AS datname);

CREATE VIEW pg_settings AS
SELECT unnest(windlass_setting_names()) AS name, unnest(windlass_setting_values()) AS setting;

CREATE VIEW pg_roles AS
SELECT 10 AS oid, 'windlass' AS rolname, false AS rolsuper, true AS rolinherit, false AS rolcreaterole, false AS rolcreatedb,
  true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit, CAST(NULL AS TIMESTAMP) AS rolvaliduntil, false AS rolbypassrls;

CREATE VIEW pg_tables AS
SELECT 'public' AS schemaname, of_name AS tablename, 'windlass' AS tableowner, CAST(NULL AS TEXT) AS tablespace,
  false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM windlass.relations WHERE of_kind <> 'VIEW';

CREATE VIEW pg_views AS
SELECT 'public' AS schemaname, of_name AS viewname, 'windlass' AS viewowner, of_query AS definition FROM windlass.views;

-- information_schema, with PostgreSQL's names for the schema and the types

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name, 'windlass' AS schema_owner FROM pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, table_name, table_type, description, retention_seconds
FROM windlass_information_schema.tables WHERE table_schema = 'iox';

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, of_table AS table_name, of_name AS column_name,
  CAST(of_place AS INT) AS ordinal_position, CAST(NULL AS TEXT) AS column_default, of_nullable AS is_nullable,
  format_type(of_type) AS data_type, CAST(NULL AS INT) AS character_maximum_length, CAST(NULL AS INT) AS numeric_precision,
  CAST(NULL AS INT) AS numeric_scale, CAST(NULL AS INT) AS datetime_precision, 'pg_catalog' AS udt_schema,
  windlass_type_name(of_type) AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated,
  of_kind AS column_kind, of_unit AS unit, of_description AS description
FROM windlass.attributes;

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, table_name, view_definition
FROM windlass_information_schema.views;

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, 'public' AS constraint_schema, constraint_name,
  current_database() AS table_catalog, 'public' AS table_schema, table_name, column_name,
  CAST(row_number() OVER (PARTITION BY table_name ORDER BY ordinal_position) AS INT) AS ordinal_position
FROM windlass_information_schema.key_column_usage;

CREATE VIEW information_schema.table_constraints AS
SELECT constraint_catalog, constraint_schema, constraint_name, table_catalog, table_schema, table_name,
  'PRIMARY KEY' AS constraint_type
FROM information_schema.key_column_usage WHERE ordinal_position = 1;

CREATE VIEW information_schema.character_sets AS SELECT 'UTF8' AS character_set_name;

-- A view that lists its columns has no rows: see prune.rs.

CREATE VIEW pg_am (oid, amname, amhandler, amtype) AS SELECT NULL;
CREATE VIEW pg_attrdef (oid, adrelid, adnum, adbin) AS SELECT NULL;
CREATE VIEW pg_auth_members (roleid, member, grantor, admin_option) AS SELECT NULL;
CREATE VIEW pg_collation (oid, collname, collnamespace, collowner) AS SELECT NULL;
CREATE VIEW pg_constraint (oid, conname, connamespace, contype, condeferrable, condeferred, convalidated, conrelid,
  contypid, conindid, conparentid, confrelid, confupdtype, confdeltype, confmatchtype, conkey, confkey, conbin) AS SELECT
  NULL;
CREATE VIEW pg_depend (classid, objid, objsubid, refclassid, refobjid, refobjsubid, deptype) AS SELECT NULL;
CREATE VIEW pg_enum (oid, enumtypid, enumsortorder, enumlabel) AS SELECT NULL;
CREATE VIEW pg_extension (oid, extname, extowner, extnamespace, extversion) AS SELECT NULL;
CREATE VIEW pg_foreign_server (oid, srvname) AS SELECT NULL;
CREATE VIEW pg_foreign_table (ftrelid, ftserver, ftoptions) AS SELECT NULL;
CREATE VIEW pg_index (indexrelid, indrelid, indnatts, indnkeyatts, indisunique, indisprimary, indisclustered, indisvalid,
  indisreplident, indkey, indclass, indoption, indexprs, indpred) AS SELECT NULL;
CREATE VIEW pg_indexes (schemaname, tablename, indexname, tablespace, indexdef) AS SELECT NULL;
CREATE VIEW pg_inherits (inhrelid, inhparent, inhseqno, inhdetachpending) AS SELECT NULL;
CREATE VIEW pg_matviews (schemaname, matviewname, matviewowner, definition) AS SELECT NULL;
CREATE VIEW pg_opclass (oid, opcname, opcdefault) AS SELECT NULL;
CREATE VIEW pg_partitioned_table (partrelid, partstrat, partattrs) AS SELECT NULL;
CREATE VIEW pg_policy (oid, polname, polrelid, polcmd, polpermissive, polroles, polqual, polwithcheck) AS SELECT NULL;
CREATE VIEW pg_publication (oid, pubname, puballtables) AS SELECT NULL;
CREATE VIEW pg_publication_namespace (oid, pnpubid, pnnspid) AS SELECT NULL;
CREATE VIEW pg_publication_rel (oid, prpubid, prrelid, prqual, prattrs) AS SELECT NULL;
CREATE VIEW pg_range (rngtypid, rngsubtype, rngmultitypid) AS SELECT NULL;
CREATE VIEW pg_rewrite (oid, rulename, ev_class, ev_type, ev_enabled) AS SELECT NULL;
CREATE VIEW pg_sequence (seqrelid, seqtypid, seqstart, seqincrement, seqmax, seqmin, seqcache, seqcycle) AS SELECT NULL;
CREATE VIEW pg_shdescription (objoid, classoid, description) AS SELECT NULL;
CREATE VIEW pg_stat_user_tables (relid, schemaname, relname, n_live_tup) AS SELECT NULL;
CREATE VIEW pg_statistic_ext (oid, stxrelid, stxname, stxnamespace, stxstattarget, stxkeys, stxkind) AS SELECT NULL;
CREATE VIEW pg_tablespace (oid, spcname, spcowner) AS SELECT NULL;
CREATE VIEW pg_trigger (oid, tgrelid, tgname, tgenabled, tgisinternal, tgconstraint) AS SELECT NULL;
CREATE VIEW information_schema.referential_constraints (constraint_catalog, constraint_schema, constraint_name,
  unique_constraint_schema, unique_constraint_name) AS SELECT NULL;
