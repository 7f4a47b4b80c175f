//! A fork: a private cluster that begins as another was a moment ago, and copies no segment.
//!
//! A [`Seed`] is the source's catalog, manifests and unflushed slots, and a list of its segments. It is planted in a store of
//! the fork's own, which gives the listed objects as [`Loans`]. So a fork's nodes see an ordinary bucket, whatever their release.
//! They have no key and no address of the source's, and the one process that has the keys can only get objects.
//!
//! | File in a fork's [`Folder`] | Holds |
//! |---|---|
//! | `begun` | Nothing. The cluster's folder was empty before this |
//! | `lineage.json` | The last entry that it shares with its source, and the addresses of that |
//! | `origin.json` | Where the source's buckets are, and their keys |
//! | `loans` | The size and key of each object that is read from there |
//! | `returned` | The keys of those that the fork has deleted since |
//! | `planted` | When the seed was taken. It is written last |

mod folder;
mod lineage;
mod loans;
mod origin;
mod seed;

pub use self::folder::Folder;
pub use self::lineage::Lineage;
pub use self::loans::Loans;
pub use self::origin::Origin;
pub use self::seed::Seed;
