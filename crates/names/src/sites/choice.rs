//! Which addresses go into an answer.
//!
//! Resolvers shuffle the addresses of an answer, so their order says nothing, and the only way to prefer a site is to
//! name no other. The answer is never empty while any address is known.

use std::{collections::BTreeMap, net::Ipv4Addr};

use serde::{Deserialize, Serialize};

/// One site to use, and one for a client that finds the first dead before the name has changed. With more, the thin
/// lines would be named as often as the thick ones.
const SITES_PER_ANSWER: usize = 2;

/// The best comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Condition {
    Good,
    Unchecked,
    /// It serves, but its line is full.
    Congested,
    /// It cannot be reached from outside, or has no quorum.
    Down,
}

/// A public address of a site.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub site: String,
    pub address: Ipv4Addr,
    /// The site's. At 0 it is not offered.
    pub weight: u32,
    pub condition: Condition,
}

/// A site, with those of its addresses that are in the best condition.
pub(crate) struct SiteChoice<'a> {
    pub name: &'a str,
    pub addresses: Vec<Ipv4Addr>,
    weight: f64,
    condition: Condition,
}

pub(crate) fn by_site<'a>(endpoints: impl IntoIterator<Item = &'a Endpoint>) -> Vec<SiteChoice<'a>> {
    let mut sites = BTreeMap::new();
    for &Endpoint { ref site, address, weight, condition } in endpoints {
        let fresh = || SiteChoice { name: site, addresses: Vec::new(), weight: weight.into(), condition };
        let site = sites.entry(site).or_insert_with(fresh);
        if condition < site.condition {
            *site = fresh();
        }
        if condition == site.condition {
            site.addresses.push(address);
        }
    }
    sites.into_values().collect()
}

/// What a name asks for, as long as that site is in good condition.
#[derive(Clone, Debug)]
pub(crate) enum Preference {
    None,
    Only(String),
    /// And one more. A browser keeps an answer for a minute whatever its lifetime, but tries every address in it.
    Including(String),
}

/// `here` is the site of the name server, and `draw` is uniform from 0 to 1.
pub(crate) fn choose(endpoints: &[Endpoint], preference: &Preference, here: &str, draw: f64) -> Vec<Ipv4Addr> {
    let mut sites = by_site(endpoints.iter().filter(|endpoint| endpoint.weight > 0));
    let count = |condition| sites.iter().filter(|site| site.condition == condition).count();
    // If most look congested, it is this site's own line, or a peak that the few others could not carry either.
    if count(Condition::Congested) > count(Condition::Good) {
        let others = sites.iter_mut().filter(|site| site.condition == Condition::Congested && site.name != here);
        others.for_each(|site| site.condition = Condition::Good);
    }
    let if_good = |name: &str| sites.iter().find(|site| site.name == name && site.condition == Condition::Good);
    let (preferred, wanted) = match preference {
        Preference::None => (None, SITES_PER_ANSWER),
        Preference::Only(name) => if_good(name).map_or((None, SITES_PER_ANSWER), |site| (Some(site), 1)),
        Preference::Including(name) => (if_good(name), SITES_PER_ANSWER),
    };
    let mut chosen = Vec::from_iter(preferred);
    for condition in [Condition::Good, Condition::Unchecked, Condition::Congested] {
        let is_left =
            |site: &&SiteChoice| site.condition == condition && preferred.is_none_or(|it| it.name != site.name);
        chosen.extend(sample(sites.iter().filter(is_left).collect(), wanted - chosen.len(), draw));
    }
    // A name server that reaches no site is most likely the one that is cut off.
    if chosen.is_empty() {
        let others = sites.iter().filter(|site| site.name != here || sites.len() == 1).collect();
        chosen = sample(others, SITES_PER_ANSWER, draw);
    }
    chosen.iter().flat_map(|site| &site.addresses).copied().collect()
}

