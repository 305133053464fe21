//! Probes: bytes that are sent to a client ahead of its answer. A machine acknowledges new bytes only for a program that
//! still has the connection open. TCP's own probes carry none, and are answered for a closed connection too.
//!
//! Invariant: whatever probes were sent, the client reads well-formed HTTP. Every response begins as `100 Continue` does, so
//! the first few probes are simply its first bytes. Further ones go on to spell out that interim response, where that is worth
//! the risk: some clients and proxies fail on one that they did not ask for.
//!
//! The same bytes serve as **signs of life**, which keep a client waiting. Those never end the interim response, since that
//! would call for the body. They pad its line with spaces instead. Clients that cannot take that get another [`Manner`].

use std::{
    io::{self, IoSlice},
    mem,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use hyper::{
    Request, Version,
    header::{ACCEPT, ACCEPT_ENCODING, EXPECT, ORIGIN, USER_AGENT},
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::oneshot,
    time::Instant,
};

use super::{Presence, proxy};

const INTERIM: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
/// Node's `fetch` fails on a `100 Continue`, and passes over any other interim response.
const INTERIM_FOR_FETCH: &[u8] = b"HTTP/1.1 102 Processing\r\n\r\n";
/// How much of [`INTERIM`] any response in HTTP/1.1 begins with, and any in 1.0.
const COMMON: usize = "HTTP/1.1 ".len();
const COMMON_WITH_1_0: usize = "HTTP/1.".len();
/// What follows an interim response's status line.
const ENDING: usize = "\r\n\r\n".len();

/// Until it has sent its body, boto3 goes by its timeout for connecting, for which members are told to use 5 s.
const SIGN_EVERY: Duration = Duration::from_secs(2);
/// For a client that has not asked for an interim response. Most wait for 60 s, and the common bytes last for 7 minutes.
const UNASKED_SIGN_EVERY: Duration = Duration::from_secs(45);
/// A body that has been left unread for this long waits for a line, and not just for a disk.
const HELD_AFTER: Duration = Duration::from_secs(1);

/// What a client can be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Manner {
    /// An interim response a byte at a time, without end. That is for a client that has asked for an interim response, and for a batch of
    /// deletions, which needs probes for as long as it takes. It is also for a copy by one of Amazon's SDKs, which would
    /// wait in silence for as long as its bytes take.
    Bytes(&'static [u8]),
    /// Only the bytes with which every response begins. A request that needs more has been failing for long, and is refused.
    CommonBytes(usize),
    /// Whole interim responses. A browser takes half a status line for a success, if the connection then ends.
    Whole,
    /// The common bytes, and then spaces, which Python's HTTP client skips. botocore reads for ever if the connection ends
    /// after `HTTP/1.1 100`, and s3cmd takes an interim response for the answer. Proxies skip them too, whereas they pass an
    /// interim response on to clients that cannot read it.
    Spaces,
}

impl Manner {
    pub(super) fn of<B>(request: &Request<B>) -> Self {
        let has = |name: &str| request.headers().contains_key(name);
        let is_direct = !proxy::has_passed_on(request);
        let is_copy_by_sdk = || is_direct && has("x-amz-copy-source") && has("amz-sdk-request");
        if request.version() != Version::HTTP_11 {
            Self::CommonBytes(COMMON_WITH_1_0)
        } else if is_direct && has(ORIGIN.as_str()) {
            Self::Whole
        } else if is_direct && is_from_python(request) {
            Self::Spaces
        } else if has(EXPECT.as_str()) {
            Self::Bytes(INTERIM)
        } else if !is_direct && is_batch(request) {
            Self::Spaces
        } else if is_batch(request) || is_copy_by_sdk() {
            Self::Bytes(if has("sec-fetch-mode") { INTERIM_FOR_FETCH } else { INTERIM })
        } else {
            Self::CommonBytes(COMMON)
        }
    }
}

/// s3cmd names no agent. botocore's name is also sent by aiohttp and by Amazon's CRT, which refuse spaces, and differ in
/// the other two headers.
fn is_from_python<B>(request: &Request<B>) -> bool {
    let headers = request.headers();
    let is_botocore =
        |agent: &[u8]| ["aws-cli/", "Boto3/", "Botocore/"].iter().any(|it| agent.starts_with(it.as_bytes()));
    headers.get(USER_AGENT).is_none_or(|agent| is_botocore(agent.as_bytes()))
        && headers.get(ACCEPT_ENCODING).is_some_and(|encoding| encoding == "identity")
        && !headers.contains_key(ACCEPT)
}

pub(super) fn is_batch<B>(request: &Request<B>) -> bool {
    request.uri().query().is_some_and(|query| query.split(['&', '=']).any(|it| it == "delete"))
}

impl Presence {
    /// Sends a sign of life if one is due. A client that waits for `100 Continue` needs its first one `at_once`.
    pub(crate) fn keep_waiting(&self, at_once: bool) {
        let mut last_sign = self.last_sign.lock();
        let is_due = match self.sender.manner {
            Manner::Bytes(_) | Manner::Spaces => at_once || last_sign.elapsed() >= SIGN_EVERY,
            _ => last_sign.elapsed().min(self.last_piece.lock().elapsed()) >= UNASKED_SIGN_EVERY,
        };
        if is_due {
            self.line.probes.ask(|state| state.sign = Some(self.sender.manner));
            *last_sign = Instant::now();
        }
    }

    /// For a request whose body is being left unread. The end of a connection waits behind the client's unsent bytes, but
    /// a machine resets one that is closed with a byte unread, or that gets a byte afterwards. So a client that is due no
    /// early sign of life is sent one probe. Returns whether that is settled.
    pub(crate) fn expose_a_hang_up(&self) -> bool {
        let manner = self.sender.manner;
        if !matches!(manner, Manner::CommonBytes(_)) || self.sender.is_proxy {
            return true;
        }
        let is_held = self.last_piece.lock().elapsed() >= HELD_AFTER;
        if is_held {
            self.line.probes.ask(|state| state.wanted = Some((manner, oneshot::channel().0)));
        }
        is_held
    }
}

/// The probes of one connection.
#[derive(Default)]
pub(super) struct Probes(Mutex<State>);

#[derive(Default)]
struct State {
    /// The connection's task, which sends them.
    waker: Option<Waker>,
    wanted: Option<(Manner, oneshot::Sender<()>)>,
    sign: Option<Manner>,
    /// Signs of life may have used up the common bytes, which must not make the request's probes fail.
    has_given_signs: bool,
    /// Is told once `unsent` has been flushed.
    under_way: Option<oneshot::Sender<()>>,
    unsent: &'static [u8],
    /// The interim response that has been begun.
    interim: &'static [u8],
    /// How much of that is ahead of HTTP's own writing, `unsent` included.
    ahead: usize,
}

impl Probes {
    /// Says whether a new probe has been handed to the kernel.
    pub(super) async fn send(&self, manner: Manner) -> bool {
        let (sender, sent) = oneshot::channel();
        self.ask(|state| state.wanted = Some((manner, sender)));
        sent.await.is_ok()
    }

    fn ask(&self, note: impl FnOnce(&mut State)) {
        let waker = {
            let mut state = self.0.lock();
            note(&mut state);
            state.waker.take()
        };
        waker.into_iter().for_each(Waker::wake);
    }

    /// No probe may follow the beginning of a response.
    pub(super) fn cancel(&self) {
        let mut state = self.0.lock();
        (state.wanted, state.sign, state.has_given_signs) = (None, None, false);
    }

    pub(super) fn carry<S>(&self, stream: S) -> Probed<'_, S> {
        Probed { stream, probes: self }
    }
}

