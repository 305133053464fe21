//! What travels in a UDP datagram. `docs/internals/wire-protocol.md` specifies it, and must change with it.
//!
//! A [`Packet`] is what anybody on the path can read. All but the handshake's are sealed, and hold one [`Frame`]:
//!
//! ```text
//! | session 4 | counter 4 | time 2 | echo 2 | notice 2 | frame | payload | tag 16 |
//!                         '------------------ encrypted -----------------'
//! ```

use std::{net::SocketAddr, ops::Range};

use cobble_host::{Class, net::Congestion};
use cobble_model::{Format, NodeId, fixture};
use serde::{Deserialize, Serialize};

use crate::{
    Traffic,
    chance::{random, random_range},
};

/// The formats that a release reads. A hello carries them, and nodes with none in common do not connect. The forms of a
/// hello and of [`Packet::Incompatible`] never change, so that any two releases can tell.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Formats {
    pub oldest: u8,
    pub newest: u8,
}

impl Formats {
    pub const OWN: Self = Self { oldest: Format::OLDEST.0, newest: Format::NEWEST.0 };

    pub fn overlaps(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

/// The bytes of a message that one packet carries. The packet then fits a tunnel's 1,420 bytes, and fits PPPoE's 1,492
/// even when it is relayed over IPv6.
pub const FRAGMENT: usize = 1342;

/// Nothing longer is ever sent, or opened.
pub const MAX_PACKET: usize = 1452;

/// An IPv4 and a UDP header, which the line carries with each packet.
pub const HEADERS: u64 = 28;

const HELLO: u8 = 1;
const WELCOME: u8 = 2;
const UNKNOWN: u8 = 3;
const INCOMPATIBLE: u8 = 4;
const CHALLENGE: u8 = 5;
const HELLO_WITH_COOKIE: u8 = 6;
/// A first byte from here up begins a session's id.
const FIRST_SEALED: u8 = 16;

/// Each end names a session by an id of its own choice, which the other puts on its packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub [u8; 4]);

impl SessionId {
    /// The session that a packet is for, if it is a sealed one.
    pub fn at_start_of(packet: &[u8]) -> Option<Self> {
        packet.first_chunk().filter(|id| id[0] >= FIRST_SEALED).copied().map(Self)
    }

    pub fn random() -> Self {
        Self([random_range(FIRST_SEALED..=u8::MAX), random(), random(), random()])
    }
}

/// Repeating it proves that a hello really comes from its source address.
pub type Cookie = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Packet<'a> {
    Hello {
        formats: Formats,
        from: SessionId,
        cookie: Option<Cookie>,
        noise: &'a [u8],
    },
    /// The answer to a hello during a flood of them: send it again, with this cookie.
    Challenge {
        to: SessionId,
        cookie: Cookie,
    },
    Welcome {
        to: SessionId,
        noise: &'a [u8],
    },
    /// The sender has no session by this id: it has restarted.
    Unknown(SessionId),
    /// The answer to a hello with no format in common, and the newest that the sender reads.
    Incompatible {
        newest: u8,
        to: SessionId,
    },
    Sealed {
        to: SessionId,
        counter: u32,
        sealed: &'a [u8],
    },
}

impl<'a> Packet<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let id = |bytes: &'a [u8]| bytes.split_first_chunk().map(|(id, rest)| (SessionId(*id), rest));
        match *bytes {
            _ if bytes.len() > MAX_PACKET => None,
            [kind @ (HELLO | HELLO_WITH_COOKIE), oldest, ref rest @ ..] => {
                let (from, rest) = id(rest)?;
                let (&newest, rest) = rest.split_first().unwrap_or((&oldest, rest));
                let (cookie, noise) = match kind {
                    HELLO => (None, rest),
                    _ => rest.split_first_chunk().map(|(cookie, noise)| (Some(*cookie), noise))?,
                };
                Some(Self::Hello { formats: Formats { oldest, newest }, from, cookie, noise })
            }
            [CHALLENGE, ref rest @ ..] => {
                id(rest).and_then(|(to, rest)| Some(Self::Challenge { to, cookie: *rest.first_chunk()? }))
            }
            [WELCOME, ref rest @ ..] => id(rest).map(|(to, noise)| Self::Welcome { to, noise }),
            [UNKNOWN, ref rest @ ..] => id(rest).map(|(session, _)| Self::Unknown(session)),
            [INCOMPATIBLE, newest, ref rest @ ..] => id(rest).map(|(to, _)| Self::Incompatible { newest, to }),
            [FIRST_SEALED..=u8::MAX, ..] => {
                let (to, rest) = id(bytes)?;
                let (counter, sealed) = rest.split_first_chunk()?;
                Some(Self::Sealed { to, counter: u32::from_le_bytes(*counter), sealed })
            }
            _ => None,
        }
    }

    pub fn write(self, to_buffer: &mut Vec<u8>) {
        let mut put = |parts: [&[u8]; 3]| parts.iter().for_each(|part| to_buffer.extend_from_slice(part));
        match self {
            Self::Hello { formats: Formats { oldest, newest }, from, cookie, noise } => {
                let (kind, cookie) = cookie.as_ref().map_or((HELLO, &[][..]), |cookie| (HELLO_WITH_COOKIE, cookie));
                put([&[kind, oldest], &from.0, &[&[newest], cookie, noise].concat()]);
            }
            Self::Challenge { to, cookie } => put([&[CHALLENGE], &to.0, &cookie]),
            Self::Welcome { to, noise } => put([&[WELCOME], &to.0, noise]),
            Self::Unknown(session) => put([&[UNKNOWN], &session.0, &[]]),
            Self::Incompatible { newest, to } => put([&[INCOMPATIBLE, newest], &to.0, &[]]),
            Self::Sealed { to, counter, sealed } => put([&to.0, &counter.to_le_bytes(), sealed]),
        }
    }
}

