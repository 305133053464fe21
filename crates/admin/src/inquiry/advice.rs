//! What an operator would do well to change, although nothing is failing. No alert and no exit status follows from it.

use std::collections::BTreeSet;

use super::Topic;
use crate::{
    Admin,
    api::Advice,
    words::{listed, short},
};

impl Admin {
    pub(crate) async fn advice(&self) -> Vec<Advice> {
        let (answer, nodes) = self.inquire(Topic::Encryption).await;
        let whose = |wanted: Option<bool>| {
            let name = |node: &cobble_cluster::NodeRecord| {
                let disks = answer.disks.iter().filter(|(id, _, state)| (*id, *state) == (node.id, wanted));
                let paths = Vec::from_iter(disks.map(|(_, path, _)| path.escape_debug()));
                (!paths.is_empty())
                    .then(|| format!("{} in {} ({})", short(&node.id.to_string()), node.site, listed(paths)))
            };
            Vec::from_iter(nodes.iter().filter_map(name))
        };
        let (names, settings) = (&self.front.names, self.front.names.settings());
        let is_told = |site: &&str| {
            settings.sites.get(&names.label(site)).is_some_and(|it| it.email.is_some() || it.ntfy.is_some())
        };
        let untold = BTreeSet::from_iter(nodes.iter().map(|node| &*node.site.0).filter(|site| !is_told(site)));
        let advise = |name: &str, lead: &str, subjects: Vec<String>, advice: &str| {
            let problem = format!("{lead} {}.", listed(&subjects));
            (!subjects.is_empty()).then(|| Advice { name: name.into(), problem, advice: advice.into(), subjects })
        };
        let all = [
            advise(
                "not_encrypted",
                "Disks are not encrypted on",
                whose(Some(false)),
                "Whoever steals one has every member's secret key. See \"Encrypt the disk\" in the operators' guide.",
            ),
            advise(
                "encryption_unknown",
                "Cobble cannot tell whether disks are encrypted on",
                whose(None),
                "It knows only LUKS and encrypted folders. Check them yourself.",
            ),
            advise(
                "no_contact",
                "No contact is told of trouble in",
                untold.into_iter().map(String::from).collect(),
                "Run `cobble settings set site.SITE.email=ADDRESS`, or set `site.SITE.ntfy`.",
            ),
        ];
        all.into_iter().flatten().collect()
    }
}
