use super::*;
use crate::api::{Disk, Partitions, SiteStatus};

const TB: u64 = 1_000_000_000_000;

/// The names of the findings in three healthy sites, after `change` to the vitals of gent and its link with porto.
fn found(change: impl FnOnce(&mut Vitals, &mut Link)) -> Vec<String> {
    let (status, vitals, links) = three_sites(change);
    diagnose(&status, &vitals, &links, &[]).into_iter().map(|finding| finding.name).collect()
}

fn three_sites(change: impl FnOnce(&mut Vitals, &mut Link)) -> (Status, BTreeMap<String, Vitals>, [Link; 2]) {
    let sites = ["lyon", "gent", "porto"].map(String::from);
    let site =
        |site_name| SiteStatus { site: site_name, nodes: 1, nodes_up: 1, can_be_lost: true, round_trip_ms: None };
    let node = |site_name: String| NodeStatus {
        quorums_needing_it: 0,
        partitions_with_stand_ins: 0,
        release: None,
        host_name: None,
        last_seen: None,
        newest_format: None,
        id: site_name.clone(),
        site: site_name,
        up: true,
        in_layout: true,
        removed: false,
        safe_to_stop: false,
        capacity: TB,
        partitions: 1,
        addresses: Vec::new(),
        behind: None,
        failed_disks: Vec::new(),
    };
    let status = Status {
        clock_jump_seconds: 0,
        unproven_seconds: 0,
        setback_seconds: 0,
        late_copies: None,
        uncollected_bytes: 0,
        summary: String::new(),
        safety: Safety::Safe,
        node_id: "lyon".into(),
        site: "lyon".into(),
        release: String::new(),
        format: 0,
        format_mismatch: None,
        join_problem: None,
        layout_version: 1,
        partitions: Partitions::default(),
        moving_partitions: 0,
        moving_buckets: Default::default(),
        recovering_partitions: 0,
        sites: sites.clone().map(site).into(),
        nodes: sites.clone().map(node).into(),
    };
    let well =
        Vitals { disks: vec![Disk { path: "/a".into(), used: TB, free: TB, ..Disk::default() }], ..Vitals::default() };
    let (mut gent, mut link) = (
        well.clone(),
        Link {
            from: "gent".into(),
            to: "porto".into(),
            round_trip_ms: Some(90.0),
            bytes_per_second: 0,
            is_on_link: false,
        },
    );
    change(&mut gent, &mut link);
    let vitals = sites.into_iter().zip([well.clone(), gent, well]).collect();
    let back = Link { from: link.to.clone(), to: link.from.clone(), ..link.clone() };
    (status, vitals, [link, back])
}

#[test]
fn a_finding_is_unseen_while_its_node_is_silent_and_ends_when_that_is_well_or_gone() {
    let (mut status, mut vitals, links) = three_sites(|gent, link| {
        (gent.used, gent.disks[0].problem, link.round_trip_ms) = (TB, Some("it failed".into()), None);
    });
    let (findings, mut last) = (diagnose(&status, &vitals, &links, &[]), crate::health::LastReports::default());
    let mut unseen = |status: &Status, vitals: &BTreeMap<String, Vitals>| {
        let is_unseen = last.unseen(status, vitals);
        assert!(!is_unseen("slow_disk:lyon") && !is_unseen("no_quorum"));
        findings.iter().filter(|finding| is_unseen(&finding.name)).count()
    };
    unseen(&status, &vitals);
    let gent = vitals.remove("gent").unwrap();
    assert_eq!((findings.len(), unseen(&status, &vitals), unseen(&status, &vitals)), (3, 3, 3));
    assert_eq!(unseen(&status, &three_sites(|_, _| {}).1), 0);

    unseen(&status, &[("gent".into(), gent), ("lyon".into(), Vitals::default())].into());
    status.nodes.retain(|node| node.id != "gent");
    assert_eq!(unseen(&status, &vitals), 0);
}

