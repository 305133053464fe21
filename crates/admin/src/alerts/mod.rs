//! Telling people what is wrong: operators by a [`webhook`], and each site's volunteer as one of the [`contacts`].
//!
//! A finding is over only when its node says so or has left, and not when that falls silent.

pub(crate) mod channel;
pub(crate) mod contacts;
pub(crate) mod webhook;

use crate::{
    Admin,
    api::{Finding, Status},
    health::LastReports,
};

/// The findings in force, from one overview to the next.
#[derive(Default)]
struct Lookout {
    last_reports: LastReports,
    in_force: Vec<Finding>,
}

impl Lookout {
    /// Also returns a test of findings' names: whether that one could be in force unseen.
    async fn look(&mut self, admin: &Admin) -> (Status, impl Fn(&str) -> bool + use<>) {
        let overview = admin.overview().await;
        let is_unseen = self.last_reports.unseen(&overview.status, &overview.vitals);
        self.in_force.retain(|old| is_unseen(&old.name) && overview.findings.iter().all(|new| new.name != old.name));
        self.in_force.extend(overview.findings);
        self.in_force.sort_by(|a, b| (a.severity, &a.name).cmp(&(b.severity, &b.name)));
        (overview.status, is_unseen)
    }
}
