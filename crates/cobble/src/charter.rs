//! A charter as a file that operators read, correct and pass on: one node to a line.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use cobble_admin::api::{CharterDraft, CharterNode};
use cobble_cluster::{Charter, Member};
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
    zone: String,
    id: String,
    capacity: ByteSize,
    addresses: Vec<String>,
}

pub fn parse(text: &str) -> Result<Charter> {
    let file: File =
        toml::from_str(text).context("that is not a charter: copy all that `cobble reclaim draft` printed")?;
    let id = |id: &str| id.parse().with_context(|| format!("the charter names a node {id}"));
    let member = |node: Node| {
        let (zone, capacity) = (node.zone.as_str().into(), node.capacity.0);
        Ok(Member { id: id(&node.id)?, zone, capacity, addresses: node.addresses })
    };
    let nodes = file.nodes.into_iter().map(member).collect::<Result<_>>()?;
    Ok(Charter { number: file.generation, founder: id(&file.founder)?, nodes })
}

pub fn print(draft: &CharterDraft) -> String {
    // A thief chooses his nodes' zones and addresses, and must not be able to end a line with them.
    let quoted =
        |text: &String| format!("\"{}\"", text.replace(|it: char| it.is_control() || "\"\\".contains(it), "?"));
    let line = |CharterNode { id, zone, capacity, addresses, left_out }: &CharterNode| {
        let (zone, addresses) = (quoted(zone), addresses.iter().map(quoted).collect::<Vec<_>>().join(", "));
        let node = format!("{{ zone = {zone}, id = \"{id}\", capacity = \"{capacity}\", addresses = [{addresses}] }},");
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
        let node = |digit: &str, zone: &str, left_out: Option<&str>| CharterNode {
            id: digit.repeat(64),
            zone: zone.into(),
            capacity: 4_000_000_000_001,
            addresses: vec![format!("{zone}:3902")],
            left_out: left_out.map(Into::into),
        };
        let forged = format!("\n{{ zone = 'x', id = '{}', capacity = '1', addresses = [] }}, #", "2".repeat(64));
        let nodes = vec![node("1", "lyon", None), node("2", &forged, Some("stolen"))];
        let charter = parse(&print(&CharterDraft { generation: 1, founder: "1".repeat(64), nodes })).unwrap();
        let [lyon] = &charter.nodes[..] else { panic!("{charter:?}") };
        assert_eq!((lyon.id, lyon.capacity, &*lyon.addresses[0]), (charter.founder, 4_000_000_000_001, "lyon:3902"));
    }
}
