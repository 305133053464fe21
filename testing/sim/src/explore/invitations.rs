//! Checking that an invitation admits one credential, however many try it through however many nodes.

use std::{collections::BTreeSet, time::Duration};

use cobble_objects::Credential;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{faults::Weather, load::PROMPT};
use crate::World;

pub async fn keep_inviting(world: &World, weather: &Weather<'_>) {
    let dice = world.dice();
    for number in (0..).take_while(|_| !weather.is_over()) {
        sleep(dice.millis(2_000..=20_000)).await;
        let invited = world.as_member(dice.pick(&world.nodes()), move |objects| async move {
            objects.invite(&format!("invited {number}"), Default::default(), Duration::from_secs(3600)).await
        });
        let Ok(Ok(invited)) = timeout(PROMPT, invited).await else { continue };
        let join = async |rival: u8| {
            let (token, passkey) = (invited.token.clone(), Credential::Passkey { id: [rival; 16], verifier: vec![] });
            let joined = world
                .as_member(dice.pick(&world.nodes()), |objects| async move { objects.join(&token, passkey).await });
            matches!(timeout(PROMPT, joined).await, Ok(Ok(_))).then_some(rival)
        };
        let (at_once, later) = (join_all([0, 1, 0].map(&join)).await, join_all([1, 2].map(&join)).await);
        let admitted: BTreeSet<_> = at_once.into_iter().chain(later).flatten().collect();
        assert!(admitted.len() <= 1, "invitations: {} has admitted {admitted:?}", invited.account);
    }
}