#[test]
fn each_trouble_is_named_and_nothing_else() {
    assert_eq!(found(|_, _| {}), [""; 0]);
    assert_eq!(found(|gent, _| gent.clock_offset_ms = -60_000), ["wrong_clock:gent"]);
    assert_eq!(found(|gent, _| gent.sync_ms = 900.0), ["slow_disk:gent"]);
    assert_eq!(found(|gent, _| gent.gossip_stuck_seconds = 90), ["gossip_stuck:gent"]);
    assert_eq!(found(|gent, _| gent.disk_is_the_limit = true), ["disk_overloaded:gent"]);
    assert_eq!(found(|gent, _| gent.disks[0].free = TB / 20), ["disk_nearly_full:gent:/a"]);
    assert_eq!(found(|gent, _| gent.used = TB), ["capacity_nearly_used"]);
    assert_eq!(found(|gent, _| gent.blocks_damaged = 1), ["block_damage:gent"]);
    assert_eq!(found(|gent, _| gent.disks[0].recent_error = Some("EIO".into())), ["block_damage:gent"]);
    assert_eq!(found(|gent, _| gent.partitions_damaged = Some(0)), ["row_damage:gent"]);
    assert_eq!(found(|gent, _| gent.unproven = vec!["photos/cat".into()]), ["unproven_keys"]);
    assert_eq!(found(|gent, _| gent.blocks_missing = 3), ["blocks_short"]);
    assert_eq!(found(|gent, _| gent.release = "9.0.0".into()), ["mixed_releases"]);
    assert_eq!(found(|_, link| link.round_trip_ms = None), ["link_cut:gent:porto"]);
    let near = |is_on_link, ms| found(|_, link| (link.is_on_link, link.round_trip_ms) = (is_on_link, Some(ms)));
    assert_eq!(near(true, 0.4), ["sites_share_a_lan:gent:porto"]);
    assert!(near(true, 40.0).is_empty() && near(false, 0.4).is_empty());
}

#[test]
fn what_needs_a_person_comes_first() {
    let both = found(|gent, _| (gent.sync_ms, gent.disks[0].problem) = (900.0, Some("it failed".into())));
    assert_eq!(both, ["disk_set_aside:gent:/a", "slow_disk:gent"]);
}

#[test]
fn a_removed_node_that_is_off_is_named_only_while_copies_are_short() {
    let (mut status, mut vitals, _) = three_sites(|_, _| {});
    vitals.remove("porto");
    (status.nodes[2].up, status.nodes[2].removed) = (false, true);
    let mut found = |safety| {
        status.safety = safety;
        let found =
            diagnose(&status, &vitals, &[], &[]).into_iter().chain(crate::health::layout::absent_leavers(&status));
        found.map(|finding| finding.name).collect::<Vec<_>>()
    };
    assert_eq!(found(Safety::Exposed), [""; 0]);
    assert_eq!(found(Safety::Endangered), ["blocks_endangered", "removed_node_needed:porto"]);
}

#[test]
fn repair_is_not_said_to_fetch_onto_a_node_that_takes_no_blocks() {
    let (status, vitals, links) = three_sites(|gent, _| gent.blocks_missing = 3);
    let advice = |refusing: &str| diagnose(&status, &vitals, &links, &[refusing.into()]).remove(0).advice;
    assert!(advice("lyon").starts_with("Repair is fetching"));
    assert!(advice("gent").starts_with("No sound disk has room"));
}

#[test]
fn a_node_whose_disk_is_the_limit_is_told_what_it_needs() {
    let advice = |entries, used| {
        what_it_needs(&Vitals { entries, disks: vec![Disk { used, ..Disk::default() }], ..Vitals::default() })
    };
    let (small, full) = (advice(1000, 1000), advice(10_000_000, 36_000_000_000));
    assert!(small.contains("need 1 GB of memory") && small.contains("at least 4 GB"), "{small}");
    assert!(full.contains("need 2 GB of memory") && full.contains("at least 72 GB"), "{full}");
}
