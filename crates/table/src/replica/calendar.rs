//! Keeping the [`Calendar`] in the store. It goes along with other commits, and an idle node makes one for it now and then.
//! It does not advance the log position, since a node that forgets it has it back from the first heartbeat.

use std::{sync::Arc, time::Duration};

use cobble_host::{DiskError, Store};
use cobble_model::record;
use cobble_peers::{Calendar, CalendarNote, TICK};
use tokio::time::sleep;

use super::{
    Txn,
    rows::{self, Keyspace},
};
use crate::Table;

record!(const CALENDAR: CalendarNote = "calendar");
/// In [`Keyspace::Disk`].
const CALENDAR_ROW: &[u8] = b"calendar";

/// How far the store may fall behind on a node that commits anyway.
pub(super) const LAG_WHEN_BUSY: Duration = Duration::from_secs(10);
pub(super) const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(60);

pub(super) async fn load(store: &dyn Store, calendar: &Calendar) -> Result<(), DiskError> {
    if let Some(note) = rows::get(store, Keyspace::Disk.key(&[CALENDAR_ROW]), CALENDAR).await? {
        calendar.hear(note);
        calendar.mark_saved(note);
    }
    Ok(())
}

pub(super) fn add(txn: &mut Txn, note: CalendarNote) {
    txn.note(Keyspace::Disk.key(&[CALENDAR_ROW]), CALENDAR.encode(&note));
}

impl Table {
    pub async fn save_calendar(&self) -> Result<(), cobble_peers::rpc::Refusal> {
        let calendar = self.peers.clock.calendar().clone();
        let save = move |txn: &mut Txn| calendar.note().inspect(|&note| add(txn, note));
        let saved = self.replica.update(Vec::new(), save).await?;
        saved.into_iter().for_each(|note| self.peers.clock.calendar().mark_saved(note));
        Ok(())
    }
}

pub(crate) async fn save_while_idle(table: Arc<Table>) {
    loop {
        sleep(TICK).await;
        if let Some(note) = table.peers.clock.calendar().unsaved(Calendar::SAVE_EVERY)
            && table.replica.update(Vec::new(), move |txn| add(txn, note)).await.is_err()
        {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}