fixture!("transport packets", bytes {
    let (id, formats, mut bytes) = (SessionId([16, 17, 18, 19]), Formats { oldest: 7, newest: 8 }, Vec::new());
    for packet in [
        Packet::Hello { formats, from: id, cookie: None, noise: b"noise" },
        Packet::Hello { formats, from: id, cookie: Some(*b"a cookie"), noise: b"noise" },
        Packet::Challenge { to: id, cookie: *b"a cookie" },
        Packet::Welcome { to: id, noise: b"noise" },
        Packet::Unknown(id),
        Packet::Incompatible { newest: 8, to: id },
        Packet::Sealed { to: id, counter: 9, sealed: b"sealed" },
    ] {
        packet.write(&mut bytes);
    }
    bytes
});
fixture!("transport frame", type Frame);

/// What every sealed packet says about its sender's line.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Notice {
    pub lossy: bool,
    /// How many of the receiver's packets have gone missing since the sender's last packet.
    pub lost: u8,
    pub congestion: Congestion,
}

impl Notice {
    pub fn to_bytes(self) -> [u8; 2] {
        let [up, down] = [self.congestion.up, self.congestion.down].map(|level| level.min(Congestion::MOST));
        let flags = u8::from(self.congestion.is_saturated) << 1 | u8::from(self.lossy);
        [self.lost.min(u8::MAX >> 2) << 2 | flags, up << 4 | down]
    }

    pub fn from_bytes([losses, levels]: [u8; 2]) -> Self {
        let congestion = Congestion { up: levels >> 4, down: levels & Congestion::MOST, is_saturated: losses & 2 != 0 };
        Self { lossy: losses & 1 == 1, lost: losses >> 2, congestion }
    }
}

/// Numbers the calls that one end of a session makes. Each class has a range of its own, so that a slow transfer does
/// not keep the callee from forgetting the small calls that came after it.
pub type CallId = u64;

pub const CLASSES: [Class; 3] = [Class::Request, Class::Bulk, Class::Repair];

/// More than the packets of a session.
const CALLS_PER_CLASS: CallId = 1 << 32;

pub fn calls_of(class: Class) -> Range<CallId> {
    let first = class as CallId * CALLS_PER_CLASS;
    first..first + CALLS_PER_CLASS
}

pub fn class_of(call: CallId) -> Option<Class> {
    CLASSES.into_iter().find(|class| calls_of(*class).contains(&call))
}

