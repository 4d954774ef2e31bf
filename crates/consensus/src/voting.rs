//! The safety rules: a validator's durable voting state, and what it lets the validator sign.
//!
//! Every `Vote`, `Open`, `Commit` and `Report` is made here. None may leave before this state is on disk (S7).

use crate::Adoption;
use borsh::{BorshDeserialize, BorshSerialize};
use protocol::{
    BlockId, Certificate, Epoch, Hash, Height, Kind, ReportClaim, Statement, Verified, View, ViewProof, WINDOW,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VotingState {
    epoch: Epoch,
    origin: BlockId,
    view: View,
    /// Why we are in this view, until its first lock says so too.
    entered_by: Option<ViewProof>,
    /// None while the lock is the origin.
    lock: Option<Certificate>,
    /// The blocks that we voted for above the lock, in the lock's view, lowest first.
    tail: Vec<Hash>,
    opened: Option<BlockId>,
    stopped: bool,
    marks: Marks,
    /// R3: we may have signed things that this state does not show.
    recovering: bool,
    /// R3: of the process that a rejoin last cleared. Every rejoin that is asked for with this state repeats it.
    cleared_by: Option<Token>,
    /// G5: the number of the halt since which we sign nothing.
    halted: Option<u64>,
    doubt: Doubt,
}

/// R3: drawn by one process. A rejoin's nonce is two of these: the one that has cleared the disk, and its own process's.
pub type Token = [u8; 8];

/// R10: takes the place of a doubt's nonce from an operator's `trust-disk` until the next rejoin.
const VOUCHED_FOR: [u8; 16] = [u8::MAX; 16];

/// R6.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Doubt {
    /// This state may be an old one, so we sign nothing until a rejoin or a muster.
    is_open: bool,
    loss: Loss,
    /// A muster has cleared this epoch, but this block may have ended it. Then we may have signed in any later one.
    end: Option<BlockId>,
    /// Drawn since the bookmark was last missing, and we have signed nothing since. A seating that names it is our rejoin.
    nonce: Option<[u8; 16]>,
    /// A muster of these signers has cleared us, and no rejoin since. One of them may have left already, and then we may
    /// have signed for their successors.
    mustered_by: Option<Hash>,
}

/// R6: an operator's word that a muster may clear a lost disk. It is kept until a rejoin, since the doubt may return.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Loss {
    #[default]
    Unspoken,
    Admitted,
    /// The word has cleared this epoch, and then a reboot has ended it. In any later epoch the disk is lost again.
    Lapsed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Mark(pub Epoch, pub View, pub Height);

impl Mark {
    pub fn of(statement: &Statement) -> Self {
        Self(statement.epoch, statement.view, statement.block.height)
    }

    pub fn of_report(claim: &ReportClaim) -> Self {
        Self(claim.epoch, claim.view, claim.lock.height)
    }
}

/// The highest that we have signed of each kind. Never lowered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Marks {
    pub vote: Option<Mark>,
    pub open: Option<Mark>,
    pub commit: Option<Mark>,
    pub report: Option<Mark>,
}

impl VotingState {
    /// A validator that has never signed anything, in the first epoch that it knows.
    pub fn new(epoch: Epoch, origin: BlockId) -> Self {
        Self {
            epoch,
            origin,
            view: View(0),
            entered_by: None,
            lock: None,
            tail: Vec::new(),
            opened: None,
            stopped: false,
            marks: Marks::default(),
            recovering: false,
            cleared_by: None,
            halted: None,
            doubt: Doubt::default(),
        }
    }

    /// S1: votes for a block of the leader's that we have executed.
    pub fn vote(&mut self, block: BlockId, parent: BlockId) -> Option<Statement> {
        if self.next_parent() != Some(parent) || block.height != parent.height.next() {
            return None;
        }
        self.tail.push(block.hash);
        Some(self.sign(Kind::Vote, block))
    }

    /// S1: the block that our next vote must extend, if we may vote at all.
    pub fn next_parent(&self) -> Option<BlockId> {
        (self.is_open() && !self.stopped && self.tail.len() < WINDOW).then(|| self.head())
    }

    /// L4: the vote that we have already cast for a block of our tail.
    pub fn repeat_vote(&mut self, block: BlockId) -> Option<Statement> {
        (self.is_open() && self.tail_at(block.height) == Some(block.hash)).then(|| self.sign(Kind::Vote, block))
    }

    /// S2: whether a certificate is from a view that we have not left, and outranks our lock.
    pub fn would_take(&self, certified: &Statement) -> bool {
        certified.epoch == self.epoch
            && certified.view >= self.view
            && (certified.view, certified.block.height) > (self.lock_view(), self.lock_block().height)
    }

