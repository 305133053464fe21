//! Who is to own and share a new bucket, by what the imported accounts were allowed in the old store.
//!
//! Invariant: an account gets a right to a bucket only if its claims gave it that right to every key there. Rights are given
//! once, as the bucket is made, so no later run gives back a grant that was taken away.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cobble_objects::{
    Account, AccountState, Actions, Bucket, Former, Import, ImportStage, MAX_GRANTS, NewBucket, Permits, Rights,
    Standing,
};

use crate::{Error, Result, Run};

pub struct Claimant {
    pub id: String,
    pub name: String,
    pub is_active: bool,
    pub claims: Permits,
}

pub struct Owners {
    all: Vec<Claimant>,
    /// By the names of buckets in their claims, and by the beginnings of names.
    named: [BTreeMap<String, BTreeSet<usize>>; 2],
}

/// What one claimant had in a bucket.
struct Share<'a> {
    of: &'a Claimant,
    rights: Rights,
    /// What those rights leave out.
    lost: Actions,
    /// How narrowly a permit to write names the bucket. The narrowest is the likeliest owner.
    closeness: usize,
}

#[derive(Default)]
pub struct Proposal<'a> {
    owner: Option<&'a Claimant>,
    /// Those who have an equal claim to own it, if there are several.
    rivals: Vec<&'a str>,
    /// The one who would own it, were her account not suspended. That would close it for the others who use it.
    suspended: Option<&'a str>,
    /// Without the owner's.
    shares: Vec<Share<'a>>,
    /// How many get nothing, since they are too many.
    crowd: usize,
}

impl Share<'_> {
    fn may_own(&self) -> bool {
        self.rights.read && self.rights.write
    }

    fn rank(&self) -> impl Ord + use<> {
        Reverse((self.may_own(), self.closeness, self.rights.owner, self.of.is_active))
    }
}

impl Owners {
    pub fn new(all: Vec<Claimant>) -> Self {
        let mut named: [BTreeMap<_, BTreeSet<_>>; 2] = Default::default();
        for (index, claimant) in all.iter().enumerate() {
            for (reach, _) in claimant.claims.allowed() {
                named[usize::from(reach.is_open)].entry(reach.bucket.clone()).or_default().insert(index);
            }
        }
        Self { all, named }
    }

    /// Every bucket that claims name, and every pattern such as `ada-*`. [`Self::propose`] takes those too.
    pub fn names(&self) -> impl Iterator<Item = String> {
        self.named[0].keys().cloned().chain(self.named[1].keys().map(|start| format!("{start}*")))
    }

    /// `chosen` is the id of the owner that an operator has named.
    pub fn propose(&self, bucket: &str, chosen: Option<&str>) -> Proposal<'_> {
        let starts = (0..=bucket.len()).filter_map(|length| self.named[1].get(bucket.get(..length)?));
        // Otherwise a policy that everybody has would make the work grow with buckets times members.
        let (crowds, few): (Vec<_>, Vec<_>) =
            starts.chain(self.named[0].get(bucket)).partition(|claimants| claimants.len() > MAX_GRANTS);
        let share = |&index: &usize| {
            let of = &self.all[index];
            let (rights, lost) = of.claims.grant_in(bucket);
            let writes =
                of.claims.allowed().filter(|(it, actions)| it.touches(bucket) && actions.has_any(Actions::PUT));
            let whole = writes.filter(|(it, _)| it.prefix.is_empty());
            let closeness = whole.map(|(it, _)| it.bucket.len() + usize::from(!it.is_open)).max().unwrap_or(0);
            Share { of, rights, lost, closeness }
        };
        let mut shares = Vec::from_iter(BTreeSet::from_iter(few.into_iter().flatten()).into_iter().map(share));
        shares.retain(|it| it.rights != Rights::default() || it.lost != Actions::NONE);
        shares.sort_by(|a, b| a.rank().cmp(&b.rank()).then(a.of.name.cmp(&b.of.name)));
        let best = shares.iter().take_while(|it| it.may_own() && it.rank() == shares[0].rank());
        let is_in_use = !crowds.is_empty() || shares.iter().any(|it| it.of.is_active && it.rights != Rights::default());
        let (owner, rivals, suspended) = match &Vec::from_iter(best.map(|it| it.of))[..] {
            _ if chosen.is_some() => (None, Vec::new(), None),
            [one] if !one.is_active && is_in_use => (None, Vec::new(), Some(&*one.name)),
            [one] => (Some(*one), Vec::new(), None),
            several => (None, several.iter().map(|it| &*it.name).collect(), None),
        };
        shares.retain(|it| Some(&*it.of.id) != chosen.or(owner.map(|it| &*it.id)));
        let crowd = crowds.iter().map(|it| it.len()).max().unwrap_or(0) + shares.len().saturating_sub(MAX_GRANTS);
        shares.truncate(MAX_GRANTS);
        Proposal { owner, rivals, suspended, shares, crowd }
    }
}

