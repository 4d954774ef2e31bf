//! X5: nothing is attested or voted for on the strength of a change of keys that a restart would forget (money-x39).

use crate::shard::{PATIENCE, Shard};
use protocol::wire::{PeerMessage, Relay};
use protocol::{Attestation, BlockId, Epoch, Hash, Height, Moment, Now, View, fixtures};
use ridgeline_node::{Error, Options, Waker};
use std::fs;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use validator::{Core, Input, Output, Roster, WriteId};

const FILE: &str = "acquaintances.json";
const UNFINISHED_FILE: &str = "acquaintances.new";

/// A core that says what the test gives it, and passes on all that it is told.
struct Puppet(Receiver<Vec<Output>>, Sender<Input>);

impl Core for Puppet {
    fn handle(&mut self, input: Input, _: Now) {
        let _ = self.1.send(input);
    }

    fn poll(&mut self, _: Now) -> Vec<Output> {
        self.0.try_iter().flatten().collect()
    }

    fn deadline(&self) -> Moment {
        Moment::NEVER
    }
}

struct Node {
    outputs: Sender<Vec<Output>>,
    inputs: Receiver<Input>,
    waker: Waker,
    thread: JoinHandle<Result<(), Error>>,
}

impl Node {
    fn start(shard: &Shard, seat: usize) -> Self {
        let ((outputs, given), (told, inputs), (started, waker)) = (mpsc::channel(), mpsc::channel(), mpsc::channel());
        let validators = vec![shard.member(0).clone(), shard.member(1).clone()];
        outputs.send(vec![Output::Roster(Roster { validators, departed: vec![], access_keys: vec![] })]).unwrap();
        let folder = shard.folder(seat);
        let thread = thread::spawn(move || {
            ridgeline_node::run_with(&folder, Options::default(), |_, waker| {
                started.send(waker).unwrap();
                Puppet(given, told)
            })
        });
        Self { outputs, inputs, waker: waker.recv().unwrap(), thread }
    }

    fn say(&self, outputs: Vec<Output>) {
        self.outputs.send(outputs).unwrap();
        self.waker.wake();
    }

    /// What it is told until it is told that, or has ended.
    fn hear_until(&self, is_last: impl Fn(&Input) -> bool) -> Vec<Input> {
        let (mut heard, deadline) = (Vec::new(), Instant::now() + PATIENCE);
        while !heard.last().is_some_and(&is_last) {
            match self.inputs.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(input) => heard.push(input),
                Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) => panic!("waited in vain: {heard:?}"),
            }
        }
        heard
    }

    fn stop(self) -> Result<(), Error> {
        self.waker.stop();
        self.thread.join().unwrap()
    }
}

fn remember_and_write() -> Vec<Output> {
    vec![Output::Remember(Box::default()), Output::Write(WriteId(1), vec![validator::first_record()])]
}

fn is_synced(input: &Input) -> bool {
    matches!(input, Input::Synced(_))
}

/// Sends an attestation and then another message, until one of those arrives. Says whether it was the attestation.
fn attests(shard: &Shard, from: &Node, to: &Node) -> bool {
    let block = BlockId { height: Height(1), hash: Hash::ZERO };
    let (attestation, signature) =
        (Attestation { block, reached: (Epoch(0), View(0)) }, fixtures::wallet(0).sign(&Hash::ZERO));
    let deadline = Instant::now() + PATIENCE;
    loop {
        let messages = [PeerMessage::Relay(Relay::Attested(attestation, signature)), PeerMessage::Forward(Vec::new())];
        from.say(messages.map(|message| Output::Send(vec![shard.member(1).key], message)).into());
        if let Ok(Input::Message(_, message)) = to.inputs.recv_timeout(Duration::from_millis(50)) {
            return matches!(message, PeerMessage::Relay(_));
        }
        assert!(Instant::now() < deadline, "nothing arrives");
    }
}

#[test]
fn a_validator_that_cannot_write_its_acquaintances_stops_before_it_signs() {
    let shard = Shard::create();
    fs::create_dir(shard.folder(0).join(UNFINISHED_FILE)).unwrap();
    let node = Node::start(&shard, 0);

    node.say(remember_and_write());

    let (heard, ending) = (node.hear_until(is_synced), node.stop());
    assert!(!heard.iter().any(is_synced), "its votes may leave");
    assert!(matches!(&ending, Err(why @ Error::DiskFailed { .. }) if why.to_string().contains(FILE)), "{ending:?}");
}

/// N3: it must stay up, since it takes an archive's word to make room.
#[cfg(target_os = "linux")]
#[test]
fn on_a_full_disk_it_attests_nothing_and_holds_its_votes_until_they_are_written() {
    let shard = Shard::create();
    let unfinished = shard.folder(0).join(UNFINISHED_FILE);
    std::os::unix::fs::symlink("/dev/full", &unfinished).unwrap();
    let (node, peer) = (Node::start(&shard, 0), Node::start(&shard, 1));

    node.say(remember_and_write());

    assert!(!attests(&shard, &node, &peer), "it has attested");
    // It is told of its room after its first write.
    let heard = node.hear_until(|input| matches!(input, Input::DiskRoom(_)));
    assert!(!heard.iter().any(is_synced), "its votes may leave");

    fs::remove_file(unfinished).unwrap();
    node.waker.wake();
    assert!(node.hear_until(is_synced).last().is_some_and(is_synced));
    assert!(shard.folder(0).join(FILE).exists());
    let deadline = Instant::now() + PATIENCE;
    while !attests(&shard, &node, &peer) {
        assert!(Instant::now() < deadline, "it attests no more");
    }
    node.stop().and(peer.stop()).unwrap();
}
