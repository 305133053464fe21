//! Members of another store are taken in again and again, through any nodes, while operators delete their keys.
//!
//! An id ends up in one account, with its own member's secret. A key whose deletion was acknowledged never works again.

use std::collections::{BTreeMap, BTreeSet};

use cobble_objects::{Account, Error, Fate, IntakeTerms, Manager, OldAccount, OldKey};
use futures::{future::join_all, join};
use tokio::time::{sleep, timeout};

use super::{faults::Weather, load::PROMPT};
use crate::World;

/// Each member has three keys. Two members bring the last one's id.
fn member(round: u32, name: &str) -> OldAccount {
    let (name, shared) = (format!("{name}-{round}"), format!("shared-{round}"));
    let key = |id| OldKey { id, secret: format!("{name}'s secret"), ..OldKey::default() };
    let keys = [name.clone(), format!("{name}-laptop"), shared].map(key).into();
    OldAccount { name: name.clone(), keys, ..OldAccount::default() }
}

/// `None` unless it was acknowledged.
async fn import(world: &World, old: OldAccount) -> Option<Vec<Fate>> {
    sleep(world.dice().millis(0..=1_500)).await;
    let import = world.as_member(world.dice().pick(&world.nodes()), |objects| async move {
        Ok(objects.import_account(&old, IntakeTerms::default()).await?.fates)
    });
    timeout(PROMPT, import).await.ok()?.ok()
}

/// Whether it has deleted the key.
async fn delete(world: &World, alias: String) -> bool {
    sleep(world.dice().millis(0..=4_000)).await;
    let delete = world.as_member(world.dice().pick(&world.nodes()), |objects| async move {
        let own = objects.unalias(&alias).await?.ok_or(Error::NoSuchAccessKey)?;
        objects.key(&own).await?;
        objects.delete_key(&own, Manager::Operator).await
    });
    matches!(timeout(PROMPT, delete).await, Ok(Ok(_)))
}

/// Gives the number of its rounds, and the ids of the keys that it has deleted.
pub async fn keep_importing(world: &World, weather: &Weather<'_>) -> (u32, BTreeSet<String>) {
    let (mut round, mut deleted) = (0, BTreeSet::new());
    while !weather.is_over() {
        let imports = join_all(["ada", "ada", "bob", "ada"].map(|name| import(world, member(round, name))));
        let laptop = format!("ada-{round}-laptop");
        let (_, is_deleted) = join!(imports, delete(world, laptop.clone()));
        deleted.extend(is_deleted.then_some(laptop));
        round += 1;
        sleep(world.dice().millis(2_000..=20_000)).await;
    }
    (round, deleted)
}

/// One more import of each member, in a healed cluster, completes whatever the others have left.
pub async fn finish(world: &World, (rounds, deleted): &(u32, BTreeSet<String>)) {
    for round in 0..*rounds {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for old in ["ada", "bob"].map(|name| member(round, name)) {
            world.until_ok(async || import(world, old.clone()).await.ok_or("an import after healing".to_owned())).await;
            let name = old.name.clone();
            let account: Result<Account, _> = world
                .as_member(world.dice().pick(&world.nodes()), |objects| async move {
                    objects.current_account(&objects.account_named(&name).await?.id).await
                })
                .await;
            let account = account.expect("a lookup after healing");
            for key in &account.keys {
                assert_eq!(key.secret, old.keys[0].secret, "intakes: {} has another member's key", old.name);
                holders.entry(account.shown_id(&key.id).to_owned()).or_default().push(old.name.clone());
            }
        }
        for id in ["ada-#", "bob-#", "bob-#-laptop", "shared-#"].map(|id| id.replace('#', &round.to_string())) {
            assert_eq!(holders.get(&id).map(Vec::len), Some(1), "intakes: {id} is not in one account: {holders:?}");
        }
        assert!(holders.keys().all(|id| !deleted.contains(id)), "intakes: a deleted key is back: {holders:?}");
    }
}