/// Systematic sampling: `wanted` different sites, each as often as its weight deserves, but at most every time.
fn sample<'a, 'b>(mut sites: Vec<&'a SiteChoice<'b>>, wanted: usize, draw: f64) -> Vec<&'a SiteChoice<'b>> {
    sites.sort_by(|a, b| b.weight.total_cmp(&a.weight));
    let (mut chosen, mut total) = (Vec::new(), sites.iter().map(|site| site.weight).sum::<f64>());
    while chosen.len() < wanted
        && sites.first().is_some_and(|site| site.weight * (wanted - chosen.len()) as f64 >= total)
    {
        total -= sites[0].weight;
        chosen.push(sites.remove(0));
    }
    let step = total / (wanted - chosen.len()).max(1) as f64;
    let (mut point, mut passed) = (draw * step, 0.0);
    for site in sites {
        passed += site.weight;
        if point < passed && chosen.len() < wanted {
            chosen.push(site);
            point += step;
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::{Condition::*, *};

    /// Site `n` has the address 0.0.0.`n`.
    fn endpoints(sites: &[(u32, Condition)]) -> Vec<Endpoint> {
        let endpoint = |(n, &(weight, condition))| Endpoint {
            site: format!("{n}"),
            address: Ipv4Addr::from_bits(n),
            weight,
            condition,
        };
        (0..).zip(sites).map(endpoint).collect()
    }

    /// How often each site is in a thousand answers of the name server at site 0.
    fn counts(sites: &[(u32, Condition)], preference: Preference) -> Vec<usize> {
        let mut counts = vec![0; sites.len()];
        for draw in 0..1000 {
            for address in choose(&endpoints(sites), &preference, "0", (f64::from(draw) + 0.5) / 1000.0) {
                counts[address.to_bits() as usize] += 1;
            }
        }
        counts
    }

    #[test]
    fn sites_are_named_as_their_lines_deserve() {
        let lines = [200, 100, 100, 80, 20, 0].map(|mbit| (mbit, Good));
        assert_eq!(counts(&lines, Preference::None), [800, 400, 400, 320, 80, 0]);
        assert_eq!(counts(&[(1000, Good), (30, Good), (10, Good)], Preference::None), [1000, 750, 250]);
    }

    #[test]
    fn a_preferred_site_stands_alone_until_it_fails() {
        let with = |condition| counts(&[(50, Good), (20, condition), (50, Good)], Preference::Only("1".into()));
        assert_eq!(with(Good), [0, 1000, 0]);
        for condition in [Unchecked, Congested, Down] {
            assert_eq!(with(condition), [1000, 0, 1000]);
        }
    }

    #[test]
    fn a_website_has_a_second_site_beside_its_home() {
        let with = |home| counts(&[(30, Good), (20, home), (10, Good)], Preference::Including("1".into()));
        assert_eq!([with(Good), with(Down)], [[750, 1000, 250], [1000, 0, 1000]]);
    }

    #[test]
    fn a_name_server_that_is_cut_off_or_choked_offers_the_others() {
        for condition in [Congested, Down] {
            let sites = [(200, condition), (20, condition), (20, condition)];
            assert_eq!(counts(&sites, Preference::Only("0".into())), [0, 1000, 1000]);
        }
    }

    #[test]
    fn a_peak_everywhere_is_not_sent_to_the_last_good_site() {
        assert_eq!(
            counts(&[(50, Good), (50, Congested), (50, Congested), (50, Congested)], Preference::None),
            [500; 4]
        );
    }

    #[test]
    fn an_old_address_of_a_site_is_left_out() {
        let mut both = endpoints(&[(50, Down), (50, Good)]);
        both[1].site = "0".into();
        assert_eq!(choose(&both, &Preference::None, "0", 0.5), [both[1].address]);
    }

    proptest! {
        #[test]
        fn an_answer_is_never_empty_and_names_no_dead_site_while_another_lives(
            sites in prop::collection::vec((1..1000u32, prop::sample::select(vec![Good, Unchecked, Congested, Down])), 1..13),
            preference in prop_oneof![
                Just(Preference::None), "[0-9]".prop_map(Preference::Only), "[0-9]".prop_map(Preference::Including)
            ],
            draw in 0.0..1.0,
        ) {
            let answer = choose(&endpoints(&sites), &preference, "0", draw);
            let living = sites.iter().filter(|(_, condition)| *condition != Down).count();
            prop_assert!(!answer.is_empty());
            prop_assert!(living == 0 || answer.iter().all(|address| sites[address.to_bits() as usize].1 != Down));
            let may_be_alone = matches!(preference, Preference::Only(_)) || living < 2;
            prop_assert!(may_be_alone || (answer.len() == 2 && answer[0] != answer[1]));
        }
    }
}