impl State {
    fn advance_to(&mut self, end: usize) {
        self.unsent = &self.interim[self.ahead..end];
        self.ahead = end % self.interim.len();
    }

    fn advance(&mut self, manner: Manner) {
        if self.ahead == 0 {
            self.interim = if let Manner::Bytes(interim) = manner { interim } else { INTERIM };
        }
        match manner {
            Manner::Whole => self.advance_to(self.interim.len()),
            Manner::Spaces if self.ahead == COMMON => self.unsent = b" ",
            _ => self.advance_to(self.ahead + 1),
        }
    }

    fn poll_unsent(&mut self, stream: &mut (impl AsyncWrite + Unpin), cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(cx, self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length => self.unsent = &self.unsent[length..],
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// A connection as HTTP sees it, above any TLS.
pub(crate) struct Probed<'a, S> {
    stream: S,
    probes: &'a Probes,
}

impl<S: AsyncRead + Unpin> AsyncRead for Probed<'_, S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Probed<'_, S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.probes.0.lock();
        ready!(state.poll_unsent(&mut self.stream, cx))?;
        // HTTP's own interim response goes on from the one that has been begun.
        let interim = state.interim;
        if state.ahead > COMMON && !slices.first().is_some_and(|first| first.starts_with(interim)) {
            state.advance_to(interim.len());
            ready!(state.poll_unsent(&mut self.stream, cx))?;
        }
        match mem::take(&mut state.ahead) {
            0 => Pin::new(&mut self.stream).poll_write_vectored(cx, slices),
            // HTTP writes a response's head at once, and this much of it has gone already.
            ahead => {
                let mut bytes = slices.iter().flat_map(|slice| slice.iter());
                let fits = interim[..ahead].iter().all(|sent| bytes.next() == Some(sent));
                Poll::Ready(if fits { Ok(ahead) } else { Err(io::Error::other("a probe does not fit its response")) })
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// HTTP calls this whenever its task is woken and it has nothing left to write, so a probe lands in no response.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.probes.0.lock();
        if !state.waker.as_ref().is_some_and(|waker| waker.will_wake(cx.waker())) {
            state.waker = Some(cx.waker().clone());
        }
        ready!(state.poll_unsent(&mut self.stream, cx))?;
        if let Some(manner) = state.sign.take() {
            state.has_given_signs = true;
            match state.ahead + ENDING == state.interim.len() {
                true => state.unsent = b" ",
                false => state.advance(manner),
            }
            ready!(state.poll_unsent(&mut self.stream, cx))?;
        }
        if let Some((manner, sent)) = state.wanted.take()
            && (state.has_given_signs || !matches!(manner, Manner::CommonBytes(common) if state.ahead >= common))
        {
            state.advance(manner);
            state.under_way = Some(sent);
            ready!(state.poll_unsent(&mut self.stream, cx))?;
        }
        ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
        let _ = state.under_way.take().map(|sent| sent.send(()));
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use hyper::{Response, server::conn::http1, service::service_fn};
    use hyper_util::rt::TokioIo;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    /// What a client reads for two pipelined requests that are each probed so often, and whose bodies say how many probes
    /// were sent. The line takes three bytes at a time.
    async fn read_after(count: usize, version: &str, header: &str) -> String {
        let ((mut client, server), probes) = (duplex(3), Probes::default());
        let service = service_fn(|request| {
            let (manner, probes) = (Manner::of(&request), &probes);
            async move {
                let mut sent = 0;
                for _ in 0..count {
                    sent += usize::from(probes.send(manner).await);
                }
                Ok::<_, Infallible>(Response::new(format!("<{sent}>")))
            }
        });
        let mut builder = http1::Builder::new();
        let served = builder.auto_date_header(false).serve_connection(TokioIo::new(probes.carry(server)), service);
        let request = |end| format!("PUT / HTTP/{version}\r\n{header}Connection: {end}\r\n\r\n");
        let ((mut from, mut to), mut read) = (tokio::io::split(&mut client), String::new());
        let requests = request("keep-alive") + &request("close");
        let (served, ..) = tokio::join!(served, to.write_all(requests.as_bytes()), from.read_to_string(&mut read));
        served.unwrap();
        read
    }

    #[test]
    fn only_a_batch_gets_an_interim_response_unasked() {
        let manner = |uri| Manner::of(&Request::post(uri).body(()).unwrap());
        assert_eq!(["/a?delete", "/a?delete=&x-id=b"].map(manner), [Manner::Bytes(INTERIM); 2]);
        assert_eq!(["/a/delete", "/a/b?uploadId=c"].map(manner), [Manner::CommonBytes(COMMON); 2]);
        let with = |uri, header| Manner::of(&Request::post(uri).header(header, "a").body(()).unwrap());
        assert_eq!(with("/a/b", "sec-fetch-mode"), Manner::CommonBytes(COMMON));
        assert_eq!(with("/a?delete", "x-forwarded-for"), Manner::Spaces);
    }

    #[test]
    fn only_pythons_own_client_gets_spaces() {
        let manner = |headers: &[(&str, &str)]| {
            let request = Request::put("/a/b").header(EXPECT, "100-continue");
            Manner::of(&headers.iter().fold(request, |it, (name, value)| it.header(*name, *value)).body(()).unwrap())
        };
        let (boto3, identity) = (("user-agent", "Boto3/1.40.0"), ("accept-encoding", "identity"));
        assert_eq!([manner(&[boto3, identity]), manner(&[identity])], [Manner::Spaces; 2]);
        let others: [&[_]; 4] = [
            &[boto3],
            &[boto3, identity, ("accept", "*/*")],
            &[("user-agent", "aws-sdk-kotlin/1.4"), identity],
            &[boto3, identity, ("x-forwarded-for", "192.0.2.1")],
        ];
        assert_eq!(others.map(manner), [Manner::Bytes(INTERIM); 4]);
    }

    #[tokio::test]
    async fn python_and_fetch_are_sent_no_100_continue_after_any_number_of_probes() {
        for count in 0..30_usize {
            let padded = format!("HTTP/1.1 {}", " ".repeat(count.saturating_sub(COMMON)));
            let interims = (count + INTERIM_FOR_FETCH.len() - COMMON - 1) / INTERIM_FOR_FETCH.len();
            let processing = "HTTP/1.1 102 Processing\r\n\r\n".repeat(interims) + "HTTP/1.1 ";
            let copy_on_fetch = "X-Amz-Copy-Source: a\r\nAmz-Sdk-Request: b\r\nSec-Fetch-Mode: cors\r\n";
            for (header, start) in [("Accept-Encoding: identity\r\n", padded), (copy_on_fetch, processing)] {
                let read = read_after(count, "1.1", header).await;
                let (start, end) = (start + "200 OK\r\n", format!("\n<{count}>"));
                let whole =
                    read.split_inclusive('>').filter(|answer| answer.starts_with(&start) && answer.ends_with(&end));
                assert_eq!(whole.count(), 2, "after {count} probes: {read:?}");
            }
        }
    }

    /// Known issue 930.
    #[tokio::test]
    #[should_panic(expected = "its tenth step is refused")]
    async fn a_client_that_has_asked_for_no_interim_response_can_be_probed_at_every_step() {
        assert!(read_after(9, "1.1", "").await.ends_with("<9>"));
        assert!(read_after(10, "1.1", "").await.ends_with("<10>"), "its tenth step is refused");
    }

    #[tokio::test]
    async fn a_client_reads_its_answers_whole_after_any_number_of_probes() {
        let interim = str::from_utf8(INTERIM).unwrap();
        for count in 0..60 {
            let in_bytes = (count + INTERIM.len() - COMMON - 1) / INTERIM.len();
            let cases = [("1.1", "Expect: 100-continue\r\n", count, in_bytes), ("1.1", "Origin: a\r\n", count, count)];
            let unasked =
                [("1.0", COMMON_WITH_1_0), ("1.1", COMMON)].map(|(version, most)| (version, "", count.min(most), 0));
            for (version, header, sent, interims) in cases.into_iter().chain(unasked) {
                let read = read_after(count, version, header).await;
                let answers: Vec<_> = read.split_inclusive('>').collect();
                let start = format!("{}HTTP/{version} 200 OK\r\n", interim.repeat(interims));
                let is_whole = |answer: &&str| answer.starts_with(&start) && answer.ends_with(&format!("\n<{sent}>"));
                assert!(answers.len() == 2 && answers.iter().all(is_whole), "after {count} probes: {read:?}");
            }
        }
    }
}
