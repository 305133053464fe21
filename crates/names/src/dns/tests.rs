use std::{net::Ipv4Addr, time::Duration};

use hickory_proto::{
    op::{Message, OpCode, Query, ResponseCode},
    rr::RecordType::{self, A, AAAA, AXFR, NS, SOA, TXT},
};
use tokio::time::Instant;

use super::{fuzz::reply_among, limit::Limiter, zone::absolute};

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
    for host in ["gent.site", "My.Photos.S3", "gent.ns"] {
        assert_eq!(answers(&format!("{host}.eXample.org"), A), ["192.0.2.2"], "{host}");
    }
    for host in ["s3", "graz.site", "unknown.s3", "my.photos.web", "www"] {
        assert_eq!(answers(&format!("{host}.example.org"), A), ["192.0.2.2", "192.0.2.1"], "{host}");
    }
    assert_eq!(answers("graz.ns.example.org", A), ["192.0.2.4"]);
    assert_eq!(answers("nowhere.ns.example.org", A), [""; 0]);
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