    /// S2: takes a higher lock. `ancestor` gives the hash at a height on the way to the lock's block.
    pub fn take_lock(&mut self, lock: &Verified<Certificate>, ancestor: impl FnOnce(Height) -> Option<Hash>) -> bool {
        if !self.would_take(&lock.statement) {
            return false;
        }
        self.enter(lock.clone().into());
        let (block, head) = (lock.block(), self.head());
        if !self.is_open() || self.tail.is_empty() {
            self.tail.clear();
        } else if self.tail_at(block.height) == Some(block.hash) {
            self.tail.drain(..(block.height.0 - self.lock_block().height.0) as usize);
        } else {
            self.stopped |= block.height <= head.height || ancestor(head.height) != Some(head.hash);
            self.tail.clear();
        }
        self.lock = Some(Certificate::clone(lock));
        self.entered_by = None;
        // R6: had that end been final, no later view could have a lock on anything else.
        self.doubt.end.take_if(|end| *end != block);
        true
    }

    /// S2: commits to our lock, unless we have left its view. The origin belongs to an earlier epoch, where this one's
    /// certificate would prove nothing; if it is a rescue's start, it becomes final with its first child (G5).
    pub fn commit(&mut self) -> Option<Statement> {
        (self.is_open() && self.lock_block() != self.origin).then(|| self.sign(Kind::Commit, self.lock_block()))
    }

    /// S4: enters a later view. Nothing more is signed for earlier ones, since all signing is in `self.view`.
    pub fn enter(&mut self, proof: Verified<ViewProof>) -> bool {
        if proof.view() <= self.view {
            return false;
        }
        self.view = proof.view();
        self.entered_by = Some(proof.into_inner());
        self.opened = None;
        self.stopped = false;
        true
    }

    /// S4: our report for this view. It cannot change before the view's first lock, and is not needed after.
    pub fn report(&mut self) -> Option<(ReportClaim, Option<Certificate>)> {
        if self.is_open() {
            return None;
        }
        let (lock_view, lock) = (self.lock_view(), self.lock_block());
        let claim = ReportClaim { epoch: self.epoch, view: self.view, lock_view, lock, tail: self.tail.clone() };
        self.assert_may_sign();
        self.marks.report = self.marks.report.max(Some(Mark::of_report(&claim)));
        Some((claim, self.lock.clone()))
    }

    /// S6: opens the view on one block only. The lock and the tail stay as they were.
    pub fn open(&mut self, start: BlockId) -> Option<Statement> {
        (!self.is_open() && *self.opened.get_or_insert(start) == start).then(|| self.sign(Kind::Open, start))
    }

    /// S8: the block that ended the last epoch is the lock of view 0, whatever view it was certified in.
    pub fn begin_epoch(&mut self, epoch: Epoch, origin: BlockId) {
        assert!(epoch > self.epoch, "epochs only go forward");
        if self.doubt.end.take().is_some() {
            self.undo_muster();
        }
        let Self { marks, recovering, cleared_by, halted, doubt, .. } = *self;
        *self = Self { marks, recovering, cleared_by, halted, doubt, ..Self::new(epoch, origin) };
    }

    /// R6: these sign in our epoch. A muster clears us for no others than those that answered it. Says whether one is undone.
    pub fn follow_signers(&mut self, signers: impl FnOnce() -> Hash) -> bool {
        let is_undone = self.doubt.mustered_by.take_if(|theirs| *theirs != signers()).is_some();
        if is_undone {
            self.undo_muster();
        }
        is_undone
    }

    fn undo_muster(&mut self) {
        self.recovering |= self.doubt.loss != Loss::Unspoken;
        self.doubt.is_open = true;
    }

    /// R3: signs nothing from now until [`Self::rejoined`]. What an operator has said of an earlier loss holds no more.
    pub fn distrust(&mut self) {
        (self.recovering, self.cleared_by) = (true, None);
        (self.doubt.loss, self.doubt.nonce) = (Loss::Unspoken, None);
    }

    /// R6: signs nothing from now until [`Self::rejoined`] or [`Self::mustered`]. No operator's word outlasts this.
    pub fn doubt(&mut self) {
        (self.doubt.is_open, self.doubt.nonce) = (true, None);
        if self.doubt.loss == Loss::Admitted {
            self.doubt.loss = Loss::Lapsed;
        }
    }

