//! Asking one validator, which the session does not know, who sits where. Its answers are verified from the genesis, so
//! a contact that lies can only waste time.

use crate::Checkpoint;
use net::{Event, Links, Remote};
use protocol::wire::{Reply, Request};
use protocol::{Committees, Epoch, Member, Zip215, codec};

/// The contact's copy of the directory, with the committees of its shard that `known` lacks.
pub(super) async fn ask(mut links: Links, contact: &Member, mut known: Committees) -> Result<Checkpoint, String> {
    links.set_roster([contact], &[]);
    links.dial(contact.key);
    let Reply::Directory { reading, directory, .. } =
        exchange(&mut links, contact, Request::Directory { ticket: 0 }).await?
    else {
        return Err("it did not show its directory".into());
    };
    let (shard, mut introductions) = (reading.at.header.shard, Vec::new());
    let latest = |known: &Committees| known.lineage(shard).map_or(Epoch(0), |lineage| lineage.latest().epoch);
    while latest(&known) < reading.at.header.epoch {
        let before = latest(&known);
        let request = Request::Successions { ticket: 0, known: before };
        let Reply::Successions { successions, .. } = exchange(&mut links, contact, request).await? else {
            return Err("it did not show its committees".into());
        };
        for introduction in successions {
            let had = latest(&known);
            known.admit(&introduction, &Zip215).map_err(|why| why.to_string())?;
            introductions.extend((latest(&known) > had).then_some(introduction));
        }
        if latest(&known) == before {
            break;
        }
    }
    // Even a header of governance may be an old one, so it does not count as governance's word.
    Ok(Checkpoint { introductions, directory: None, copy: Some((*directory, *reading)) })
}

/// Sends the request once the link is up, and returns the next reply that is not news of a leader.
async fn exchange(links: &mut Links, contact: &Member, request: Request) -> Result<Reply, String> {
    let mut unsent = Some(request);
    loop {
        if let Some(request) = unsent.take_if(|_| links.is_up(contact.key)) {
            links.send(Remote::Validator(contact.key), &codec::encode(&request));
        }
        links.flush();
        links.ready().await;
        let mut answer = None;
        links.receive(|event| {
            match event {
                Event::Frame(_, bytes) => match codec::decode(bytes)? {
                    Reply::Leadership(_) => {}
                    Reply::Refused { why, .. } => answer = Some(Err(why.to_string())),
                    reply => answer = Some(Ok(reply)),
                },
                Event::Down(_, why) => drop(answer.get_or_insert(Err(why.to_string()))),
                Event::Up(..) => {}
            }
            Ok(())
        });
        if let Some(answer) = answer {
            return answer;
        }
    }
}