impl Proposal<'_> {
    pub(crate) fn owner_id(&self) -> Option<&str> {
        self.owner.map(|it| &*it.id)
    }

    pub fn grants(&self) -> impl Iterator<Item = (&str, Rights)> {
        self.shares.iter().map(|it| (&*it.of.id, it.rights)).filter(|(_, rights)| *rights != Rights::default())
    }

    /// Why it has no owner, if so.
    pub fn lack_of_owner(&self) -> Option<String> {
        let cause = match (self.suspended, &self.rivals[..]) {
            (Some(name), _) => {
                format!("{name} has the best claim to it but is suspended, which would close it for all")
            }
            (None, []) => "no imported account has a claim to own it".into(),
            (None, rivals) => format!("{} have equal claims to it", rivals.join(", ")),
        };
        self.owner.is_none().then(|| format!("{cause}; say with --owner whose it is to be"))
    }

    pub fn words(&self) -> Vec<String> {
        let closure = |it: &Claimant| if it.is_active { "" } else { " and is suspended, so it is closed to all" };
        let mut words = Vec::from_iter(self.owner.map(|it| format!("{} owns it{}", it.name, closure(it))));
        for Share { of: Claimant { name, .. }, rights, lost, .. } in &self.shares {
            let grant = match *rights {
                Rights { owner: true, .. } => "has an owner's rights",
                Rights { read: true, write: true, .. } => "may read and write",
                Rights { read: true, .. } => "may read",
                Rights { write: true, .. } => "may write",
                _ => "gets no grant",
            };
            let loss = if *lost == Actions::NONE { String::new() } else { format!(", and loses {lost}") };
            words.push(format!("{name} {grant}{loss}"));
        }
        let crowd = self.crowd;
        words.extend((crowd > 0).then(|| format!("up to {crowd} more get no grant, since a bucket has {MAX_GRANTS}")));
        words
    }
}

/// What a run finds out once, when it first meets a bucket that has had no import.
pub(crate) struct Known {
    owners: Owners,
    has_other_source: bool,
}

/// How a bucket is to be made.
pub(crate) struct Birth {
    pub owner: String,
    pub new: NewBucket,
    pub words: Vec<String>,
}

impl Run {
    /// The bucket to fill, or `None` if it has to be made.
    pub(crate) async fn find(&self, name: &str, former: Option<&Former>) -> Result<Option<Arc<Bucket>>> {
        let find = || async {
            Ok(match self.request.replaces {
                true => Some(self.objects.current_bucket(name).await?),
                false => self.objects.bucket_to_import(name, self.request.again).await?,
            })
        };
        let found = self.reporter.patiently(find).await?;
        if former.zip(found.as_ref()).is_some_and(|(former, found)| former.is_aside && !former.has_its_copy_in(found)) {
            return Err(Error::Refused("there is such a bucket here already; give --as a new name".into()));
        }
        let former = former.map(|it| &it.record);
        let was_suspended = former.is_some_and(|it| it.standing != Standing::InService);
        let cause = match (&found, self.request.owner.as_ref().or(former.map(|it| &it.owner))) {
            (Some(bucket), None) if self.may_be_squatted(bucket) => {
                "an account that had no claim to it has made a bucket of this name here; name it with --owner if that is right"
            }
            (Some(bucket), Some(owner)) if bucket.owner != *owner => "another account owns a bucket of this name here",
            (Some(bucket), _) if bucket.standing == Standing::Suspended && was_suspended => return Ok(found),
            (Some(bucket), _) if bucket.standing != Standing::InService => "it is suspended here",
            _ => return Ok(found),
        };
        Err(Error::Refused(cause.into()))
    }

    pub(crate) async fn birth_of(&self, name: &str, former: Option<&Former>) -> Result<Birth> {
        let Some(former) = former else {
            let (mut new, proposal) = (NewBucket::default(), self.proposal_for(name)?);
            proposal.grants().for_each(|(id, rights)| new.settings.grant(id, rights));
            let owner = self.request.owner.as_deref().or(proposal.owner_id()).unwrap_or_default().into();
            return Ok(Birth { owner, new, words: proposal.words() });
        };
        let id = self.request.owner.as_ref().unwrap_or(&former.record.owner);
        let owner = match self.reporter.patiently(|| async { Ok(self.objects.account(id).await?) }).await {
            Err(Error::Cluster(cobble_objects::Error::NoSuchAccount)) => {
                let cause =
                    "its owner has no account here; run `cobble import accounts` first, or name one with --owner";
                return Err(Error::Refused(cause.into()));
            }
            found => found?,
        };
        let words = [
            Some(format!("{} owns it", owner.name)),
            (former.record.standing != Standing::InService).then(|| "it is suspended, as it was".into()),
            former.run.map(|run| format!("it is as run {run} saw it")),
        ];
        let new = former.as_new(self.request.grants != Some(false));
        Ok(Birth { owner: owner.id, new, words: words.into_iter().flatten().collect() })
    }

