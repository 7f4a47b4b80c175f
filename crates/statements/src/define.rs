//! `CREATE` and `DROP`.

use datafusion::sql::sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use datafusion::sql::sqlparser::ast::{
    CharacterLength, ColumnOption, CreateTable, CreateTableOptions, CreateView, DataType, ExactNumberInfo,
    Expr, ObjectType, Statement, TableConstraint, TimezoneInfo,
};
use windlass_assets::{data_type, instants_of, note_instants};
use windlass_base::ColumnKind;
use windlass_catalog::records::{ASSET_TABLE, VIEW, record_type};
use windlass_catalog::{AssetChange, AssetColumn, AssetSchema, AssetType, RecordId, StoredView};
use windlass_sql::{Error, Result, fold_case, refuse_any};

use crate::series::{NO_FIELD, TIME};
use crate::target::{Holder, Target};
use crate::{Context, Effect, Step, invalid};

pub(crate) const ONLY_TABLES_AND_VIEWS: &str =
    "SQL creates and drops only views and tables without time, one at a time";

impl Context {
    pub(crate) async fn create_view(&self, view: CreateView) -> Step {
        const COMMAND: &str = "CREATE VIEW";
        #[rustfmt::skip]
        let CreateView {
            or_alter, or_replace, materialized, secure, name, name_before_not_exists: _, columns, query: _, options,
            cluster_by, comment, with_no_schema_binding, if_not_exists, temporary, copy_grants, to, params,
        } = view;
        let has_option =
            [secure, with_no_schema_binding, copy_grants, comment.is_some(), to.is_some(), params.is_some()];
        refuse_any([
            (materialized, "MATERIALIZED (use a rollup, or INSERT INTO … SELECT)"),
            (temporary, "TEMPORARY"),
            (
                has_option.contains(&true) || options != CreateTableOptions::None || !cluster_by.is_empty(),
                "an option of a view",
            ),
            (
                columns.iter().any(|it| it.data_type.is_some() || it.options.is_some()),
                "a type or option of a view's column",
            ),
        ])?;
        let target = self.managed(&name).await?;
        self.require(VIEW)?;
        let replaces = match target.holder {
            None => None,
            Some(Holder::View(since)) if or_replace || or_alter => Some(since),
            Some(Holder::View(_)) if if_not_exists => return Ok(target.effect(COMMAND, 0, None)),
            Some(Holder::View(_)) => return invalid(format!("the view '{}' already exists", target.name)),
            Some(_) => return Err(target.unfit_for(COMMAND).into()),
        };
        let columns = columns.iter().map(|column| fold_case(&column.name)).collect();
        let view = StoredView { columns, query: self.pass.query_of_view()?.into() };
        let view = self.pass.view_to_store(&target.database, &target.name, view).await?;
        Ok(target.effect(COMMAND, 0, Some(AssetChange::PutView { replaces, view })))
    }

    pub(crate) async fn create_table(&self, mut table: CreateTable) -> Step {
        const COMMAND: &str = "CREATE TABLE";
        let target = self.written(&table.name).await?;
        let if_not_exists = std::mem::take(&mut table.if_not_exists);
        let instants = (0..=u16::MAX).zip(&table.columns).filter(|(_, it)| is_instant(&it.data_type));
        let instants = Vec::from_iter(instants.map(|(at, _)| at));
        let schema = schema_of(table, self.env.random())?;
        if schema.key.is_empty() {
            return self.create_series(target, schema, if_not_exists);
        }
        // A write makes a table of time series too, but no other.
        self.pass.check_read(&target.database)?;
        self.require(ASSET_TABLE)?;
        match target.holder {
            None => {
                let note = (!instants.is_empty())
                    .then(|| note_instants(target.database.id, (&target.name, schema.id), instants));
                let mut effect = target.effect(COMMAND, 0, Some(AssetChange::CreateTable { schema }));
                effect.changes.extend(note);
                Ok(effect)
            }
            Some(Holder::Assets(_)) if if_not_exists => Ok(target.effect(COMMAND, 0, None)),
            Some(Holder::Assets(_)) => invalid(format!("the table '{}' already exists", target.name)),
            Some(_) => Err(target.unfit_for(COMMAND).into()),
        }
    }

