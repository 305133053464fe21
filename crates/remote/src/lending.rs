//! Lends a folder to a node, as an S3 bucket on the loopback, for as long as a command runs.
//!
//! A node runs as a user of its own, and may be shut out of every other folder. The command has the operator's rights. So the
//! command touches the files, and the node needs only its client of S3. It answers just what [`mod@crate::shelf`] asks.

use std::{collections::BTreeMap, io, net::Ipv4Addr, sync::Arc};

use axum::{
    body::to_bytes,
    extract::{Query, Request, State},
    http::{Method, StatusCode},
    response::{IntoResponse, Response},
    serve::ListenerExt,
};
use cobble_export::Shelf;
use cobble_import::{Address, Fault};
use tokio::net::TcpListener;

use crate::{Result, client::MAX_ANSWER, folder::is_plain};

const BUCKET: &str = "/folder";

/// It serves until its runtime ends, and only those who have the address's token.
pub async fn lend(folder: Arc<dyn Shelf>) -> io::Result<Address> {
    let (listener, token) =
        (TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?, format!("{:032x}", rand::random::<u128>()));
    let url = format!("http://{}{BUCKET}", listener.local_addr()?);
    let service = axum::Router::new().fallback(serve).with_state((folder, blake3::hash(token.as_bytes())));
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    tokio::spawn(axum::serve(listener, service.into_make_service()).into_future());
    let [region, access_key_id, secret_access_key] = ["us-east-1", "none", "none"].map(String::from);
    Ok(Address { url, region, access_key_id, secret_access_key, session_token: Some(token), ca_bundle: None })
}

async fn serve(State((folder, token)): State<(Arc<dyn Shelf>, blake3::Hash)>, request: Request) -> Response {
    // Hashes compare in constant time.
    if request.headers().get("x-amz-security-token").is_none_or(|given| blake3::hash(given.as_bytes()) != token) {
        return StatusCode::FORBIDDEN.into_response();
    }
    answer(&*folder, request).await.unwrap_or_else(|fault| {
        let is_damage = matches!(fault, Fault::Unfit(_));
        let message = fault.to_string().replace('&', "&amp;").replace('<', "&lt;");
        let status = if is_damage { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::INSUFFICIENT_STORAGE };
        (status, format!("<Error><Message>{message}</Message></Error>")).into_response()
    })
}

async fn answer(folder: &dyn Shelf, request: Request) -> Result<Response> {
    let (head, body) = request.into_parts();
    let name = head.uri.path().strip_prefix(BUCKET).unwrap_or_default().trim_start_matches('/');
    Ok(match head.method {
        Method::GET if name.is_empty() => {
            let query = Query::<BTreeMap<String, String>>::try_from_uri(&head.uri).unwrap_or_default();
            let prefix = query.get("prefix").map_or("", |it| it);
            let names = folder.list(prefix.trim_end_matches('/')).await?.into_iter().filter(|it| is_plain(it));
            let keys = String::from_iter(names.map(|name| format!("<Contents><Key>{prefix}{name}</Key></Contents>")));
            format!("<ListBucketResult><IsTruncated>false</IsTruncated>{keys}</ListBucketResult>").into_response()
        }
        Method::GET => {
            let range =
                head.headers.get("range").and_then(|it| it.to_str().ok()?.strip_prefix("bytes=")?.split_once('-'));
            let range =
                range.and_then(|(first, last)| Some(first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?));
            folder.get(name, range).await?.ok_or(StatusCode::NOT_FOUND).into_response()
        }
        Method::PUT if !name.is_empty() => {
            let bytes = to_bytes(body, MAX_ANSWER as usize).await.map_err(|it| Fault::Refused(it.to_string()))?;
            let is_written = folder.put(name, bytes, head.headers.contains_key("if-none-match")).await?;
            if is_written { StatusCode::OK } else { StatusCode::PRECONDITION_FAILED }.into_response()
        }
        Method::DELETE => folder.delete(name).await?.into_response(),
        _ => StatusCode::METHOD_NOT_ALLOWED.into_response(),
    })
}
