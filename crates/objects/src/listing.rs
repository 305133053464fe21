//! Listings. Here S3's markers become positions among entry names.

use cobble_cluster::Listed;
use cobble_model::Kind;

use crate::{
    Bucket, Objects, Result, Summary,
    deletion::Shows,
    names::{self, AFTER_ALL_TEXT},
};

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

    /// The least key that can be listed.
    pub(crate) fn start(&self) -> Vec<u8> {
        match self.roll_up(&self.after) {
            Some(common) => [common.as_bytes(), &[AFTER_ALL_TEXT]].concat(),
            None => [self.after.as_bytes(), &[0]].concat(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Page<T = Summary> {
    /// In order of key.
    pub items: Vec<(String, T)>,
    pub prefixes: Vec<String>,
    /// If more follows: the last key or common prefix of this page, which is the next request's `after`.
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
}

impl Objects {
    pub async fn list(&self, bucket: &Bucket, request: ListRequest) -> Result<Page> {
        self.note_request(bucket);
        let mut scan = self
            .scan_bucket(bucket, Kind::OBJECT, request.prefix.as_bytes())
            .with_delimiter(&request.delimiter)
            .hiding_markers();
        scan.skip_to(bucket.prefix(Kind::OBJECT, &request.start()));
        // One more than is wanted tells whether the page is the last.
        let items = scan.take(request.limit.saturating_add(1)).await?;
        self.confirm(bucket, scan.step, Shows::an_object_if(!items.is_empty())).await?;

        let mut page = Page { passed_over: scan.passed_over, ..Page::new() };
        for item in items {
            if page.len() == request.limit {
                page.truncate_here();
                break;
            }
            match item {
                Listed::Entry { key, stamp, head } => {
                    page.items.push((names::parse_object(&key.name)?, Summary::decode(&head, stamp)?))
                }
                Listed::Prefix(name) => page.prefixes.push(names::parse_object(&name)?),
                Listed::Deleted(_) => {}
            }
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
