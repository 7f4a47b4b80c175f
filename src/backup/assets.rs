//! Writing the tables without time and the views of one database of a backup to a running cluster.

use anyhow::{Context, Result};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use futures::TryStreamExt;
use windlass_assets::instants_of;
use windlass_catalog::AssetTable;
use windlass_statements::{create_table, create_view, quoted};

use super::one_database::Copy;
use crate::client::write::{Load, RowChunks};

impl Copy<'_> {
    pub async fn asset_tables(&self, load: &mut Load) -> Result<()> {
        for table in self.source.asset_tables() {
            self.asset_table(&table, load)
                .await
                .with_context(|| format!("cannot copy the table {}", table.name))?;
        }
        Ok(())
    }

    async fn asset_table(&self, table: &AssetTable, load: &mut Load) -> Result<()> {
        load.define(&self.name, &create_table(&table.name, &table.schema, &instants_of(&self.source, table)))
            .await?
            .map_err(anyhow::Error::msg)?;
        let request = self.request(format!("SELECT * FROM {}", quoted(&table.name)));
        let mut pages = self.engine.query(&self.session.reader, request).await?.batches;
        let mut chunks = RowChunks::new(&self.name, &table.name, &table.schema);
        while let Some(page) = pages.try_next().await? {
            let texts = page.columns().iter().map(|column| cast(column, &DataType::Utf8));
            for rows in chunks.add(&texts.collect::<Result<Vec<_>, _>>()?) {
                load.rows(rows).await?;
            }
        }
        match chunks.take() {
            Some(rows) => load.rows(rows).await,
            None => Ok(()),
        }
    }
}

/// Creates each view once those that it reads exist. Gives those that the cluster refuses even then, with their definitions.
pub async fn views(copies: &[Copy<'_>], load: &Load) -> Result<Vec<String>> {
    let mut left = Vec::new();
    for Copy { source, name: database, .. } in copies {
        left.extend(
            source.view_names().filter_map(|name| Some((database, create_view(name, &source.view(name)?.1)))),
        );
    }
    loop {
        let (tried, mut refusals) = (left.len(), Vec::new());
        for (database, statement) in std::mem::take(&mut left) {
            if let Err(why) = load.define(database, &statement).await? {
                refusals.push(format!("a view of {database} ({why}): {statement}"));
                left.push((database, statement));
            }
        }
        if left.len() == tried {
            return Ok(refusals);
        }
    }
}
