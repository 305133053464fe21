//! What the zone holds, and the reply to one packet. Nothing here touches a socket, and nothing is ever looked up
//! elsewhere: a name outside the zone is refused.
//!
//! | Name, before the domain | Leads to |
//! |---|---|
//! | `s3`, and any not below | two sites, drawn by their lines |
//! | `SITE.site` | that site, or two others while it cannot serve |
//! | `BUCKET.s3` | the same for the bucket's home |
//! | `BUCKET.web`, a website's own host | two sites, of which one is the bucket's home while that can serve |
//! | `SITE.ns` | that site alone, whatever its condition: the name of a name server |

use std::net::Ipv4Addr;

use cobble_model::id::short_hash;
use hickory_proto::{
    op::{Edns, Message, MessageType, Metadata, OpCode, Query, ResponseCode},
    rr::{
        DNSClass, Name, RData, Record, RecordType,
        rdata::{A, HINFO, NS, SOA, TXT},
    },
};

use crate::{
    settings::label,
    sites::{Endpoint, Preference, by_site, choose},
};

/// Of addresses and of challenges, in seconds. It adds to the time that members take to leave a dead site.
const SHORT_TTL: u32 = 5;
/// Of what changes only when an operator changes it.
const LONG_TTL: u32 = 300;
/// What crosses the internet without fragments.
pub(crate) const MAX_DATAGRAM: u16 = 1232;

/// Everything that an answer depends on.
pub(crate) struct DnsZone<'a> {
    pub domain: &'a str,
    pub name_servers: &'a [String],
    pub endpoints: &'a [Endpoint],
    /// The site of this name server.
    pub here: &'a str,
    /// The home of the bucket that a host name stands for.
    pub home_of: &'a dyn Fn(DnsHost) -> Option<String>,
    /// The TXT values of a host name, if they are known.
    pub texts: &'a dyn Fn(&str) -> Option<Vec<String>>,
    /// Uniform from 0 to 1.
    pub draw: f64,
}

pub(crate) enum DnsHost<'a> {
    OfBucket(&'a str),
    Other(&'a str),
}

/// No server copies this zone, so the serial only tells it apart from another server's zone of the same name.
pub(crate) fn serial(domain: &str) -> u32 {
    short_hash(&[b"cobble", domain.as_bytes()]) as u32
}

pub(crate) fn absolute(host: &str) -> Name {
    Name::from_ascii(format!("{host}.")).unwrap_or_default()
}

pub(crate) fn plain(name: &Name) -> String {
    name.to_lowercase().to_ascii().trim_end_matches('.').to_owned()
}

impl DnsZone<'_> {
    /// The reply, and the largest datagram that the client takes. What is not a well-formed query gets none.
    pub(crate) fn reply(&self, packet: &[u8]) -> Option<(Message, usize)> {
        let request = Message::from_vec(packet).ok().filter(|it| it.metadata.message_type == MessageType::Query)?;
        let mut reply = Message::response(request.metadata.id, request.metadata.op_code);
        reply.metadata = Metadata::response_from_request(&request.metadata);
        if let Some(asked) = &request.edns {
            reply.edns.insert(Edns::new()).set_max_payload(MAX_DATAGRAM).set_dnssec_ok(asked.flags().dnssec_ok);
        }
        reply.metadata.response_code = match &request.queries[..] {
            _ if request.metadata.op_code != OpCode::Query => ResponseCode::NotImp,
            [query] => {
                reply.add_query(query.clone());
                if request.version() > 0 { ResponseCode::BADVERS } else { self.answer(query, &mut reply) }
            }
            _ => ResponseCode::FormErr,
        };
        Some((reply, request.max_payload().min(MAX_DATAGRAM).into()))
    }

    fn answer(&self, query: &Query, reply: &mut Message) -> ResponseCode {
        let is_transfer = matches!(query.query_type, RecordType::AXFR | RecordType::IXFR);
        if query.query_class != DNSClass::IN || is_transfer || !absolute(self.domain).zone_of(&query.name) {
            return ResponseCode::Refused;
        }
        // The apex is spelt as the client spelt it, so that it compresses.
        let (host, apex) = (plain(&query.name), query.name.trim_to(self.domain.split('.').count()));
        let front = host.strip_suffix(self.domain).unwrap_or_default().trim_end_matches('.');
        let (ttl, data): (_, Vec<_>) = match query.query_type {
            RecordType::A => {
                let addresses = self.addresses(&host, front);
                // An empty answer would be cached. After a failure, the resolver asks another name server.
                let is_no_site =
                    front.ends_with(".ns") && !self.endpoints.is_empty() && !self.name_servers.contains(&host);
                if addresses.is_empty() && !is_no_site {
                    return ResponseCode::ServFail;
                }
                (SHORT_TTL, addresses.into_iter().map(|address| RData::A(A(address))).collect())
            }
            RecordType::TXT => {
                let Some(texts) = (self.texts)(&host) else { return ResponseCode::ServFail };
                let texts = texts.into_iter().filter_map(|text| TXT::try_new(std::iter::once(text.into_bytes())).ok());
                (SHORT_TTL, texts.map(RData::TXT).collect())
            }
            RecordType::NS if front.is_empty() => {
                (LONG_TTL, self.name_servers.iter().map(|host| RData::NS(NS(absolute(host)))).collect())
            }
            RecordType::SOA if front.is_empty() => (LONG_TTL, vec![self.soa(&apex)]),
            // As RFC 8482 suggests.
            RecordType::ANY => (LONG_TTL, vec![RData::HINFO(HINFO::new("RFC8482".into(), String::new()))]),
            _ => (LONG_TTL, Vec::new()),
        };
        if data.is_empty() {
            reply.add_authority(Record::from_rdata(apex.clone(), ttl, self.soa(&apex)));
        }
        reply.add_answers(data.into_iter().map(|data| Record::from_rdata(query.name.clone(), ttl, data)));
        reply.metadata.authoritative = true;
        ResponseCode::NoError
    }

    fn addresses(&self, host: &str, front: &str) -> Vec<Ipv4Addr> {
        let only = |site: String| Preference::Only(label(&site));
        let including = |site: String| Preference::Including(label(&site));
        let preference = match front.rsplit_once('.') {
            Some((site, "ns")) => {
                let own = self.endpoints.iter().filter(|endpoint| endpoint.site == site);
                return by_site(own).into_iter().flat_map(|site| site.addresses).collect();
            }
            Some((site, "site")) => site.rsplit('.').next().map(str::to_owned).map(only),
            Some((bucket, "s3")) => (self.home_of)(DnsHost::OfBucket(bucket)).map(only),
            Some((bucket, "web")) => (self.home_of)(DnsHost::OfBucket(bucket)).map(including),
            _ => (self.home_of)(DnsHost::Other(host)).map(including),
        };
        choose(self.endpoints, &preference.unwrap_or(Preference::None), self.here, self.draw)
    }

    fn soa(&self, apex: &Name) -> RData {
        let (refresh, retry, expire) = (3600, 600, 86_400);
        RData::SOA(SOA::new(apex.clone(), apex.clone(), serial(self.domain), refresh, retry, expire, LONG_TTL))
    }
}
