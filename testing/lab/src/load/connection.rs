//! One HTTP/1.1 connection, which carries one request at a time.
//!
//! A general client has a task and two channels for each connection. With ten thousand requests in flight those are
//! never in the processor's cache, and took cores that the nodes need.

use std::net::SocketAddr;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::{Buf, BytesMut};
use httparse::Status;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ErrorKind};
use tokio::net::tcp::ReadHalf;
use tokio::net::{TcpSocket, TcpStream};

use crate::sandbox::Network;

const MAX_HEADERS: usize = 48;
/// Most answers fit in one read of this size.
const READ_BYTES: usize = 32 << 10;

pub struct Connection(TcpStream);

/// What the load needs of an answer's head.
#[derive(Debug)]
pub struct Head {
    pub status: u16,
    pub etag: Option<String>,
    pub version_id: Option<String>,
    pub is_delete_marker: bool,
    /// `None` if the body is chunked.
    length: Option<u64>,
    stays_open: bool,
}

impl Connection {
    pub async fn open(endpoint: SocketAddr, network: Option<&Network>) -> Result<Self> {
        let stream = match network {
            Some(network) => network.enter(|| Ok(TcpSocket::new_v4()?))?.connect(endpoint).await?,
            None => TcpStream::connect(endpoint).await?,
        };
        stream.set_nodelay(true)?;
        Ok(Self(stream))
    }

    /// Whether the server has neither closed it nor said anything unasked.
    pub fn is_usable(&self) -> bool {
        self.0.try_read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    /// `take` gets the status and the answer's body, piece by piece. The connection comes back if it can be used again.
    pub async fn exchange(
        mut self,
        mut request: impl Buf,
        take: impl FnMut(u16, &[u8]),
    ) -> Result<(Head, Option<Self>)> {
        let ((from, mut to), has_body) = (self.0.split(), !request.chunk().starts_with(b"HEAD "));
        // A server may refuse a request, and close, before it has read the body.
        let send = async {
            let _ = to.write_all_buf(&mut request).await;
            std::future::pending().await
        };
        let head = tokio::select! {
            biased;
            head = send => head,
            head = Reader { from, buffer: BytesMut::new() }.answer(has_body, take) => head?,
        };
        let is_reusable = head.stays_open && !request.has_remaining();
        Ok((head, is_reusable.then_some(self)))
    }
}

struct Reader<'a> {
    from: ReadHalf<'a>,
    buffer: BytesMut,
}

impl Reader<'_> {
    async fn answer(mut self, has_body: bool, mut take: impl FnMut(u16, &[u8])) -> Result<Head> {
        let mut head = self.parse(|bytes| Head::parse(bytes, has_body)).await.context("no answer")?;
        self.body(head.length, |bytes| take(head.status, bytes)).await.context("the body was cut short")?;
        head.stays_open &= self.buffer.is_empty();
        Ok(head)
    }

    async fn body(&mut self, length: Option<u64>, mut take: impl FnMut(&[u8])) -> Result<()> {
        if let Some(length) = length {
            return self.pass(length, take).await;
        }
        loop {
            let size = |bytes: &[u8]| httparse::parse_chunk_size(bytes).map_err(|error| anyhow!("{error}"));
            let size = self.parse(size).await?;
            self.pass(size, &mut take).await?;
            self.pass(b"\r\n".len() as u64, |_| ()).await?;
            if size == 0 {
                return Ok(());
            }
        }
    }

    /// Reads until `parse` has enough, and drops the bytes that it has used.
    async fn parse<T>(&mut self, parse: impl Fn(&[u8]) -> Result<Status<(usize, T)>>) -> Result<T> {
        loop {
            if !self.buffer.is_empty()
                && let Status::Complete((used, found)) = parse(&self.buffer)?
            {
                self.buffer.advance(used);
                return Ok(found);
            }
            self.read().await?;
        }
    }

    async fn pass(&mut self, mut left: u64, mut take: impl FnMut(&[u8])) -> Result<()> {
        while left > 0 {
            if self.buffer.is_empty() {
                self.read().await?;
            }
            let piece = left.min(self.buffer.len() as u64) as usize;
            take(&self.buffer[..piece]);
            self.buffer.advance(piece);
            left -= piece as u64;
        }
        Ok(())
    }

    async fn read(&mut self) -> Result<()> {
        // A request that is only waiting holds no buffer.
        self.from.readable().await?;
        self.buffer.reserve(READ_BYTES);
        ensure!(self.from.read_buf(&mut self.buffer).await? > 0, "the connection was closed");
        Ok(())
    }
}

impl Head {
    fn parse(bytes: &[u8], has_body: bool) -> Result<Status<(usize, Self)>> {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut parsed = httparse::Response::new(&mut headers);
        let Status::Complete(used) = parsed.parse(bytes)? else { return Ok(Status::Partial) };
        let header = |name: &str| {
            let found = parsed.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            str::from_utf8(found.value).ok()
        };
        let status = parsed.code.context("an answer has no status")?;
        let length =
            if status == 204 || !has_body { Some(0) } else { header("content-length").map(str::parse).transpose()? };
        ensure!(length.is_some() || header("transfer-encoding") == Some("chunked"), "an answer has no length");
        let (etag, stays_open) = (header("etag").map(String::from), header("connection") != Some("close"));
        let version_id = header("x-amz-version-id").map(String::from);
        let is_delete_marker = header("x-amz-delete-marker").is_some();
        Ok(Status::Complete((used, Self { status, etag, version_id, is_delete_marker, length, stays_open })))
    }
}

#[tokio::test]
async fn a_body_is_whole_or_an_error_however_it_is_framed() {
    let get = async |answer: &'static str| {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let connection = Connection::open(listener.local_addr()?, None).await?;
        let (mut server, _) = listener.accept().await?;
        server.write_all(format!("HTTP/1.1 200 OK\r\n{answer}").as_bytes()).await?;
        server.shutdown().await?;
        let mut body = Vec::new();
        connection.exchange(&b"GET / HTTP/1.1\r\n\r\n"[..], |_, bytes| body.extend(bytes)).await?;
        anyhow::Ok(String::from_utf8(body)?)
    };
    assert_eq!(get("content-length: 5\r\n\r\nwhole").await.unwrap(), "whole");
    assert_eq!(get("transfer-encoding: chunked\r\n\r\n2\r\nwh\r\n3\r\nole\r\n0\r\n\r\n").await.unwrap(), "whole");
    assert!(get("content-length: 6\r\n\r\nshort").await.is_err());
    assert!(get("transfer-encoding: chunked\r\n\r\n5\r\nshort\r\n").await.is_err());
    assert!(get("\r\nno length").await.is_err());
}
