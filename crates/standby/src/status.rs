//! What an operator is told.

use std::time::Duration;

use windlass_catalog::{Closure, Promotion, SiteId, SiteNode};

use crate::Site;
use crate::head::without_passwords;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Primary,
    Standby,
    Superseded,
}

#[derive(Clone, Debug)]
pub struct Status {
    pub role: Role,
    /// This site if it is a standby, and else those that follow it.
    pub followers: Vec<Follower>,
    /// The last one that this site knows of, or the one that superseded it.
    pub promotion: Option<Promotion>,
    /// Where the primary is, unless it is here.
    pub primary_urls: Vec<String>,
    /// Why a standby is not following.
    pub problem: Option<String>,
}

#[derive(Clone, Debug)]
pub struct Follower {
    /// The time of its cut, which may be known where the lag is not.
    pub as_of: Option<i64>,
    pub site: SiteId,
    pub nodes: Vec<SiteNode>,
    /// It has every write that was acknowledged at least so long ago, or before this wall time. `None` if none is known.
    pub lag: Option<(Duration, i64)>,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Primary => "primary",
            Self::Standby => "standby",
            Self::Superseded => "superseded",
        }
    }
}

impl Status {
    /// That of the follower which is furthest behind. `None` if there is none, or one whose lag is not known.
    pub fn lag(&self) -> Option<(Duration, i64)> {
        self.followers.iter().map(|it| it.lag).collect::<Option<Vec<_>>>()?.into_iter().max()
    }
}

impl Site {
    /// As far as this node knows. `None` while it is starting or changing its role.
    pub fn status(&self) -> Option<Status> {
        if let Some(mirror) = self.0.mirror() {
            let (lag, promotion) =
                (mirror.lag(), mirror.shown().and_then(|it| it.catalog.promotions().last()));
            return Some(mirror.standing(|it| Status {
                role: Role::Standby,
                followers: vec![Follower {
                    site: mirror.id,
                    nodes: it.seats.iter().map(|it| it.node.clone()).collect(),
                    lag,
                    as_of: it.shown.as_ref().map(|it| it.cut.as_of),
                }],
                promotion,
                primary_urls: it.source.urls.iter().map(|it| without_passwords(it)).collect(),
                problem: it.problem.clone(),
            }));
        }
        let primary = self.0.primary()?;
        let (catalog, heard) = (primary.log.current(), primary.heard.lock());
        if let Some(Closure::Superseded(by)) = catalog.closure() {
            let (primary_urls, promotion) = (by.urls.clone(), Some(by));
            return Some(Status {
                role: Role::Superseded,
                followers: Vec::new(),
                promotion,
                primary_urls,
                problem: None,
            });
        }
        let lag = |site| heard.get(&site).map(|it| (it.lag.0 + it.asked.elapsed(), it.lag.1));
        Some(Status {
            role: Role::Primary,
            followers: catalog
                .standbys()
                .map(|it| Follower {
                    site: it.site,
                    lag: lag(it.site),
                    as_of: lag(it.site).map(|it| it.1),
                    nodes: it.nodes,
                })
                .collect(),
            promotion: catalog.promotions().last(),
            primary_urls: Vec::new(),
            problem: None,
        })
    }
}
