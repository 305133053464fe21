//! Authentication and encryption: who is at the other end, and that nobody else reads or changes a packet.
//!
//! The handshake is Noise IK, as in WireGuard: one round trip, a **hello** and a **welcome**, with both nodes' identity
//! keys and fresh ones. A hello can be replayed, so the node that welcomes it believes nothing until an encrypted
//! (**sealed**) packet arrives.
//!
//! Packets are sealed as Noise does it, with ChaCha20. Where both processors have instructions for AES, the same keys and
//! nonces go to AES-GCM instead, which takes a third as long.

use cobble_model::{NodeId, fixture};
use ed25519_dalek::VerifyingKey;
use ring::aead::{AES_256_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use snow::{Builder, HandshakeState};

use crate::{
    NodeKey,
    wire::{Ack, Cookie, Formats, MAX_PACKET, Packet, SessionId},
};

/// ChaCha20 is fast on old processors that have no instructions for AES.
const NOISE: &str = "Noise_IK_25519_ChaChaPoly_SHA256";
/// A session id and a counter.
const SEALED_HEAD_LEN: usize = 8;
const TAG_LEN: usize = 16;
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

/// After a hello's greeting it offers AES, and after a welcome's it takes the offer. Release 0.5 overlooks it.
const WITH_AES: &[u8] = &[1];

fixture!("transport offer of AES", bytes WITH_AES);

fn has_fast_aes() -> bool {
    std::cfg_select! {
        target_arch = "x86_64" => { is_x86_feature_detected!("aes") && is_x86_feature_detected!("pclmulqdq") }
        target_arch = "aarch64" => { std::arch::is_aarch64_feature_detected!("aes") }
        _ => { false }
    }
}

fn encode(greeting: &impl Serialize, with_aes: bool) -> Option<Vec<u8>> {
    Some([&postcard::to_stdvec(greeting).ok()?[..], if with_aes { WITH_AES } else { &[] }].concat())
}

/// A handshake that waits for its welcome.
pub struct Opening {
    noise: Box<HandshakeState>,
    hello: Vec<u8>,
    formats: Formats,
    /// As the welcome has said.
    uses_aes: bool,
    pub session: SessionId,
}

impl Opening {
    /// `None` if `peer` is no public key.
    pub fn new(key: &NodeKey, peer: NodeId, greeting: Greeting) -> Option<Self> {
        Self::saying(key, peer, greeting.session, Formats::OWN, &encode(&(key.id(), greeting), has_fast_aes())?)
    }

    pub fn saying(key: &NodeKey, peer: NodeId, session: SessionId, formats: Formats, payload: &[u8]) -> Option<Self> {
        let (secret, public) = (key.0.to_scalar_bytes(), exchange_key(peer)?);
        let prologue = prologue(formats);
        let mut noise = builder(&secret, &prologue)?.remote_public_key(&public).ok()?.build_initiator().ok()?;
        let mut hello = write(&mut noise, payload)?;
        hello.extend(label(peer, &hello));
        Some(Self { noise: Box::new(noise), hello, formats, uses_aes: false, session })
    }

    pub fn hello(&self) -> Packet<'_> {
        self.hello_with(None)
    }

    pub fn hello_with(&self, cookie: Option<Cookie>) -> Packet<'_> {
        Packet::Hello { formats: self.formats, from: self.session, cookie, noise: &self.hello }
    }

    /// A forged welcome leaves the handshake as it was.
    pub fn read_welcome(&mut self, welcome: &[u8]) -> Option<Greeting> {
        let greeting;
        (greeting, self.uses_aes) = read(&mut self.noise, welcome)?;
        Some(greeting)
    }

    pub fn into_cipher(self) -> Option<Cipher> {
        Cipher::new(*self.noise, self.uses_aes)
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
    let ((peer, greeting), offers_aes) = read(&mut noise, hello)?;
    if noise.get_remote_static()? != exchange_key(peer)? {
        return None;
    }
    let uses_aes = offers_aes && has_fast_aes();
    let welcome = write(&mut noise, &encode(&mine, uses_aes)?)?;
    Some(Welcomed { peer, greeting, welcome, cipher: Cipher::new(noise, uses_aes)? })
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

/// Also says whether [`WITH_AES`] follows.
fn read<T: DeserializeOwned>(noise: &mut HandshakeState, message: &[u8]) -> Option<(T, bool)> {
    let mut payload = [0; MAX_PACKET];
    let len = noise.read_message(message, &mut payload).ok()?;
    postcard::take_from_bytes(&payload[..len]).ok().map(|(greeting, rest)| (greeting, rest.starts_with(WITH_AES)))
}

/// A session's keys. No counter is sealed twice, and none is opened twice.
pub struct Cipher {
    sealing: LessSafeKey,
    opening: LessSafeKey,
    next: u32,
    newest: u32,
    /// Bit `counter % REPLAY_WINDOW`, for the counters up to `newest`.
    opened: [u64; REPLAY_WINDOW as usize / 64],
}

impl Cipher {
    fn new(mut noise: HandshakeState, uses_aes: bool) -> Option<Self> {
        let (initiators, responders) = noise.is_handshake_finished().then(|| noise.dangerously_get_raw_split())?;
        let (own, theirs) = if noise.is_initiator() { (initiators, responders) } else { (responders, initiators) };
        let algorithm = if uses_aes { &AES_256_GCM } else { &CHACHA20_POLY1305 };
        let key = |bytes: [u8; 32]| UnboundKey::new(algorithm, &bytes).ok().map(LessSafeKey::new);
        Some(Self { sealing: key(own)?, opening: key(theirs)?, next: 0, newest: 0, opened: [0; _] })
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
    pub fn seal(&mut self, to: SessionId, plain: &[&[u8]], buffer: &mut Vec<u8>) {
        let (counter, start) = (self.next, buffer.len());
        let Some(next) = counter.checked_add(1) else { return };
        self.next = next;
        Packet::Sealed { to, counter, sealed: &[] }.write(buffer);
        plain.iter().for_each(|piece| buffer.extend_from_slice(piece));
        let fits = buffer.len() - start + TAG_LEN <= MAX_PACKET;
        let text = &mut buffer[start + SEALED_HEAD_LEN..];
        match self.sealing.seal_in_place_separate_tag(nonce(counter), Aad::empty(), text) {
            Ok(tag) if fits => buffer.extend_from_slice(tag.as_ref()),
            _ => buffer.truncate(start),
        }
    }

    pub fn open<'a>(&mut self, counter: u32, sealed: &[u8], plain: &'a mut [u8; MAX_PACKET]) -> Option<&'a [u8]> {
        if counter <= self.newest && (self.newest - counter >= REPLAY_WINDOW || self.has_opened(counter)) {
            return None;
        }
        let plain = plain.get_mut(..sealed.len())?;
        plain.copy_from_slice(sealed);
        let plain = self.opening.open_in_place(nonce(counter), Aad::empty(), plain).ok()?;
        for skipped in (self.newest..counter).skip(1).take(REPLAY_WINDOW as usize) {
            let (word, bit) = slot(skipped);
            self.opened[word] &= !bit;
        }
        let (word, bit) = slot(counter);
        self.opened[word] |= bit;
        self.newest = self.newest.max(counter);
        Some(plain)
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

fn nonce(counter: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..8].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn slot(counter: u32) -> (usize, u64) {
    ((counter % REPLAY_WINDOW / 64) as usize, 1 << (counter % 64))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Both ends of a handshake whose hello does or does not offer AES.
    fn shake_hands(offers_aes: bool) -> (Opening, Cipher) {
        let ([first, second], session) = ([(); 2].map(|()| NodeKey::generate()), SessionId::random());
        let greeting = Greeting { session, life: 0 };
        let payload = encode(&(first.id(), greeting), offers_aes).unwrap();
        let mut opening = Opening::saying(&first, second.id(), session, Formats::OWN, &payload).unwrap();
        let hello = addressed_to(second.id(), &opening.hello).unwrap();
        let welcomed = welcome(&second, hello, Formats::OWN, greeting).unwrap();
        opening.read_welcome(&welcomed.welcome).unwrap();
        (opening, welcomed.cipher)
    }

    fn sealed(cipher: &mut Cipher, plain: &[u8]) -> Vec<u8> {
        let mut packet = Vec::new();
        cipher.seal(SessionId::random(), &[plain], &mut packet);
        packet.into_iter().skip(SEALED_HEAD_LEN).collect()
    }

    #[test]
    fn without_an_offer_of_aes_packets_are_plain_noise() {
        let ((opening, mut cipher), buffer) = (shake_hands(false), &mut [0; MAX_PACKET]);
        let noise = opening.noise.into_stateless_transport_mode().unwrap();
        for counter in 0..300 {
            let len = noise.read_message(counter.into(), &sealed(&mut cipher, b"reply"), buffer).unwrap();
            assert_eq!(&buffer[..len], b"reply");
            let len = noise.write_message(counter.into(), b"request", buffer).unwrap();
            assert_eq!(cipher.open(counter, &buffer[..len], &mut [0; MAX_PACKET]).unwrap(), b"request");
        }
    }

    #[test]
    fn both_ends_agree_on_the_cipher_and_open_only_what_the_other_has_sealed() {
        for offers_aes in [false, true] {
            let ((opening, mut second), buffer) = (shake_hands(offers_aes), &mut [0; MAX_PACKET]);
            assert_eq!(opening.uses_aes, offers_aes && has_fast_aes());
            let mut first = opening.into_cipher().unwrap();
            let packet = sealed(&mut first, b"request");
            assert_eq!(first.open(0, &packet, buffer), None);
            assert_eq!(second.open(1, &packet, buffer), None);
            assert_eq!(second.open(0, &[&[!packet[0]], &packet[1..]].concat(), buffer), None);
            assert_eq!(second.open(0, &packet, buffer).unwrap(), b"request");
            assert_eq!(first.open(0, &sealed(&mut second, b"reply"), buffer).unwrap(), b"reply");
            assert!(sealed(&mut first, &[0; MAX_PACKET - SEALED_HEAD_LEN - TAG_LEN + 1]).is_empty());
        }
    }
}
