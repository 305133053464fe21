//! Finding a version by the id that it had in another store. Everything else in this folder knows only numbers.
//!
//! No index leads from an alias to its number, so that of an old version takes a walk over the heads of its key's versions.

use std::collections::BTreeMap;

use cobble_model::versions::Number;

use crate::{
    Alias, Bucket, Error, Objects, Origin, Result, Summary, VersionId,
    schema::names::{self, ARCHIVED},
};

/// No version has this id, and a listing that goes on after it shows all of its key's.
const UNKNOWN: VersionId = VersionId::Numbered(Number { time: u64::MAX, random: u64::MAX });
/// How often a walk begins again because a version has been promoted.
const ATTEMPTS: usize = 8;

impl Bucket {
    /// The alias that a client may mean by this id. Fails if no version here can have the id.
    pub fn alias_in(&self, id: VersionId) -> Result<Option<Alias>> {
        match (id, &self.import) {
            (VersionId::Alias(_), None) => Err(Error::NotAVersionId),
            (VersionId::Alias(alias), _) => Ok(Some(alias)),
            (VersionId::Numbered(_), Some(import)) if import.has_ambiguous_ids => Ok(Alias::new(&id.to_string())),
            _ => Ok(None),
        }
    }
}

impl Objects {
    /// Cobble's own id of the version that a client means.
    pub(crate) async fn own_id(&self, bucket: &Bucket, key: &str, id: Option<VersionId>) -> Result<Option<VersionId>> {
        let Some(id) = id else { return Ok(None) };
        Ok(self.own_ids(bucket, key, vec![id]).await?.pop())
    }

    /// The same for several versions of one key.
    pub(crate) async fn own_ids(&self, bucket: &Bucket, key: &str, ids: Vec<VersionId>) -> Result<Vec<VersionId>> {
        let aliases = ids.iter().map(|&id| bucket.alias_in(id)).collect::<Result<Vec<_>>>()?;
        let mut own: BTreeMap<_, _> = aliases.iter().flatten().map(|&alias| (alias, None)).collect();
        if own.is_empty() {
            return Ok(ids);
        }
        let alias_of = |summary: &Summary| summary.origin?.alias().filter(|alias| own.contains_key(alias));
        let found = Box::pin(self.versions_of(bucket, key, own.len(), |it| alias_of(it).is_some())).await?;
        own.extend(found.iter().filter_map(|it| Some((it.origin?.alias()?, Some(it.version)))));
        let resolve = |(id, alias): (VersionId, Option<Alias>)| {
            alias.and_then(|alias| own[&alias]).unwrap_or(if matches!(id, VersionId::Alias(_)) { UNKNOWN } else { id })
        };
        Ok(ids.into_iter().zip(aliases).map(resolve).collect())
    }

    /// What a member's deletion of versions leaves traces of: the key, and each imported version that is here. `ids` are those
    /// that the member has sent, each with Cobble's own.
    pub(crate) async fn traces_of_removal(
        &self,
        bucket: &Bucket,
        key: &str,
        ids: Vec<(VersionId, VersionId)>,
    ) -> Result<Vec<Option<Origin>>> {
        let mut traces = vec![None];
        if !bucket.keeps_traces() || bucket.versioning().is_none() {
            return Ok(traces);
        }
        if ids.iter().any(|it| it.0 == VersionId::Null) {
            let null = self.version_by_own_id(bucket, key, VersionId::Null).await?;
            traces.extend(null.and_then(|it| it.summary.origin).map(Some));
        }
        let imported = ids.into_iter().filter(|(sent, own)| sent != own && *own != UNKNOWN);
        traces.extend(imported.map(|(sent, _)| Some(Origin::of_id(&sent.to_string()))));
        Ok(traces)
    }

    /// Up to `most` of a key's versions that are `wanted`, newest first. None is missed that exists all the while.
    pub async fn versions_of(
        &self,
        bucket: &Bucket,
        key: &str,
        most: usize,
        wanted: impl Fn(&Summary) -> bool,
    ) -> Result<Vec<Summary>> {
        let mut seen = self.read_head(bucket, key).await?;
        for _ in 0..ATTEMPTS {
            let mut found = Vec::from_iter(seen.summary().filter(&wanted));
            let history = seen.history().filter(|it| it.current != Number::default() && found.len() < most);
            let Some(history) = history else { return Ok(found) };
            let mut scan = self.scan_bucket(&seen.bucket, ARCHIVED, &[key.as_bytes(), &[0]].concat());
            while let Some(rows) = scan.page().await? {
                for row in rows {
                    let number = names::parse_archived(&row.key.name)?.1;
                    let version = VersionId::of(number, history);
                    let summary = Summary { version, ..Summary::decode(&row.head, row.stamp)? };
                    found.extend(Some(summary).filter(|it| history.shows(number) && wanted(it)));
                    if found.len() >= most {
                        return Ok(found);
                    }
                }
            }
            let later = self.read_head(&seen.bucket, key).await?;
            if !later.history().is_some_and(|later| history.may_have_promoted(later)) {
                return Ok(found);
            }
            seen = later;
        }
        Err(Error::Contended)
    }
}
