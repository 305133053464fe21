//! Authentication and encryption: who is at the other end, and that nobody else reads or changes a packet.
//!
//! The handshake is Noise IK, as in WireGuard: one round trip, a **hello** and a **welcome**, with both nodes' identity
//! keys and fresh ones. A hello can be replayed, so the node that welcomes it believes nothing until an encrypted
//! (**sealed**) packet arrives.

use cobble_model::{NodeId, fixture};
use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use snow::{Builder, HandshakeState, StatelessTransportState};

use crate::{
    NodeKey,
    wire::{Ack, Cookie, Formats, MAX_PACKET, Packet, SessionId},
};

/// ChaCha20 is fast on old processors that have no instructions for AES.
const NOISE: &str = "Noise_IK_25519_ChaChaPoly_SHA256";
/// A session id and a counter.
const SEALED_HEAD_LEN: usize = 8;
const LABEL_LEN: usize = 8;

/// How far a packet may be overtaken and still be taken.
const REPLAY_WINDOW: u32 = 1024;

/// What each end says in the handshake.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Greeting {
    pub session: SessionId,
    /// A number drawn when the process starts. A new one means that all earlier sessions are gone.
    pub life: u64,
}

fixture!("transport greeting", type Greeting);

/// A handshake that waits for its welcome.
pub struct Opening {
    noise: Box<HandshakeState>,
    hello: Vec<u8>,
    formats: Formats,
    pub session: SessionId,
}

impl Opening {
    /// `None` if `peer` is no public key.
    pub fn new(key: &NodeKey, peer: NodeId, greeting: Greeting) -> Option<Self> {
        Self::saying(key, peer, greeting.session, Formats::OWN, &postcard::to_stdvec(&(key.id(), greeting)).ok()?)
    }

    pub fn saying(key: &NodeKey, peer: NodeId, session: SessionId, formats: Formats, payload: &[u8]) -> Option<Self> {
        let (secret, public) = (key.0.to_scalar_bytes(), exchange_key(peer)?);
        let prologue = prologue(formats);
        let mut noise = builder(&secret, &prologue)?.remote_public_key(&public).ok()?.build_initiator().ok()?;
        let mut hello = write(&mut noise, payload)?;
        hello.extend(label(peer, &hello));
        Some(Self { noise: Box::new(noise), hello, formats, session })
    }

    pub fn hello(&self) -> Packet<'_> {
        self.hello_with(None)
    }

    pub fn hello_with(&self, cookie: Option<Cookie>) -> Packet<'_> {
        Packet::Hello { formats: self.formats, from: self.session, cookie, noise: &self.hello }
    }

    /// A forged welcome leaves the handshake as it was.
    pub fn read_welcome(&mut self, welcome: &[u8]) -> Option<Greeting> {
        read(&mut self.noise, welcome)
    }

    pub fn into_cipher(self) -> Option<Cipher> {
        Cipher::new(*self.noise)
    }
}

pub struct Welcomed {
    pub peer: NodeId,
    pub greeting: Greeting,
    pub welcome: Vec<u8>,
    pub cipher: Cipher,
}

/// The hello without its label, if it is meant for `me`. This costs one hash, so scanners get no further.
pub fn addressed_to(me: NodeId, hello: &[u8]) -> Option<&[u8]> {
    let (hello, found) = hello.split_last_chunk()?;
    (*found == label(me, hello)).then_some(hello)
}

pub fn welcome(key: &NodeKey, hello: &[u8], theirs: Formats, mine: Greeting) -> Option<Welcomed> {
    let (secret, prologue) = (key.0.to_scalar_bytes(), prologue(theirs));
    let mut noise = builder(&secret, &prologue)?.build_responder().ok()?;
    let (peer, greeting) = read(&mut noise, hello)?;
    if noise.get_remote_static()? != exchange_key(peer)? {
        return None;
    }
    let welcome = write(&mut noise, &postcard::to_stdvec(&mine).ok()?)?;
    Some(Welcomed { peer, greeting, welcome, cipher: Cipher::new(noise)? })
}

