//! The lab: real processes on an emulated WAN, on one machine.
//!
//! It knows the store only as an operator and a member do, through its command line and S3, except that one benchmark
//! fills the stores of stopped nodes itself. A [`run`] takes a
//! [`scenario`], starts a [`cluster`] on a [`rig`], sends it [`load`] while each [`fault`] strikes, and ends in a
//! [`report`] that says whether every answer was right and how long it took.

pub mod attack;
pub mod bench;
pub mod cluster;
pub mod desktop;
pub mod fault;
pub mod load;
pub mod lone_desktop;
pub mod report;
pub mod rig;
pub mod run;
pub mod sample_node;
pub mod sandbox;
pub mod scenario;
pub mod script;
pub mod slow_motion;
pub mod variants;
pub mod wan;