    /// R6: for a newcomer in doubt. It keeps the first nonce for as long as the bookmark vouches for its disk.
    pub fn await_seating(&mut self, nonce: [u8; 16]) {
        if self.doubt.is_open && !self.recovering {
            self.doubt.nonce.get_or_insert(nonce);
        }
    }

    pub fn seating_nonce(&self) -> Option<[u8; 16]> {
        self.doubt.nonce.filter(|&nonce| !self.recovering && nonce != VOUCHED_FOR)
    }

    /// R10: sets this state apart from the folder that it may have been copied from. That hides no forgotten report,
    /// since a state gives only one for its view.
    pub fn mark_arrival(&mut self) {
        if !self.recovering {
            self.marks.report = self.marks.report.max(Some(Mark(self.epoch, self.view, Height(u64::MAX))));
        }
    }

    /// R10: that mark as a report, for peers to keep. It is needed until a real report or a rejoin has passed it.
    pub fn arrival(&self) -> Option<ReportClaim> {
        let Mark(epoch, view, height) = self.marks.report?;
        (height == Height(u64::MAX) && view != View(u64::MAX) && !self.recovering)
            .then(|| ReportClaim::arrival(epoch, view))
    }

    /// R6: an operator's word that this state is the newest.
    pub fn vouch(&mut self) {
        if self.doubt.is_open {
            self.mark_arrival();
            (self.doubt.is_open, self.doubt.nonce) = (false, Some(VOUCHED_FOR));
        }
    }

    /// R6: this key has never signed. It does nothing for a state that is recovering.
    pub fn trust(&mut self) {
        (self.doubt.is_open, self.doubt.nonce) = (false, None);
    }

    /// R6: an operator's word that this lost disk may be cleared by a muster.
    pub fn admit_loss(&mut self) {
        (self.recovering, self.doubt.loss, self.cleared_by) = (true, Loss::Admitted, None);
    }

    /// R6: everyone has left `fence`, the last view in which we can have voted. What we adopt covers all that can ever be
    /// final up to there, so we report it from now on as if it were our own.
    pub fn mustered(
        &mut self,
        fence: View,
        Adoption { lock, tail, backed }: Adoption,
        ends_epoch: bool,
        signers: Hash,
    ) {
        assert!(self.may_muster() && self.view > fence, "a muster clears only later views");
        (self.lock, self.tail) = (lock, tail);
        assert!(self.lock_view() <= self.view, "a lock's view is entered first");
        if self.is_open() {
            self.entered_by = None;
        }
        // As after a rejoin. To report for a view, it is enough that five have suspected the one before.
        let above = |view| Some(Mark(self.epoch, view, Height(u64::MAX)));
        let Marks { vote, open, commit, report } = &mut self.marks;
        for mark in [vote, open, commit] {
            *mark = (*mark).max(above(fence));
        }
        *report = (*report).max(above(fence.next()));
        let (loss, end, mustered_by) = (self.doubt.loss, ends_epoch.then_some(backed), Some(signers));
        (self.recovering, self.doubt) = (false, Doubt { loss, end, mustered_by, ..Doubt::default() });
    }

    /// R3: our own rejoin has ended `epoch`. The marks rise above all that we may have signed and forgotten, or our
    /// peers' memory of it would condemn this disk again at the next start.
    pub fn rejoined(&mut self, epoch: Epoch, token: Token) {
        assert!(epoch < self.epoch, "a rejoin counts only once its epoch is over");
        let Marks { vote, open, commit, report } = &mut self.marks;
        for mark in [vote, open, commit, report] {
            *mark = (*mark).max(Some(Mark(epoch, View(u64::MAX), Height(u64::MAX))));
        }
        (self.recovering, self.doubt, self.cleared_by) = (false, Doubt::default(), Some(token));
    }

    /// G5: signs nothing from now until [`Self::chartered`], in this epoch or any that its own shard may go on to.
    pub fn halt(&mut self, number: u64) {
        self.halted = self.halted.max(Some(number));
    }

    /// G5: our epoch is that of the charter with this number, or follows from it.
    pub fn chartered(&mut self, number: u64) {
        self.halted.take_if(|halt| *halt < number);
    }

    fn assert_may_sign(&self) {
        assert!(!self.recovering, "R3: a recovering validator signs nothing");
        assert!(!self.doubt.is_open, "R6: a validator in doubt signs nothing");
        assert!(self.halted.is_none(), "G5: a halted validator signs nothing");
    }