    /// Drivers that write a frame begin with this.
    fn create_series(&self, target: Target, schema: AssetSchema, if_not_exists: bool) -> Step {
        const COMMAND: &str = "CREATE TABLE";
        let (times, others): (Vec<_>, Vec<_>) = schema.columns.into_iter().partition(|it| it.name == TIME);
        if !matches!(times[..], [AssetColumn { kind: AssetType::Timestamp, .. }]) {
            return invalid(
                "CREATE TABLE needs one PRIMARY KEY or, for a table of time series, a TIMESTAMP called time",
            );
        }
        let column = |AssetColumn { name, kind, is_required }| match windlass_frame::kind_of(&data_type(kind))
        {
            Some(found) if !is_required && !matches!(kind, AssetType::Decimal { .. }) => Ok((name, found)),
            _ => invalid(format!(
                "column '{name}' of a table of time series must be TEXT, DOUBLE, BIGINT, BIGINT UNSIGNED or BOOLEAN, and \
                 take NULL"
            )),
        };
        let columns = others.into_iter().map(column).collect::<Result<Vec<_>>>()?;
        let changes = match target.holder {
            None if columns.iter().all(|it| it.1 == ColumnKind::Tag) => return invalid(NO_FIELD),
            None => self.ensure(&target, columns),
            Some(Holder::Measurement(_)) if if_not_exists => Vec::new(),
            Some(Holder::Measurement(_)) => {
                return invalid(format!("the table '{}' already exists", target.name));
            }
            Some(_) => return Err(target.unfit_for(COMMAND).into()),
        };
        Ok(Effect { changes, ..target.effect(COMMAND, 0, None) })
    }

    pub(crate) async fn drop(&self, statement: Statement) -> Step {
        let Statement::Drop { object_type, if_exists, names, cascade, temporary, .. } = statement else {
            return invalid(ONLY_TABLES_AND_VIEWS);
        };
        let (command, name) = match (object_type, &names[..]) {
            (ObjectType::View, [name]) => ("DROP VIEW", name),
            (ObjectType::Table, [name]) => ("DROP TABLE", name),
            _ => return invalid(ONLY_TABLES_AND_VIEWS),
        };
        refuse_any([(cascade, "CASCADE"), (temporary, "TEMPORARY")])?;
        let target = self.managed(name).await?;
        let mut note = None;
        let change = match (&target.holder, object_type) {
            (None, _) if if_exists => None,
            (&Some(Holder::View(expected)), ObjectType::View) => Some(AssetChange::DropView { expected }),
            (Some(Holder::Assets(table)), ObjectType::Table) => {
                self.take_turn(table).await?;
                note = (!instants_of(&target.database, table).is_empty())
                    .then(|| note_instants(table.database, (&table.name, table.schema.id), Vec::new()));
                Some(AssetChange::DropTable { expected: table.rows.version })
            }
            _ => return Err(target.unfit_for(command).into()),
        };
        let mut effect = target.effect(command, 0, change);
        effect.changes.extend(note);
        Ok(effect)
    }

    /// Waiting can help only in a cluster that is on its way to the level.
    fn require(&self, row: RecordId) -> Result<()> {
        let catalog = self.pass.view().catalog();
        match catalog.require(record_type(row).map_or("", |row| row.feature), row.level()) {
            Err(gate) if gate.blockers.len() == catalog.members().len() => invalid(gate.to_string()),
            required => required.map_err(|gate| Error::Unavailable(gate.to_string())),
        }
    }
}

