//! The call by which a site's nodes tell each other what they put on its [line](crate::lines).

use crate::{
    Peers,
    lines::ReportLoad,
    rpc::{Call, Router},
};

impl Call for ReportLoad {
    const ID: u8 = 135;
    type Reply = ();
}

pub(crate) fn routes(router: &mut Router<Peers>) {
    router.on(|peers, from, report: ReportLoad| async move {
        peers.lines.hear(from, report);
        Ok(())
    });
}
