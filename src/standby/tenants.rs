//! Whether two databases that the sites have each made under one name are one tenant's.

use anyhow::Result;
use serde::Deserialize;
use windlass_catalog::family_of;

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

#[derive(Deserialize)]
struct Database {
    #[serde(rename = "iox::database")]
    name: String,
}

pub struct Tenants {
    /// Those of the old site, and of the primary.
    tokens: [Vec<Token>; 2],
    /// Those that the old site has made since the promotion. Their namesakes are others, even if made in the same second.
    new_tokens: Vec<String>,
    /// The primary's.
    databases: Vec<Database>,
}

impl Tenants {
    pub async fn of(old: &Client, new_tokens: &[String], primary: &Client) -> Result<Self> {
        const PATH: &str = "/api/v3/configure/token";
        let databases = primary.get("/api/v3/configure/database?format=json").await?;
        Ok(Self {
            tokens: [old.get(PATH).await?, primary.get(PATH).await?],
            new_tokens: new_tokens.into(),
            databases,
        })
    }

    /// Whether the name is in use at the primary too, tokens have grants on it, and none has at both sites.
    pub fn may_differ(&self, database: &str) -> bool {
        let names_it = |token: &&Token| {
            token
                .permissions
                .iter()
                .flat_map(|it| &it.resource_names)
                .any(|it| family_of(it) == family_of(database))
        };
        let [old, new] = self
            .tokens
            .each_ref()
            .map(|all| Vec::from_iter(all.iter().filter(names_it).map(|it| (&it.name, &it.created_at))));
        let is_there = self.databases.iter().any(|it| family_of(&it.name) == family_of(database));
        (!new.is_empty() || is_there && !old.is_empty())
            && !old.iter().any(|it| new.contains(it) && !self.new_tokens.contains(it.0))
    }
}
