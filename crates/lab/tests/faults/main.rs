//! What must happen when real nodes fail under load, one short story at a time.
//!
//! Every story that ends well ends the same way ([`story::Story::finish`]): all nodes serve, every
//! acknowledged write is read back from each, the clients' record breaks no promise, and `caulk inspect` finds
//! every disk whole. A story that fails keeps its nodes' logs and files, and says where.

mod backstops;
mod bad_input;
mod changes;
mod compression;
mod damaged_outages;
mod dropping_disks;
mod forced_recovery;
mod forgetting;
mod index;
mod keepers;
mod leader_loss;
mod loss;
mod moved_disks;
mod outages;
mod point_in_time;
mod proof;
mod recorded;
mod recycling;
mod replacement;
mod revisions;
mod running_damage;
mod slowness;
mod split_links;
mod story;
mod trimming;
