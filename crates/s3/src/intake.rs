//! Receiving a body: it is hashed, encrypted if asked, and handed to a draft piece by piece. Its length and its
//! checksums are judged after the last byte and before the caller commits, so a body that fails them stores nothing.

use std::pin::pin;

use bytes::Bytes;
use cobble_objects::{Algorithm, BLOCK_SIZE, Checksum, Draft, Etag, Nonce};
use data_encoding::BASE64;
use futures::{Stream, StreamExt, stream};
use hyper::{
    HeaderMap, StatusCode,
    header::{CONTENT_LENGTH, EXPECT},
};
use s3s::{
    crypto::{Checksum as _, Md5, Sha256},
    dto::StreamingBlob,
    header::X_AMZ_CONTENT_SHA256,
};
use s3s_sigv4::AmzContentSha256;

use crate::{
    admission::{BYTES_PER_WEIGHT, UploadTurn},
    call::Call,
    checksum::{self, Hasher},
    chunks::{Trailer, broken},
    encryption::{Cipher, CustomerKey},
    error::{Refusal, Result},
    headers::text,
    waiting::Waiting,
};

/// The most that one request may store. S3 allows 5 GiB.
pub(crate) const MAX_BODY: u64 = 64 << 30;

/// A connection is mostly read 64 KiB at a time. MD5 takes about 100 µs for that, and the way to another thread and back
/// costs half as much again. A longer piece is hashed away from the threads that serve requests.
const LONGEST_PIECE_IN_PLACE: usize = 128 << 10;

/// Whether an upload is charged for its body only once that has its turn. A client that asks before it sends can wait
/// at no cost.
pub(crate) fn pays_in_turn(headers: &HeaderMap) -> bool {
    headers.contains_key(EXPECT)
}

/// What a request says of its own body.
#[derive(Default)]
pub(crate) struct Claims {
    pub length: Option<u64>,
    md5: Option<[u8; 16]>,
    /// What a version 4 signature was made for.
    sha256: Option<[u8; 32]>,
    algorithm: Option<Algorithm>,
    /// Absent if it follows in a trailer, or if the server is only asked to compute it.
    checksum: Option<String>,
    in_trailer: bool,
    pays_in_turn: bool,
}

impl Claims {
    pub(crate) fn read(headers: &HeaderMap) -> Result<Self> {
        let md5 = text(headers, "content-md5").map(|md5| {
            let md5 = BASE64.decode(md5.as_bytes()).ok().and_then(|md5| md5.try_into().ok());
            md5.ok_or_else(|| refusal!(InvalidDigest, "Content-MD5 must be 16 bytes in base64."))
        });
        let (sent, checksum) = checksum::claimed(headers)?.unzip();
        let trailer = text(headers, "x-amz-trailer").map(checksum::parse).transpose()?;
        require!(sent.is_none() || trailer.is_none(), InvalidRequest, "A request may carry only one checksum.");
        let named = text(headers, "x-amz-sdk-checksum-algorithm").or(text(headers, "x-amz-checksum-algorithm"));
        let claims = Self {
            length: declared_length(headers),
            md5: md5.transpose()?,
            sha256: signed_hash(headers)?,
            algorithm: sent.or(trailer),
            checksum,
            in_trailer: trailer.is_some(),
            pays_in_turn: pays_in_turn(headers),
        };
        Ok(Self { algorithm: claims.algorithm.or(named.map(checksum::parse).transpose()?), ..claims })
    }

    /// For a body whose length is known and that needs no checking: one that is copied.
    pub(crate) fn of_length(length: u64) -> Self {
        Self { length: Some(length), pays_in_turn: true, ..Self::default() }
    }