    fn sign(&mut self, kind: Kind, block: BlockId) -> Statement {
        self.assert_may_sign();
        let statement = Statement { kind, epoch: self.epoch, view: self.view, block };
        let mark = match kind {
            Kind::Vote => &mut self.marks.vote,
            Kind::Open => &mut self.marks.open,
            Kind::Commit => &mut self.marks.commit,
            Kind::Propose => unreachable!("proposals attest nothing"),
        };
        *mark = (*mark).max(Some(Mark::of(&statement)));
        statement
    }

    fn tail_at(&self, height: Height) -> Option<Hash> {
        let above_lock = height.0.checked_sub(self.lock_block().height.next().0)?;
        self.tail.get(usize::try_from(above_lock).ok()?).copied()
    }

    /// The last block of the tail, or else the lock's.
    pub fn head(&self) -> BlockId {
        let lock = self.lock_block();
        let height = Height(lock.height.0 + self.tail.len() as u64);
        BlockId { height, hash: self.tail.last().copied().unwrap_or(lock.hash) }
    }

    /// Whether our lock is from the view that we are in.
    pub fn is_open(&self) -> bool {
        self.lock_view() == self.view
    }

    pub fn lock_view(&self) -> View {
        self.lock.as_ref().map_or(View(0), |lock| lock.statement.view)
    }

    pub fn lock_block(&self) -> BlockId {
        self.lock.as_ref().map_or(self.origin, Certificate::block)
    }

    pub fn lock(&self) -> Option<&Certificate> {
        self.lock.as_ref()
    }

    /// L2: what brings others to our view. View 0 needs nothing.
    pub fn view_proof(&self) -> Option<ViewProof> {
        self.entered_by.clone().or_else(|| self.lock.clone().map(ViewProof::Certified))
    }

    /// R2: a leader's first proposal of a view leaves only once this is true on its disk.
    pub fn has_opened_or_voted(&self) -> bool {
        let is_current = |Mark(epoch, view, _)| (epoch, view) == (self.epoch, self.view);
        self.marks.vote.is_some_and(is_current) || self.marks.open.is_some_and(is_current)
    }

    /// The start for which we have signed `Open`, until the view has its first lock.
    pub fn opening(&self) -> Option<BlockId> {
        self.opened.filter(|_| !self.is_open())
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn origin(&self) -> BlockId {
        self.origin
    }

    pub fn cleared_by(&self) -> Option<Token> {
        self.cleared_by
    }

    pub fn view(&self) -> View {
        self.view
    }

    pub fn marks(&self) -> Marks {
        self.marks
    }

    /// No block that our ballots can have made final is higher. A mark may be lower than one of an earlier view, but not
    /// than a block that was final there (S5). The head stands for earlier epochs, and for what a muster has adopted.
    /// The marks that a muster has raised name no block, and one of them may stay for the rest of the epoch.
    pub fn signed_height(&self) -> Height {
        // R6: we may have signed in a later epoch, at any height.
        if self.doubt.end.is_some() {
            return Height(u64::MAX);
        }
        let marks = [self.marks.vote, self.marks.open, self.marks.commit].into_iter().flatten();
        let heights = marks.filter(|mark| mark.0 == self.epoch).map(|mark| mark.2);
        heights.filter(|&height| height != Height(u64::MAX)).fold(self.head().height, Height::max)
    }

    pub fn has_stopped(&self) -> bool {
        self.stopped
    }

    pub fn tail(&self) -> &[Hash] {
        &self.tail
    }

    pub fn halted(&self) -> Option<u64> {
        self.halted
    }

    pub fn is_in_doubt(&self) -> bool {
        self.doubt.is_open
    }

    /// R6: whether only a muster has cleared us, so that we need a rejoin before the keys change.
    pub fn rests_on_muster(&self) -> bool {
        self.doubt.mustered_by.is_some()
    }

    /// R10: whether a muster or an operator has cleared us, and no rejoin yet.
    pub fn owes_rejoin(&self) -> bool {
        self.rests_on_muster() || self.doubt.nonce == Some(VOUCHED_FOR)
    }

    pub fn may_muster(&self) -> bool {
        self.halted.is_none() && if self.recovering { self.doubt.loss == Loss::Admitted } else { self.doubt.is_open }
    }

    /// R4: whether it covers all that its key may have signed, in this epoch and in any later one.
    pub fn is_cleared(&self) -> bool {
        !self.recovering && Doubt { nonce: self.seating_nonce(), ..self.doubt } == Doubt::default()
    }

    /// G5: whether this disk was lost, and is not cleared for every epoch. An operator cannot call it intact.
    pub fn has_forgotten(&self) -> bool {
        self.recovering || self.rests_on_muster() && self.doubt.loss != Loss::Unspoken
    }

    pub fn is_recovering(&self) -> bool {
        self.recovering
    }
}
