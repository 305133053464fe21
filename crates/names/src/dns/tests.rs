use std::{
    net::{IpAddr, Ipv4Addr},
    time::Duration,
};

use hickory_proto::{
    op::{Edns, Message, OpCode, Query, ResponseCode},
    rr::RecordType::{self, A, AAAA, ANY, AXFR, NS, SOA, TXT},
};
use proptest::{prelude::*, sample::Index};
use tokio::time::Instant;

use super::{
    limit::Limiter,
    zone::{Host, Zone, absolute},
};
use crate::{Condition, Endpoint};

/// Sites 1 to 3 serve, and graz, the fourth, is down. The bucket `my.photos` has its home in gent.
fn reply_among(sites: usize, packet: &[u8]) -> Option<(Message, usize)> {
    let endpoint = |(n, site): (u8, &str)| Endpoint {
        site: site.into(),
        address: Ipv4Addr::new(192, 0, 2, n),
        weight: 50,
        condition: if site == "graz" { Condition::Down } else { Condition::Good },
    };
    let zone = Zone {
        domain: "example.org",
        name_servers: &["lyon.ns.example.org".into(), "gent.dynamic.example".into()],
        endpoints: &(1..).zip(["lyon", "gent", "porto", "graz"]).map(endpoint).take(sites).collect::<Vec<_>>(),
        here: "lyon",
        home_of: &|host| {
            matches!(host, Host::OfBucket("my.photos") | Host::Other("www.example.org")).then(|| "Gent".into())
        },
        texts: &|host| Vec::from_iter((host == "_acme-challenge.s3.example.org").then(|| "token".into())),
        draw: 0.0,
    };
    zone.reply(packet)
}

fn query(host: &str, kind: RecordType) -> Message {
    let mut query = Message::query();
    query.add_query(Query::query(absolute(host), kind)).metadata.recursion_desired = true;
    query
}

fn ask(query: &Message) -> Message {
    Message::from_vec(&reply_among(4, &query.to_vec().unwrap()).unwrap().0.to_vec().unwrap()).unwrap()
}

fn answers(host: &str, kind: RecordType) -> Vec<String> {
    let reply = ask(&query(host, kind));
    assert!(reply.metadata.authoritative && reply.metadata.response_code == ResponseCode::NoError);
    assert!(reply.answers.iter().all(|record| record.name.eq_case(&absolute(host))));
    reply.answers.iter().map(|record| record.data.to_string()).collect()
}

#[test]
fn each_name_leads_where_it_should() {
    for host in ["gent.site", "My.Photos.S3", "my.photos.web", "www", "gent.ns"] {
        assert_eq!(answers(&format!("{host}.eXample.org"), A), ["192.0.2.2"], "{host}");
    }
    for host in ["s3", "graz.site", "unknown.s3"] {
        assert_eq!(answers(&format!("{host}.example.org"), A), ["192.0.2.2", "192.0.2.1"], "{host}");
    }
    assert_eq!(answers("graz.ns.example.org", A), ["192.0.2.4"]);
    assert_eq!(answers("example.org", NS), ["lyon.ns.example.org.", "gent.dynamic.example."]);
    assert_eq!(answers("_acme-challenge.s3.example.org", TXT), ["token"]);
}

#[test]
fn only_the_absence_of_a_challenge_is_soon_forgotten() {
    let lifetime = |kind| ask(&query("_acme-challenge.web.example.org", kind)).authorities[0].ttl;
    assert_eq!([lifetime(TXT), lifetime(AAAA)], [5, 300]);
}

#[test]
fn there_is_no_recursion_no_transfer_and_no_update() {
    let mut update = query("example.org", SOA);
    update.metadata.op_code = OpCode::Update;
    let others = [("example.com", A), ("badexample.org", A), ("org", NS), ("example.org", AXFR)];
    for query in others.map(|(host, kind)| query(host, kind)).iter().chain([&update]) {
        let reply = ask(query);
        assert!(matches!(reply.metadata.response_code, ResponseCode::Refused | ResponseCode::NotImp));
        assert!(!reply.metadata.recursion_available && reply.all_sections().next().is_none());
    }
}

#[test]
fn a_server_that_knows_no_address_fails_and_does_not_say_that_there_is_none() {
    let (reply, _) = reply_among(0, &query("s3.example.org", A).to_vec().unwrap()).unwrap();
    assert_eq!(reply.metadata.response_code, ResponseCode::ServFail);
}

#[test]
fn a_flood_gets_back_little_more_than_it_sent() {
    let gain = |client: fn(u32) -> u32| {
        let (start, packet) = (Instant::now(), query("example.org", NS).to_vec().unwrap());
        let mut limiter = Limiter::new(start);
        let sizes = (0..100_000).map(|n| {
            let (client, now) = (Ipv4Addr::from_bits(client(n)).into(), start + Duration::from_micros(100) * n);
            limiter.datagram(reply_among(4, &packet).unwrap(), packet.len(), client, now).unwrap().len() - packet.len()
        });
        sizes.sum::<usize>()
    };
    // Ten seconds, and a burst of two.
    assert!((20_000..=24_000).contains(&gain(|n| n % 256)));
    assert!((640_000..=768_000).contains(&gain(|n| n << 8)));
}

/// A query with a few bytes changed, put in or cut off. Random bytes alone seldom get past the header.
fn mangled() -> impl Strategy<Value = Vec<u8>> {
    let host = "([a-zA-Z0-9_]{1,20}\\.){0,4}(s3\\.|web\\.|site\\.|ns\\.)?example\\.org";
    let kind = prop::sample::select(vec![A, AAAA, NS, SOA, TXT, ANY]);
    let byte = prop_oneof![any::<u8>(), 0..3u8, Just(0xc0), Just(b'.')];
    let changes = prop::collection::vec((any::<Index>(), byte, 0..8u8), 0..5);
    (host, kind, any::<bool>(), changes).prop_map(|(host, kind, has_edns, changes)| {
        let mut query = query(&host, kind);
        query.edns = has_edns.then(Edns::new);
        let mut packet = query.to_vec().unwrap();
        for (at, byte, how) in changes {
            let at = at.index(packet.len());
            match how {
                0 => packet.truncate(at + 1),
                1 => packet.insert(at, byte),
                _ => packet[at] = byte,
            }
        }
        packet
    })
}

proptest! {
    // `PROPTEST_CASES` sets the number for a longer run.
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases.max(50_000)))]

    #[test]
    fn no_packet_panics_the_server_or_is_amplified(packet in prop_oneof![9 => mangled(), 1 => any::<Vec<u8>>()]) {
        if let Some(reply) = reply_among(4, &packet) {
            let (now, client) = (Instant::now(), IpAddr::from([192, 0, 2, 9]));
            if let Ok(whole) = reply.0.to_vec() {
                prop_assert!(whole.len() <= packet.len() + 100);
                prop_assert!(reply_among(4, &whole).is_none(), "two servers could be set on each other");
            }
            let mut spent = Limiter::new(now + Duration::from_secs(60));
            prop_assert!(spent.datagram(reply, packet.len(), client, now).is_none_or(|sent| sent.len() <= packet.len()));
        }
    }
}
