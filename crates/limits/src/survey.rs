//! The figures of tokens and tables, of one node or of all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use windlass_catalog::records::WRITE_LIMIT;
use windlass_catalog::{Database, Token, TokenHash, wire_struct};

use crate::growth::{self, Report};
use crate::message::Ask;
use crate::usage::OWN;
use crate::{Limits, TableGrowth, TokenUsage};

const PATIENCE: Duration = Duration::from_secs(2);

pub(crate) struct Figures {
    tokens: Vec<(TokenHash, TokenUsage)>,
    tables: Vec<Report>,
}

wire_struct!(Figures { tokens, tables });

pub struct Survey {
    /// The busiest first. `None` is the nodes' own token, and those that are revoked are left out.
    pub tokens: Vec<(Option<Token>, TokenUsage)>,
    /// Those that grow most first, each with its database and its name.
    pub tables: Vec<(Arc<Database>, Arc<str>, TableGrowth)>,
    /// The nodes whose figures are lacking.
    pub silent_nodes: Vec<String>,
}

impl Limits {
    pub(crate) fn own_figures(&self) -> Figures {
        Figures { tokens: self.0.usage.all(), tables: self.0.growth.reports(self.0.env.present_nanos()) }
    }

    /// It names at most so many tables.
    pub async fn survey_this_node(&self, tables: usize) -> Survey {
        self.survey_of(vec![self.own_figures()], Vec::new(), tables).await
    }

    pub async fn survey(&self, tables: usize) -> Survey {
        let nodes = self.0.reader.nodes();
        let replies = join_all(nodes.iter().map(async |node| match node.level >= WRITE_LIMIT.level() {
            true => self.ask::<Figures>(node, &Ask::Survey, PATIENCE).await,
            false => None,
        }));
        let replies = replies.await;
        let silent =
            nodes.iter().zip(&replies).filter(|it| it.1.is_none()).map(|it| it.0.name.clone()).collect();
        self.survey_of(replies.into_iter().flatten().collect(), silent, tables).await
    }

    async fn survey_of(
        &self,
        figures: Vec<Figures>,
        silent_nodes: Vec<String>,
        most_tables: usize,
    ) -> Survey {
        let (log, mut by_token, mut reports) =
            (self.0.reader.log(), BTreeMap::<_, TokenUsage>::new(), Vec::new());
        for Figures { tokens, tables } in figures {
            tokens.into_iter().for_each(|(token, usage)| *by_token.entry(token).or_default() += usage);
            reports.extend(tables);
        }
        let catalog = log.current();
        let named = |(hash, usage)| {
            Some((if hash == OWN { None } else { Some(catalog.token_as_listed(&hash)?) }, usage))
        };
        let mut tokens = Vec::from_iter(by_token.into_iter().filter_map(named));
        let load = |it: &TokenUsage| (it.points_per_second() + it.queries_per_second()).to_bits();
        tokens.sort_by_key(|it| std::cmp::Reverse(load(&it.1)));
        let loads = growth::merge(reports.into_iter()).into_iter().take(most_tables).map(async |growth| {
            let database = catalog.database(growth.database).filter(|it| !it.is_hidden())?;
            let load = tokio::time::timeout(PATIENCE, log.table_by_id(database.id, growth.table));
            let table = load.await.ok()?.ok()??;
            let is_listed = catalog.hidden(windlass_catalog::Scope::Table(database.id, table.id)).is_none();
            is_listed.then(|| (database.clone(), table.name.clone(), growth))
        });
        Survey { tokens, tables: join_all(loads).await.into_iter().flatten().collect(), silent_nodes }
    }
}
