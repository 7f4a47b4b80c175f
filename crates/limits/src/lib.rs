//! Finding one sender that harms the others, and stopping it.
//!
//! A limit holds for the whole cluster, so each token and each database has a *keeper*: one node, picked by a hash, that
//! the others ask. A keeper stores nothing. Its successor begins anew, or counts what is there. Nothing is asked for a token
//! or a database that has no limit.
//!
//! | Module | Job |
//! |---|---|
//! | `keeper`, `message` | Picking and asking a keeper |
//! | `rate` | A token's points a second |
//! | `seats` | Its queries at once |
//! | `series` | A database's series |
//! | `usage`, `growth`, `survey` | What each token has sent, which tables grow, and the whole cluster's figures |

mod growth;
mod keeper;
mod message;
mod rate;
mod seats;
mod series;
mod sketch;
mod survey;
mod usage;

use std::sync::{Arc, Weak};

use bytes::Bytes;
use windlass_base::Env;
use windlass_catalog::wire::Wire;
use windlass_gather::Reader;
use windlass_peer::{Network, Service};

pub use self::growth::{FUTURE_BEYOND, TableGrowth};
use self::message::Ask;
pub use self::rate::ENDLESS_DEBT;
pub use self::seats::Seat;
pub use self::series::census::{for_each_series, tags_of};
pub use self::series::{Claim, Edition, InDoubt, Saving, SeriesHash, Wanted};
pub use self::sketch::Sketch;
pub use self::survey::Survey;
pub use self::usage::{Account, TokenUsage, WriteCost};

/// One incarnation's part in that. Clones share everything.
#[derive(Clone)]
pub struct Limits(Arc<Shared>);

struct Shared {
    env: Env,
    reader: Reader,
    keepers: keeper::Keepers,
    rates: rate::Rates,
    seats: seats::Seats,
    series: series::Series,
    usage: usage::Usage,
    growth: growth::Growth,
}

impl Limits {
    /// It answers the other nodes until `env` is cancelled.
    pub fn start(env: &Env, network: Arc<dyn Network>, reader: Reader) -> Self {
        let shared = Arc::new(Shared {
            env: env.clone(),
            reader,
            keepers: keeper::Keepers::new(env, network.clone()),
            rates: rate::Rates::default(),
            seats: seats::Seats::default(),
            series: series::Series::new(env),
            usage: usage::Usage::new(env),
            growth: growth::Growth::new(env),
        });
        // Weak, since it holds the network.
        let weak = Arc::downgrade(&shared);
        network.serve(env, Service::Limits, Arc::new(move |request| answer(weak.clone(), request)));
        Self(shared)
    }
}

/// An empty reply stands for none.
async fn answer(shared: Weak<Shared>, request: Bytes) -> Bytes {
    let (Some(limits), Ok(ask)) = (shared.upgrade().map(Limits), Ask::decode(&request)) else {
        return Bytes::new();
    };
    Bytes::from(match ask {
        Ask::Points { token, rate, points } => limits.grant_points(token, rate, points).encode(),
        Ask::Settle { token, rate, points } => limits.adjust_bucket(token, rate, points).encode(),
        Ask::Seat { token, limit, holder, seat } => {
            limits.grant_seat(token, limit, (holder, seat)).await.encode()
        }
        Ask::Seats { token } => limits.0.seats.held(&token).encode(),
        Ask::Series(ask) => limits.answer_previous(ask).await.map_or_else(Vec::new, |it| Some(it).encode()),
        Ask::Claim { database, seen, request } => limits.judge_claim(database, seen, &request).await.encode(),
        Ask::News { database, seen, from, news } => limits.hear((database, seen), from, news).await.encode(),
        Ask::Page { database, page } => limits.page_of(database, page).encode(),
        Ask::Count { database, seen } => limits.count_anew(database, seen).await.encode(),
        Ask::Survey => limits.own_figures().encode(),
    })
}
