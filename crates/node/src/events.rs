//! A validator's events in the log: a sentence for a person, and for a program a name and the numbers.

use consensus::Note;
use protocol::wire::Leadership;
use validator::Event;

pub(crate) fn log(what: &Event) {
    let (event, leadership, height) = match what {
        Event::Consensus(Note::ValidatorState(_)) => ("standing", None, None),
        Event::Consensus(Note::Suspected(of, _)) => ("suspected", Some(of), None),
        Event::Consensus(Note::EnteredView(new)) => ("entered-view", Some(new), None),
        Event::Consensus(Note::BeganEpoch(new)) => ("began-epoch", Some(new), None),
        Event::Consensus(Note::Caught(proof)) => ("caught-liar", None, Some(proof.ballots[0].statement.block.height)),
        Event::Consensus(Note::CaughtForging(_, height)) => ("caught-liar", None, Some(*height)),
        Event::FetchingSnapshot { height, .. } => ("fetching-snapshot", None, Some(*height)),
        Event::BadSnapshot { .. } => ("bad-snapshot", None, None),
        Event::InstalledSnapshot(height) => ("installed-snapshot", None, Some(*height)),
        Event::DiskLow(true) => ("disk-low", None, None),
        Event::DiskLow(false) => ("disk-has-room", None, None),
        Event::ArchiveBehind { has, .. } => ("archive-behind", None, Some(*has)),
        Event::TooFewArchives => ("too-few-archives", None, None),
        Event::TookUp(_) => ("took-up-shard", None, None),
        Event::Retired => ("retired", None, None),
        Event::RolledBack(_) => ("rolled-back", None, None),
        Event::Decided(_) => ("decided", None, None),
        Event::Consensus(Note::LeftOut(_)) => ("left-out", None, None),
    };
    let field = |of: fn(&Leadership) -> u64| leadership.map(of);
    let (epoch, view, leader) = (field(|it| it.epoch.0), field(|it| it.view.0), field(|it| it.leader.index() as u64));
    let height = height.map(|height| height.0);
    if what.is_warning() {
        tracing::warn!(event, epoch, view, leader, height, "{what}");
    } else {
        tracing::info!(event, epoch, view, leader, height, "{what}");
    }
}
