//! A trust list as a file that operators read, correct and pass on: one node to a line.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use cobble_admin::api::{TrustListDraft, TrustListNode};
use cobble_cluster::{NodeRecord, TrustList};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    generation: u8,
    founder: String,
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Node {
    #[serde(rename = "zone")]
    site: String,
    id: String,
    capacity: ByteSize,
    addresses: Vec<String>,
}

pub fn parse(text: &str) -> Result<TrustList> {
    let file: File =
        toml::from_str(text).context("that is not a trust list: copy all that `cobble reclaim draft` printed")?;
    let id = |id: &str| id.parse().with_context(|| format!("the trust list names a node {id}"));
    let record = |node: Node| {
        let (site, capacity) = (node.site.as_str().into(), node.capacity.0);
        Ok(NodeRecord { id: id(&node.id)?, site, capacity, addresses: node.addresses, release: None })
    };
    let nodes = file.nodes.into_iter().map(record).collect::<Result<_>>()?;
    Ok(TrustList { number: file.generation, founder: id(&file.founder)?, nodes })
}

pub fn print(draft: &TrustListDraft) -> String {
    // A thief chooses his nodes' sites and addresses, and must not be able to end a line with them.
    let quoted =
        |text: &String| format!("\"{}\"", text.replace(|it: char| it.is_control() || "\"\\".contains(it), "?"));
    let line = |TrustListNode { id, site, capacity, addresses, left_out }: &TrustListNode| {
        let (site, addresses) = (quoted(site), addresses.iter().map(quoted).collect::<Vec<_>>().join(", "));
        let node = format!("{{ zone = {site}, id = \"{id}\", capacity = \"{capacity}\", addresses = [{addresses}] }},");
        left_out.as_ref().map_or(format!("  {node}\n"), |why| format!("  # {node} # {why}\n"))
    };
    format!(
        "# The nodes to trust from now on. Have each site check its lines against `cobble id` on its machines.\n\
         # Then run `cobble reclaim accept` with this file on every node that it lists.\n\
         generation = {}\nfounder = \"{}\"\nnodes = [\n{}]",
        draft.generation,
        draft.founder,
        draft.nodes.iter().map(line).collect::<String>()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_left_out_cannot_write_itself_back_in() {
        let node = |digit: &str, site: &str, left_out: Option<&str>| TrustListNode {
            id: digit.repeat(64),
            site: site.into(),
            capacity: 4_000_000_000_001,
            addresses: vec![format!("{site}:3902")],
            left_out: left_out.map(Into::into),
        };
        let forged = format!("\n{{ zone = 'x', id = '{}', capacity = '1', addresses = [] }}, #", "2".repeat(64));
        let nodes = vec![node("1", "lyon", None), node("2", &forged, Some("stolen"))];
        let trust_list = parse(&print(&TrustListDraft { generation: 1, founder: "1".repeat(64), nodes })).unwrap();
        let [lyon] = &trust_list.nodes[..] else { panic!("{trust_list:?}") };
        assert_eq!((lyon.id, lyon.capacity, &*lyon.addresses[0]), (trust_list.founder, 4_000_000_000_001, "lyon:3902"));
    }
}
