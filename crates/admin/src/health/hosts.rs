//! What lets a person tell nodes apart: their host names, and when each was last seen.
//!
//! A host name is gossiped once, and again only if it changes. Nothing but what operators are shown goes by it.

use cobble_model::{Date, NodeId, record};

use crate::{Admin, words::short};

/// As in Linux.
const MAX_HOST_NAME: usize = 64;

record!(const HOST_NAME: String = "host name");

fn gossiped_as(node: NodeId) -> Vec<u8> {
    [b"host/", &node.0[..]].concat()
}

/// Names are printed on other people's terminals.
fn printable(name: &str) -> String {
    name.chars().filter(|&letter| letter.is_alphanumeric() || "-_.".contains(letter)).take(MAX_HOST_NAME).collect()
}

impl Admin {
    pub(super) fn announce_host_name(&self) {
        let (gossip, name) = (self.cluster.gossip(), gossiped_as(self.cluster.id()));
        let value = HOST_NAME.encode(&printable(self.machine.host_name()));
        if gossip.get(&name).as_ref() != Some(&value) {
            self.cluster.publish_soon(&name, gossip.version(&name).saturating_add(1), value);
        }
    }

    pub(crate) fn host_name_of(&self, node: NodeId) -> Option<String> {
        let name = HOST_NAME.decode(&self.cluster.gossip().get(&gossiped_as(node))?).ok()?;
        Some(printable(&name)).filter(|name| !name.is_empty())
    }

    /// As the audit log names this node.
    pub(crate) fn name_in_the_log(&self) -> String {
        let me = self.cluster.id();
        format!("{} {}", self.host_name_of(me).unwrap_or_default(), short(&me.to_string())).trim().to_owned()
    }

    pub(super) fn last_seen(&self, node: NodeId, is_up: bool) -> Option<Date> {
        let remembered = || self.history.lock().last_seen.get(&node.to_string()).copied();
        if is_up { Some(self.cluster.now()) } else { remembered() }
    }
}