fn schema_of(mut table: CreateTable, id: u64) -> Result<AssetSchema> {
    let (columns, constraints) = (std::mem::take(&mut table.columns), std::mem::take(&mut table.constraints));
    refuse_any([
        (table.query.is_some(), "CREATE TABLE … AS (use INSERT INTO … SELECT)"),
        (table.or_replace, "CREATE OR REPLACE TABLE"),
    ])?;
    if table != CreateTableBuilder::new(table.name.clone()).build() {
        return invalid(format!("a table takes no options, as in: {:.200}", table.to_string()));
    }
    let (mut schema, mut keys) = (AssetSchema { id, columns: Vec::new(), key: Vec::new() }, Vec::new());
    for column in columns {
        let (name, mut is_required) = (fold_case(&column.name), false);
        for option in column.options {
            match option.option {
                ColumnOption::Null => {}
                ColumnOption::NotNull => is_required = true,
                ColumnOption::PrimaryKey(_) => keys.push(vec![name.clone()]),
                other => refuse_any([(true, &format!("{:.200}", other.to_string()))])?,
            }
        }
        schema.columns.push(AssetColumn { name, kind: kind_of(&column.data_type)?, is_required });
    }
    for constraint in constraints {
        let TableConstraint::PrimaryKey(key) = constraint else {
            return invalid(format!("{:.200} is not supported", constraint.to_string()));
        };
        let name =
            |part: &Expr| if let Expr::Identifier(name) = part { fold_case(name) } else { part.to_string() };
        keys.push(key.columns.iter().map(|part| name(&part.column.expr)).collect());
    }
    if keys.len() > 1 {
        return invalid("CREATE TABLE needs one PRIMARY KEY");
    }
    for name in keys.iter().flatten() {
        let Some(at) = schema.position(name) else {
            return invalid(format!("the primary key names '{name}', which is not a column"));
        };
        schema.columns[at].is_required = true;
        schema.key.push(at.try_into().unwrap_or(u16::MAX));
    }
    Ok(schema)
}

fn is_instant(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone))
}

pub(crate) fn kind_of(data_type: &DataType) -> Result<AssetType> {
    use DataType::*;
    let decimal = |digits: u64, places: i64| AssetType::Decimal {
        digits: digits.try_into().unwrap_or(u16::MAX),
        places: places.try_into().unwrap_or(u16::MAX),
    };
    Ok(match *data_type {
        Character(size)
        | Char(size)
        | CharacterVarying(size)
        | CharVarying(size)
        | Varchar(size)
        | Nvarchar(size) => {
            let limit = if let Some(CharacterLength::IntegerLength { length, .. }) = size {
                length
            } else {
                u64::MAX
            };
            AssetType::Text { max_chars: limit.try_into().ok() }
        }
        Text | String(None) => AssetType::Text { max_chars: None },
        TinyInt(_) | SmallInt(_) | Int2(_) | Int(_) | Int4(_) | Integer(_) | BigInt(_) | Int8(_) | Int64 => {
            AssetType::Integer
        }
        IntUnsigned(_) | IntegerUnsigned(_) | BigIntUnsigned(_) | UBigInt | UInt64 => AssetType::Unsigned,
        Float(_) | Float4 | Float8 | Float64 | Real | Double(ExactNumberInfo::None) | DoublePrecision => {
            AssetType::Float
        }
        Bool | Boolean => AssetType::Boolean,
        Timestamp(..) | Datetime(_) => AssetType::Timestamp,
        Date => AssetType::Date,
        Decimal(size) | Numeric(size) | Dec(size) => match size {
            ExactNumberInfo::PrecisionAndScale(digits, places) => decimal(digits, places),
            ExactNumberInfo::Precision(digits) => decimal(digits, 0),
            ExactNumberInfo::None => {
                return invalid("give a decimal's digits and places, as in DECIMAL(18, 2)");
            }
        },
        _ => {
            return invalid(format!(
                "a column cannot be {:.200}: the types are TEXT, BIGINT, BIGINT UNSIGNED, DOUBLE, DECIMAL, BOOLEAN, \
                 TIMESTAMP and DATE",
                data_type.to_string()
            ));
        }
    })
}
