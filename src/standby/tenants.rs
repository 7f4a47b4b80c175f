//! Whether a name that both sites have given out since the promotion is one tenant's.

use anyhow::Result;
use serde::Deserialize;
use windlass_catalog::family_of;
use windlass_server::api::sites::StrandedView;

use crate::client::Client;

#[derive(Deserialize)]
struct Token {
    name: String,
    created_at: String,
    permissions: Vec<Permission>,
}

#[derive(Deserialize)]
struct Permission {
    resource_names: Vec<String>,
}

pub struct Tenants<'a> {
    /// Those of the old site, and of the primary.
    tokens: [Vec<Token>; 2],
    stranded: &'a StrandedView,
}

impl<'a> Tenants<'a> {
    pub async fn of(old: &Client, stranded: &'a StrandedView, primary: &Client) -> Result<Self> {
        const PATH: &str = "/api/v3/configure/token";
        Ok(Self { tokens: [old.get(PATH).await?, primary.get(PATH).await?], stranded })
    }

    /// Whether the name is new, the primary has tokens with grants on it, and the old site has none of those.
    pub fn may_differ(&self, database: &str) -> bool {
        let is_kin = |name: &String| family_of(name) == family_of(database);
        let names_it =
            |token: &&Token| token.permissions.iter().flat_map(|it| &it.resource_names).any(is_kin);
        let [old, new] = self
            .tokens
            .each_ref()
            .map(|all| Vec::from_iter(all.iter().filter(names_it).map(|it| (&it.name, &it.created_at))));
        let is_old = self.stranded.databases.iter().any(|it| it.shared_id.is_some() && is_kin(&it.name));
        // The namesake of a new token is another, even if made in the same second.
        let is_common = old.iter().any(|it| new.contains(it) && !self.stranded.new_tokens.contains(it.0));
        !(new.is_empty() || is_old || is_common)
    }
}
