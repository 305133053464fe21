//! A copy onto itself replaces only the version that it read.

use cobble_objects::{Acl, Object, Tag};

use super::*;

impl Scene<'_> {
    async fn read(&self, upload: &Upload) -> Object {
        let key = upload.key.clone();
        self.at(self.far, |objects, bucket| async move { objects.get(&bucket, &key).await }).await.unwrap().unwrap()
    }

    /// Says whether it was made.
    async fn copy_onto_itself(&self, upload: &Upload, read: Object) -> bool {
        let key = upload.key.clone();
        let copy = self.at(self.far, |objects, bucket| async move {
            let condition = Condition { original: Some(objects.original(&read)), ..Condition::default() };
            let attributes = Attributes { acl: Acl::PublicRead, ..read.attributes.clone() };
            objects.copy(&read, &bucket, &key, &attributes, &condition).await
        });
        let copied = copy.await;
        assert!(matches!(copied, Ok(_) | Err(Failure::Objects(Error::Conflict))), "{copied:?}");
        copied.is_ok()
    }
}

#[test]
fn a_copy_onto_itself_undoes_neither_a_write_of_the_same_bytes_nor_new_tags_nor_a_deletion() {
    needs_rule("copy_onto_itself_replaces_what_it_read", || {
        for mode in MODES {
            scene(calm(), mode, async |s| {
                let upload = &s.uploads("k", 1).await[0];
                s.put(upload, "same").await;
                let read = s.read(upload).await;
                s.put(upload, "same").await;
                assert!(!s.copy_onto_itself(upload, read).await);

                let (read, key) = (s.read(upload).await, upload.key.clone());
                let (seen, tag) = (read.clone(), Tag { key: "kept".into(), value: "yes".into() });
                let tagged = s.at(s.near, |objects, bucket| async move {
                    objects.edit(&bucket, &key, seen, move |it| it.tags = vec![tag.clone()]).await
                });
                tagged.await.unwrap();
                assert!(!s.copy_onto_itself(upload, read).await);

                assert!(s.copy_onto_itself(upload, s.read(upload).await).await);
                let read = s.read(upload).await;
                assert_eq!((read.attributes.acl, read.attributes.tags.len()), (Acl::PublicRead, 1));
                s.delete(upload).await;
                assert!(!s.copy_onto_itself(upload, read).await);
                assert_eq!(s.held(upload).await, "");
            });
        }
    });
}

#[test]
fn a_copy_onto_itself_knows_its_version_after_a_move() {
    for mode in MODES {
        scene(calm(), mode, async |s| {
            let upload = &s.uploads("k", 1).await[0];
            let first = s.complete(s.near, upload).await.unwrap();
            let read = s.read(upload).await;
            s.w.move_bucket(s.near, &s.bucket, 1).await.unwrap();
            s.w.wait(1).await;
            s.w.buckets_have_moved().await;
            assert!(s.copy_onto_itself(upload, read).await);
            assert_eq!(s.held(upload).await, "uploaded");
            assert_eq!(s.complete(s.near, upload).await.unwrap(), first);
        });
    }
}