/// With the initiator's formats in it, a handshake fails if they were changed on the way.
fn prologue(Formats { oldest, newest }: Formats) -> Vec<u8> {
    [&b"cobble"[..], &[oldest, newest]].concat()
}

fn builder<'a>(secret: &'a [u8], prologue: &'a [u8]) -> Option<Builder<'a>> {
    Builder::new(NOISE.parse().ok()?).prologue(prologue).ok()?.local_private_key(secret).ok()
}

fn exchange_key(id: NodeId) -> Option<[u8; 32]> {
    VerifyingKey::from_bytes(&id.0).ok().filter(|key| !key.is_weak()).map(|key| key.to_montgomery().to_bytes())
}

pub fn label(to: NodeId, hello: &[u8]) -> [u8; LABEL_LEN] {
    let hash = blake3::keyed_hash(&to.0, hello);
    std::array::from_fn(|index| hash.as_bytes()[index])
}

fn write(noise: &mut HandshakeState, payload: &[u8]) -> Option<Vec<u8>> {
    let mut message = [0; MAX_PACKET];
    let len = noise.write_message(payload, &mut message).ok()?;
    Some(message[..len].to_vec())
}

fn read<T: DeserializeOwned>(noise: &mut HandshakeState, message: &[u8]) -> Option<T> {
    let mut payload = [0; MAX_PACKET];
    let len = noise.read_message(message, &mut payload).ok()?;
    postcard::from_bytes(&payload[..len]).ok()
}

/// A session's keys. No counter is sealed twice, and none is opened twice.
pub struct Cipher {
    keys: StatelessTransportState,
    next: u32,
    newest: u32,
    /// Bit `counter % REPLAY_WINDOW`, for the counters up to `newest`.
    opened: [u64; REPLAY_WINDOW as usize / 64],
}

impl Cipher {
    fn new(noise: HandshakeState) -> Option<Self> {
        Some(Self { keys: noise.into_stateless_transport_mode().ok()?, next: 0, newest: 0, opened: [0; _] })
    }

    /// The counter that the next packet will have.
    pub fn next(&self) -> u32 {
        self.next
    }

    pub fn newest(&self) -> u32 {
        self.newest
    }

    /// Appends the packet to `buffer`, unless it would be too long. Once the counters have run out it appends nothing,
    /// and the session falls silent.
    pub fn seal(&mut self, to: SessionId, plain: &[u8], buffer: &mut Vec<u8>) {
        let (counter, mut sealed) = (self.next, [0; MAX_PACKET - SEALED_HEAD_LEN]);
        let Some(next) = counter.checked_add(1) else { return };
        self.next = next;
        if let Ok(len) = self.keys.write_message(counter.into(), plain, &mut sealed) {
            Packet::Sealed { to, counter, sealed: &sealed[..len] }.write(buffer);
        }
    }

    pub fn open<'a>(&mut self, counter: u32, sealed: &[u8], plain: &'a mut [u8; MAX_PACKET]) -> Option<&'a [u8]> {
        if counter <= self.newest && (self.newest - counter >= REPLAY_WINDOW || self.has_opened(counter)) {
            return None;
        }
        let len = self.keys.read_message(counter.into(), sealed, plain).ok()?;
        for skipped in (self.newest..counter).skip(1).take(REPLAY_WINDOW as usize) {
            let (word, bit) = slot(skipped);
            self.opened[word] &= !bit;
        }
        let (word, bit) = slot(counter);
        self.opened[word] |= bit;
        self.newest = self.newest.max(counter);
        Some(&plain[..len])
    }

    pub fn ack(&self) -> Ack {
        let mut gaps = [0; 2];
        for back in
            (0..Ack::SPAN.min(self.newest.saturating_add(1))).filter(|back| !self.has_opened(self.newest - back))
        {
            gaps[back as usize / 128] |= 1 << (back % 128);
        }
        Ack { newest: self.newest, gaps }
    }

    fn has_opened(&self, counter: u32) -> bool {
        let (word, bit) = slot(counter);
        self.opened[word] & bit != 0
    }
}

fn slot(counter: u32) -> (usize, u64) {
    ((counter % REPLAY_WINDOW / 64) as usize, 1 << (counter % 64))
}