    /// Has this checksum computed, which must not contradict the one that the request carries.
    pub(crate) fn with_algorithm(self, wanted: Option<Algorithm>) -> Result<Self> {
        let agrees = wanted.zip(self.algorithm).is_none_or(|(wanted, sent)| wanted == sent);
        require!(agrees, InvalidRequest, "This checksum is not of the kind that the upload was begun with.");
        Ok(Self { algorithm: wanted.or(self.algorithm), ..self })
    }

    pub(crate) fn without_checksum(self) -> Self {
        Self { algorithm: None, checksum: None, ..self }
    }

    /// Judges a small body that is already in memory.
    pub(crate) fn check(self, body: Bytes) -> Result<()> {
        let mut digests = Digests::new(&self, None);
        digests.digest(body);
        self.judge(digests).map(drop)
    }

    fn judge(&self, digests: Digests) -> Result<([u8; 16], Option<Checksum>)> {
        if digests.sha256.map(Sha256::finalize) != self.sha256 {
            let message = "The body is not the one that was signed.".into();
            return Err(Refusal::custom(StatusCode::BAD_REQUEST, "XAmzContentSHA256Mismatch", message));
        }
        let md5 = digests.md5.finalize();
        require!(self.md5.is_none_or(|claimed| claimed == md5), BadDigest, "The body does not match its Content-MD5.");
        let computed = self.algorithm.zip(digests.checksum);
        let computed =
            computed.map(|(algorithm, hasher)| Checksum { algorithm, digest: hasher.finish(), composite: false });
        if let Some(claimed) = &self.checksum {
            let matches = computed.as_ref().is_some_and(|computed| checksum::render(computed, 0) == *claimed);
            require!(matches, BadDigest, "The body does not match its checksum.");
        }
        Ok((md5, computed))
    }
}

fn signed_hash(headers: &HeaderMap) -> Result<Option<[u8; 32]>> {
    match text(headers, X_AMZ_CONTENT_SHA256).map(AmzContentSha256::parse) {
        Some(Ok(AmzContentSha256::SingleChunk(hash))) => Ok(Some(hash)),
        Some(Err(_)) => Err(refusal!(InvalidArgument, "{X_AMZ_CONTENT_SHA256} is neither a hash nor a known word.")),
        _ => Ok(None),
    }
}

/// The length of the body once any chunks are decoded.
pub(crate) fn declared_length(headers: &HeaderMap) -> Option<u64> {
    text(headers, "x-amz-decoded-content-length").or(text(headers, CONTENT_LENGTH))?.parse().ok()
}

struct Digests {
    md5: Md5,
    sha256: Option<Sha256>,
    checksum: Option<Box<dyn Hasher>>,
    cipher: Option<Box<Cipher>>,
    hash: Option<Box<blake3::Hasher>>,
}

impl Digests {
    fn new(claims: &Claims, cipher: Option<Cipher>) -> Self {
        Self {
            md5: Md5::new(),
            sha256: claims.sha256.map(|_| Sha256::new()),
            checksum: claims.algorithm.map(checksum::hasher),
            cipher: cipher.map(Box::new),
            hash: None,
        }
    }

    /// Returns the piece as it is to be stored.
    fn digest(&mut self, piece: Bytes) -> Bytes {
        Hasher::update(&mut self.md5, &piece);
        self.sha256.iter_mut().for_each(|hasher| Hasher::update(hasher, &piece));
        self.checksum.iter_mut().for_each(|hasher| hasher.update(&piece));
        self.hash.iter_mut().for_each(|hasher| _ = hasher.update(&piece));
        let Some(cipher) = &mut self.cipher else { return piece };
        let mut piece = Vec::from(piece);
        cipher.apply(&mut piece);
        piece.into()
    }
}

/// A body that has passed every check.
pub(crate) struct Received {
    pub size: u64,
    pub etag: Etag,
    pub checksum: Option<Checksum>,
    /// Present if it was encrypted.
    pub nonce: Option<Nonce>,
    /// Of the plain bytes, if it was wanted.
    pub hash: Option<blake3::Hash>,
    _turn: Option<UploadTurn>,
}