    fn known(&self) -> &Known {
        self.known.get_or_init(|| {
            let imported = self.objects.accounts().filter(|it| !it.imported.is_empty());
            let claimants = imported.filter(|_| self.request.grants != Some(false)).map(|it| Claimant {
                is_active: it.state == AccountState::Active,
                id: it.id,
                name: it.name,
                claims: it.imported.claims,
            });
            let is_other = |it: &Import| it.source != 0 && it.run_of(self.source.identity()).is_none();
            let has_other_source = self.objects.buckets().iter().flat_map(|it| &it.import).any(is_other);
            Known { owners: Owners::new(claimants.collect()), has_other_source }
        })
    }

    /// For a bucket that has to be made. Fails unless it or the request has an owner.
    fn proposal_for(&self, bucket: &str) -> Result<Proposal<'_>> {
        let Known { owners, has_other_source } = self.known();
        let proposal = owners.propose(bucket, self.request.owner.as_deref());
        if let Some(cause) = proposal.lack_of_owner().filter(|_| self.request.owner.is_none()) {
            return Err(Error::Refused(format!("it does not exist here, and {cause}")));
        }
        // A policy for all of one store's buckets says nothing about those of another.
        let gives_rights = proposal.owner.is_some() || proposal.grants().next().is_some();
        if gives_rights && *has_other_source && self.request.grants.is_none() {
            let cause = "other buckets have come from another address; add --grants if the imported accounts are this \
                         store's, or else --no-grants";
            return Err(Error::Refused(cause.into()));
        }
        Ok(proposal)
    }

    /// Whether a member may have taken the name in order to be handed somebody else's objects.
    fn may_be_squatted(&self, bucket: &Bucket) -> bool {
        let could_read = |owner: Account| owner.imported.claims.grant_in(&bucket.name).0.read;
        bucket.import_stage() < Some(ImportStage::Open)
            && !self.objects.known_account(&bucket.owner).is_some_and(could_read)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owners(claims: &[(&str, &str)]) -> Owners {
        let claimant = |&(name, lines): &(&str, &str)| {
            let claims = Permits::from_lines(&Vec::from_iter(lines.split("; ").map(String::from))).unwrap();
            Claimant { id: name.into(), name: name.into(), is_active: true, claims }
        };
        Owners::new(claims.iter().map(claimant).collect())
    }

    #[test]
    fn the_writer_who_names_a_bucket_most_narrowly_owns_it_and_a_part_earns_no_grant() {
        let owners = owners(&[
            ("root", "allow all in *"),
            ("ada", "allow GetObject,PutObject in ada-*"),
            ("bob", "allow GetObject in *; deny GetObject in ada-photos/private/"),
            ("cy", "allow GetObject,PutObject in ada-photos/cy/"),
        ]);
        let words = |bucket| owners.propose(bucket, None).words().join("; ");
        assert_eq!(words("ada-notes"), "ada owns it; root has an owner's rights; bob may read");
        assert_eq!(words("adam"), "root owns it; bob may read");
        assert_eq!(Vec::from_iter(owners.propose("ada-photos", None).grants().map(|it| it.0)), ["root"]);
        assert!(words("ada-photos").ends_with("cy gets no grant, and loses GetObject,PutObject"));
    }

    #[test]
    fn equal_claims_make_no_owner_and_a_crowd_gets_no_grants() {
        let two = owners(&[("ada", "allow all in minutes"), ("bob", "allow all in minutes")]);
        assert!(two.propose("minutes", None).lack_of_owner().unwrap().starts_with("ada, bob have equal"));
        assert_eq!(two.propose("minutes", Some("bob")).words(), ["ada has an owner's rights"]);
        let crowd = owners(&[&[("all", "allow all in *"); 101][..], &[("ada", "allow all in photos")]].concat());
        let proposal = crowd.propose("photos", None);
        assert_eq!((proposal.owner_id(), proposal.grants().count(), proposal.crowd), (Some("ada"), 0, 101));
    }
}
