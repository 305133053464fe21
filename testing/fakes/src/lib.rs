//! Stand-ins for everything in `cobble_host`. They draw all their choices from seeded [`Dice`], and take every liberty
//! that the interfaces allow.

mod arm;
mod calls;
mod damage;
mod dice;
mod disk;
mod net;
mod process;
mod processor;

pub use calls::{Calls, Trap};
pub use dice::{Dice, shifted};
pub use disk::{Disk, DiskEvent, Image};
pub use net::{Network, Traffic};
pub use process::until_a_task_panics;
pub use process::{Clock, Process};