/// The terms under which a body comes.
pub(crate) struct Intake<'a> {
    pub claims: Claims,
    pub key: Option<&'a CustomerKey>,
    pub wants_hash: bool,
}

impl Intake<'_> {
    /// A small body needs none. Neither does one of a single block that its client is sending already.
    async fn turn(&self, call: &Call<'_>, waiting: &mut Waiting<'_>) -> Result<Option<UploadTurn>> {
        let (bytes, pays) = (self.claims.length.unwrap_or(MAX_BODY), self.claims.pays_in_turn);
        if bytes < if pays { BYTES_PER_WEIGHT } else { BLOCK_SIZE as u64 } {
            return Ok(None);
        }
        let body = (bytes, call.headers.contains_key(hyper::header::ORIGIN));
        let turn = call.context.admission.upload_turn(&call.payer, body, pays, call.objects().outflow());
        waiting.on(Box::pin(turn)).await.map(Some)
    }

    pub(crate) async fn receive(
        mut self,
        call: &Call<'_>,
        body: impl Stream<Item = Result<Bytes>>,
        draft: &mut Draft,
    ) -> Result<Received> {
        let check_size = |bytes| {
            require!(bytes <= MAX_BODY, EntityTooLarge, "One request may store {MAX_BODY} bytes; upload in parts.");
            Result::<()>::Ok(())
        };
        let mut room = self.claims.length.unwrap_or(0);
        check_size(room)?;
        draft.reserve(room).await?;
        let mut waiting = Waiting::new(call.objects().outflow());
        let turn = self.turn(call, &mut waiting).await?;

        let nonce = self.key.map(|_| call.objects().random());
        let cipher = self.key.zip(nonce).map(|(key, nonce)| key.cipher([(nonce, u64::MAX)], 0));
        let (mut digests, mut size, mut body) = (Digests::new(&self.claims, cipher), 0, pin!(body));
        digests.hash = self.wants_hash.then(Box::default);
        while let Some(mut piece) = body.next().await.transpose()? {
            size += piece.len() as u64;
            if size > room {
                require!(self.claims.length.is_none(), IncompleteBody, "The body is longer than the request says.");
                room = size;
                check_size(room)?;
            }
            if piece.len() <= LONGEST_PIECE_IN_PLACE {
                piece = digests.digest(piece);
            } else {
                let aside = tokio::task::spawn_blocking(move || (digests.digest(piece), digests));
                (piece, digests) = aside.await.map_err(|_| refusal!(ServiceUnavailable, "This node is stopping."))?;
            }
            waiting.on(draft.write(&piece)).await??;
        }
        waiting.note_end_of_body();
        require!(size == room, IncompleteBody, "The body is shorter than the request says.");

        let trailer = call.trailer.as_ref().and_then(Trailer::take);
        match trailer.as_ref().map(checksum::claimed).transpose()?.flatten() {
            Some((algorithm, value)) if self.claims.in_trailer && Some(algorithm) == self.claims.algorithm => {
                self.claims.checksum = Some(value)
            }
            None if !self.claims.in_trailer => {}
            _ => return Err(refusal!(InvalidRequest, "The trailer is not the one that x-amz-trailer names.")),
        }
        let hash = digests.hash.take().map(|hasher| hasher.finalize());
        let (md5, checksum) = self.claims.judge(digests)?;
        waiting.on(draft.drain()).await??;
        Ok(Received {
            size,
            etag: Etag { digest: self.key.map_or(md5, |key| key.disguise(md5)), parts: 0 },
            checksum,
            nonce,
            hash,
            _turn: turn,
        })
    }
}

/// The body of a request that came through `s3s`.
pub(crate) fn pieces(body: Option<StreamingBlob>) -> impl Stream<Item = Result<Bytes>> {
    stream::iter(body).flatten().map(|piece| piece.map_err(broken))
}
