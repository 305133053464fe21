//! Opening a bucket to imports, giving it the source's settings, and finishing.
//!
//! Invariant: every gateway leaves [traces](crate::entries::traces) from before an import's first write until no gateway
//! lets an import write. So each stage is spread, as a change of rights is, before anything rests on it.

use std::sync::Arc;

use cobble_model::mutation::rule;

use crate::{Bucket, BucketSettings, Document, Error, Format, Import, ImportStage, Objects, Result, Setting};

impl Bucket {
    /// Takes the setting for an import's own from now on, if it is as `wanted`.
    fn note_as_imported(&mut self, setting: Setting, wanted: &BucketSettings) {
        if let Some(import) = self.import.as_mut().filter(|_| !setting.differs(&self.settings, wanted)) {
            import.settings.remove(&setting);
            import.settings.extend(setting.digest_in(wanted).map(|digest| (setting, digest)));
        }
    }

    /// For the settings that need no seal.
    fn copy_setting(&mut self, setting: Setting, wanted: &BucketSettings) {
        let settings = &mut self.settings;
        match setting {
            Setting::Versioning | Setting::Lock => {}
            Setting::Quota => settings.quota.bytes = wanted.quota.bytes,
            Setting::Document(document) => {
                settings.documents.remove(&document);
                settings.documents.extend(wanted.documents.get(&document).map(|text| (document, text.clone())));
                if document == Document::Lifecycle {
                    settings.lifecycle.clone_from(&wanted.lifecycle);
                    settings.version_rules.clone_from(&wanted.version_rules);
                }
            }
        }
    }
}

fn if_open(bucket: Bucket) -> Result<Arc<Bucket>> {
    match bucket.import_stage() {
        _ if !bucket.exists() => Err(Error::NoSuchBucket),
        Some(ImportStage::Open) => Ok(Arc::new(bucket)),
        Some(ImportStage::Closing | ImportStage::Finished) => Err(Error::ImportFinished),
        Some(ImportStage::Inherited) | None => Err(Error::ImportWasDeleted),
    }
}

impl Objects {
    /// The bucket of this name, if there is one. Fails unless an import may fill it, or make it. `again` lets it do so
    /// although an imported bucket of that name has been deleted.
    pub async fn bucket_to_import(&self, name: &str, again: bool) -> Result<Option<Arc<Bucket>>> {
        self.require_format(Format::RELEASE_0_6)?;
        let Some(found) = self.lookup::<Bucket>(name).await? else { return Ok(None) };
        match found.import_stage() {
            Some(stage) if stage == ImportStage::Inherited || !found.exists() => {
                let may_go_on = again || !rule("import_spares_a_deleted_bucket");
                may_go_on.then(|| found.exists().then(|| found.into())).ok_or(Error::ImportWasDeleted)
            }
            Some(_) => if_open(found).map(Some),
            None => Ok(found.exists().then(|| found.into())),
        }
    }

    /// Comes before each run's first write, since an earlier run may have died before every gateway knew. `note` is what the
    /// run wants the record to say of it.
    pub async fn open_import(
        &self,
        bucket: &Bucket,
        again: bool,
        note: impl Fn(&mut Import) + Send + Sync,
    ) -> Result<Arc<Bucket>> {
        self.require_format(Format::RELEASE_0_6)?;
        let open = |held: &mut Bucket| {
            let import = held.import.get_or_insert_with(Import::default);
            note(import);
            if again {
                import.stage = import.stage.max(ImportStage::Open);
            }
        };
        if_open(self.change_bucket_rights(bucket, open).await?)
    }

    /// Makes these `settings` as `wanted`, except those that [are the bucket's own](Bucket::has_own).
    pub async fn import_settings(
        self: &Arc<Self>,
        bucket: &Bucket,
        settings: &[Setting],
        wanted: &BucketSettings,
    ) -> Result<Arc<Bucket>> {
        let mut bucket = if_open(self.current(bucket).await?)?;
        let is_due = |it: &Bucket, setting| {
            settings.contains(&setting) && !it.has_own(setting) && setting.differs(&it.settings, wanted)
        };
        if let Some(versioning) = wanted.versioning.filter(|_| is_due(&bucket, Setting::Versioning)) {
            bucket = self.set_versioning(&bucket, versioning).await?;
        }
        if let Some(lock) = wanted.lock.filter(|_| is_due(&bucket, Setting::Lock)) {
            bucket = self.set_bucket_lock(&bucket, lock.default).await?;
        }
        // An earlier run may have died amid either.
        self.enforce_settings(&bucket).await?;
        let change = |held: &mut Bucket| {
            if held.import_stage() == Some(ImportStage::Open) {
                for &setting in settings {
                    if is_due(held, setting) {
                        held.copy_setting(setting, wanted);
                    }
                    held.note_as_imported(setting, wanted);
                }
            }
        };
        let bucket = if_open(self.change_bucket_rights(&bucket, change).await?)?;
        if settings.contains(&Setting::Document(Document::Lifecycle)) {
            // It ends the passes of the old rules, and begins one of the new.
            self.configure_lifecycle(&bucket, &bucket.owner_as_spender(), |_| {}).await?;
        }
        Ok(bucket)
    }

    /// Ends imports into this bucket for good. Its members then leave no more traces, and housekeeping clears the old ones.
    /// Its lifecycle rules now act on what they have spared.
    pub async fn finish_import(self: &Arc<Self>, bucket: &Bucket) -> Result<()> {
        for stage in [ImportStage::Closing, ImportStage::Finished] {
            let advance = |held: &mut Bucket| {
                if let Some(import) = held.import.as_mut().filter(|it| it.stage >= ImportStage::Open) {
                    import.stage = import.stage.max(stage);
                    import.settings.clear();
                }
            };
            self.change_bucket_rights(bucket, advance).await?;
        }
        self.apply_rules_soon(bucket.clone().into()).await;
        Ok(())
    }
}
