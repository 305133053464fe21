//! Listings. Here S3's markers become positions among entry names.
//!
//! A page may end early among deleted keys. If it shows anything, its marker is still its last key or common prefix. That of
//! an empty page is the last deleted key. But a key within a common prefix means that all of that has been shown, so
//! there the marker spells out the position instead, at a length that no key has.

use cobble_cluster::Listed;
use cobble_model::{
    Kind,
    mutation::{reached, rule},
};
use data_encoding::BASE64URL_NOPAD;

use crate::{
    Bucket, Objects, Result, Summary,
    entries::seals::Shows,
    schema::names::{self, AFTER_ALL_TEXT},
};

/// How a marker that spells out a position begins.
const BEYOND_ANY_KEY: &[u8] = &[b'~'; 1032];
/// More than any name has.
const MAX_POSITION: usize = 1100;

/// The marker with which a listing goes on at exactly this position.
pub(crate) fn spell(position: &[u8]) -> String {
    String::from_utf8_lossy(BEYOND_ANY_KEY).into_owned() + &BASE64URL_NOPAD.encode(position)
}

#[derive(Clone, Debug, Default)]
pub struct ListRequest {
    pub prefix: String,
    /// Keys that hold this after the prefix are rolled up into common prefixes. Empty means none.
    pub delimiter: String,
    /// Only keys and common prefixes that sort after this are listed.
    pub after: String,
    pub limit: usize,
}

impl ListRequest {
    /// The common prefix that `key` is rolled up into, if any.
    pub(crate) fn roll_up<'k>(&self, key: &'k str) -> Option<&'k str> {
        let rest = key.strip_prefix(&self.prefix).filter(|_| !self.delimiter.is_empty())?;
        Some(&key[..self.prefix.len() + rest.find(&self.delimiter)? + self.delimiter.len()])
    }

    /// The position that `after` spells out, if it is such a marker.
    pub fn position(&self) -> Option<Vec<u8>> {
        let position = BASE64URL_NOPAD.decode(self.after.as_bytes().strip_prefix(BEYOND_ANY_KEY)?).ok();
        position.filter(|position| position.len() <= MAX_POSITION)
    }

    /// The least key that can be listed.
    pub(crate) fn start(&self) -> Vec<u8> {
        self.position().unwrap_or_else(|| match self.roll_up(&self.after) {
            Some(common) => [common.as_bytes(), &[AFTER_ALL_TEXT]].concat(),
            None => [self.after.as_bytes(), &[0]].concat(),
        })
    }

    /// The `after` of the request that [starts](Self::start) there.
    pub(crate) fn marker_for(&self, start: &[u8]) -> String {
        let key = start.strip_suffix(&[0]).and_then(|key| str::from_utf8(key).ok());
        let is_in_a_prefix = |key| self.roll_up(key).is_some() && rule("marker_resumes_within_a_prefix");
        key.filter(|&key| names::is_fit(key) && !is_in_a_prefix(key)).map_or_else(|| spell(start), str::to_owned)
    }
}

#[derive(Clone, Debug)]
pub struct Page<T = Summary> {
    /// In order of key.
    pub items: Vec<(String, T)>,
    pub prefixes: Vec<String>,
    /// If more may follow: the next request's `after`. It is this page's last key or common prefix, if it has any.
    pub next: Option<String>,
    /// Roughly what each replica has sent of deleted keys, in bytes.
    pub passed_over: u64,
}

impl<T> Page<T> {
    pub(crate) fn new() -> Self {
        Self { items: Vec::new(), prefixes: Vec::new(), next: None, passed_over: 0 }
    }

    pub(crate) fn len(&self) -> usize {
        self.items.len() + self.prefixes.len()
    }

    pub(crate) fn truncate_here(&mut self) {
        self.next = self.items.last().map(|(key, _)| key).max(self.prefixes.last()).cloned();
    }

    /// For a page that is not full, although more may follow. `marker` is of where its search has stopped.
    pub(crate) fn end_early(&mut self, marker: String) {
        reached("listing_ended_early");
        self.truncate_here();
        self.next.get_or_insert(marker);
    }
}

impl Objects {
    pub async fn list(&self, bucket: &Bucket, request: ListRequest) -> Result<Page> {
        self.note_request(bucket);
        let mut scan = self
            .scan_bucket(bucket, Kind::OBJECT, request.prefix.as_bytes())
            .with_delimiter(&request.delimiter)
            .hiding_markers()
            .bounded();
        scan.skip_to(bucket.prefix(Kind::OBJECT, &request.start()));
        // One more than is wanted tells whether the page is the last.
        let items = scan.take(request.limit.saturating_add(1)).await?;
        scan.confirm(Shows::an_object_if(!items.is_empty())).await?;

        let mut page = Page { passed_over: scan.passed_over, ..Page::new() };
        let stopped = scan.position().filter(|_| items.len() <= request.limit && request.limit > 0);
        for item in items {
            if page.len() == request.limit {
                page.truncate_here();
                break;
            }
            match item {
                Listed::Entry { key, stamp, head } => {
                    page.items.push((names::parse_object(&key.name)?, Summary::decode(&head, stamp)?))
                }
                Listed::Prefix(name, _) => page.prefixes.push(names::parse_object(&name)?),
                Listed::Deleted(_) => {}
            }
        }
        if let Some(position) = stopped {
            page.end_early(request.marker_for(position));
        }
        Ok(page)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_listing_goes_on_exactly_where_it_stopped(
            delimiter in "[é/]{0,2}", key in "[aé/~\x01]{0,5}", end in prop::collection::vec(prop_oneof![Just(0), any::<u8>()], 0..2),
        ) {
            let (request, stop) = (ListRequest { delimiter, ..ListRequest::default() }, [key.as_bytes(), &end].concat());
            let after = request.marker_for(&stop);
            prop_assert!(!after.contains('\x01'));
            prop_assert_eq!(ListRequest { after, ..request }.start(), stop);
        }

        #[test]
        fn a_listing_starts_exactly_after_its_marker(
            prefix in "[aé/]{0,2}", delimiter in "[é/]{0,2}", after in "[aé/]{0,5}", rest in "[aé/]{1,4}",
        ) {
            let key = format!("{prefix}{rest}");
            let request = ListRequest { prefix, delimiter, after, limit: 1 };
            let shown_as = request.roll_up(&key).unwrap_or(&key);
            prop_assert_eq!(key.as_bytes() >= &request.start()[..], *shown_as > *request.after);
        }
    }
}