/// Which fragment of which message the payload is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fragment {
    pub call: CallId,
    /// Of the whole message.
    pub len: u32,
    /// One past the last fragment is the **parity**: all the fragments XORed together, from which any one can be
    /// rebuilt.
    pub index: u32,
}

/// Receiving a frame twice, late or never does no harm.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Also says that the caller is done with every call of its class more than `behind` before this one.
    Request {
        fragment: Fragment,
        behind: u64,
    },
    Reply(Fragment),
    /// The callee lacks these fragments of a short request, one bit each.
    RequestLacks(CallId, u16),
    /// The caller lacks these fragments of a short reply.
    ReplyLacks(CallId, u16),
    /// The caller still waits.
    Ask(CallId),
    /// The callee has the whole request, and the reply is not lost.
    Working(CallId),
    /// No reply will come.
    Refused(CallId),
    /// The caller wants no more of this reply.
    Abandon(CallId),
    /// Also says by how many milliseconds the sender's site is over its cap on receiving.
    Ack(Ack, u16),
    Ping(Sighting),
    Pong(Sighting),
    /// Over a relay: let both ends send hellos to each other now, which opens both their routers.
    Meet,
    /// Asks the receiver to pass the payload, a packet, to this node.
    RelayTo(NodeId),
    /// The payload is a packet from this node.
    RelayedFrom(NodeId),
    /// What the sender has put on the site's line since it last said so.
    Used(Traffic),
    Goodbye,
    /// The sender has heard nothing for long, and asks for a ping. This is no sign that packets reach it.
    Knock,
    /// The payload is a whole request that wants no reply. Neither end remembers it, and it is never sent again.
    Tell,
    /// What the line of the sender's site carries. Only nodes of that site are told of its uplink.
    Rates {
        up: Option<Rate>,
        down: Option<Rate>,
    },
    /// Long replies to the sender may start at so many kilobytes a second.
    Offer(u32),
    /// To the nodes of the sender's site: the bytes that it has just sent to a node of another, or now expects from it.
    Moving {
        peer: NodeId,
        sent: u32,
        expected: u32,
    },
}

impl Frame {
    /// What is no part of a message leaves at once, as small calls do.
    pub fn class(&self) -> Class {
        match self {
            Self::Request { fragment, .. } | Self::Reply(fragment) => class_of(fragment.call).unwrap_or(Class::Request),
            _ => Class::Request,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rate {
    /// In a second.
    pub kilobytes: u32,
    /// Otherwise the line may carry more.
    pub is_limit: bool,
}

/// Which of the latest packets have arrived.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ack {
    pub newest: u32,
    /// Bit `n` is set if packet `newest - n` is missing, so that an ack without gaps is short.
    pub gaps: [u128; 2],
}

impl Ack {
    pub const SPAN: u32 = 256;

    pub fn missing(&self) -> u32 {
        self.gaps.iter().map(|gaps| gaps.count_ones()).sum()
    }

    pub fn covers(&self, counter: u32) -> bool {
        let back = self.newest.checked_sub(counter).filter(|back| *back < Self::SPAN);
        back.is_some_and(|back| self.gaps[back as usize / 128] >> (back % 128) & 1 == 0)
    }
}

/// What two nodes tell each other about how the world sees them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    /// Where the receiver's packets come from, unless they are relayed.
    pub you: Option<SocketAddr>,
    /// Where the sender's come from, if that is a router which hides it.
    pub my_router: Option<SocketAddr>,
}

#[test]
fn the_specification_has_every_frame_under_its_number() {
    let page = include_str!("../../../docs/internals/wire-protocol.md");
    for number in 0..0x80 {
        let frame =
            postcard::from_bytes::<Frame>(&[&[number][..], &[0; 64]].concat()).map(|frame| format!("{frame:?}"));
        let name = frame.as_ref().ok().and_then(|frame| frame.split(['(', ' ']).next());
        let row = page.lines().find_map(|line| line.strip_prefix(&format!("| {number} | `"))?.split('`').next());
        assert_eq!(row, name, "frame {number}");
    }
}
