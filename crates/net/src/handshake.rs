//! From a socket to a link whose other side has proven its key, and speaks our version in our network.

use crate::LinkError;
use crate::hello::{self, HELLO_BYTES, Role, Word};
use crate::link::Link;
use crate::tls::{Tls, proven_key};
use protocol::version::LINK_VERSION;
use protocol::{Member, NetworkId, PublicKey, Rules, SecretKey};
use std::future::poll_fn;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;
use std::{io, thread};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Short, since the kernel repeats a lost SYN ever more slowly, and a new attempt starts afresh.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than resolvers take to give up. So a peer, which is dialled once at a time, holds one thread at most.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(60);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Who we are to the other side.
pub(crate) struct Identity {
    pub key: PublicKey,
    pub network: NetworkId,
    role: Role,
    tls: Tls,
    /// It blocks, and cannot be cancelled.
    resolve: fn(&str) -> io::Result<Vec<SocketAddr>>,
}

/// A dialler that waits for our answer to its hello.
pub(crate) struct Caller {
    pub link: Link,
    pub key: PublicKey,
    pub role: Role,
    pub insists: bool,
    /// The link's, which our answer names.
    pub version: u16,
}

impl Identity {
    pub fn new(key: &SecretKey, network: NetworkId, role: Role) -> Self {
        let resolve = |endpoint: &str| Ok(endpoint.to_socket_addrs()?.collect());
        Self { key: key.public(), network, role, tls: Tls::new(key), resolve }
    }

    pub async fn dial(&self, member: &Member) -> Result<Link, LinkError> {
        match self.greet(member).await? {
            (link, Word::Welcome) => Ok(link),
            (_, Word::NotListed) => Err(LinkError::NotListed(self.key)),
            _ => Err(LinkError::Full),
        }
    }

    /// M7: asks for the place of another link of our access key.
    pub async fn insist(&self, member: &Member) -> Result<Link, LinkError> {
        let (link, heard) = self.say(Word::Insist, member).await?;
        match hello::decode(&heard, self.network)? {
            Word::Welcome => Ok(link),
            Word::NotListed => Err(LinkError::NotListed(self.key)),
            _ => Err(LinkError::Full),
        }
    }

    /// The link, and whether we are let in.
    async fn greet(&self, member: &Member) -> Result<(Link, Word), LinkError> {
        let (link, heard) = self.say(Word::Iam(self.role), member).await?;
        match hello::decode(&heard, self.network)? {
            word @ (Word::Welcome | Word::NotListed | Word::Full) => Ok((link, word)),
            Word::Iam(_) | Word::Insist | Word::Mismatch | Word::Rules => Err(LinkError::NotRidgeline),
        }
    }

    /// Dials, and gives the answer to our hello.
    async fn say(&self, word: Word, member: &Member) -> Result<(Link, [u8; HELLO_BYTES]), LinkError> {
        let socket = self.connect(&member.endpoint).await?;
        within(HANDSHAKE_TIMEOUT, async {
            let tls = self.tls.dial(socket.peer_addr()?.ip())?;
            let mut link = Link::new(socket, tls)?;
            let key = secure(&mut link).await?;
            if key != member.key {
                return Err(LinkError::WrongKey(key));
            }
            link.outbox().extend(hello::encode(LINK_VERSION, self.network, word));
            let heard = hear(&mut link).await?;
            Ok((link, heard))
        })
        .await
    }

    async fn connect(&self, endpoint: &str) -> Result<TcpStream, LinkError> {
        let mut socket = Err(io::Error::new(io::ErrorKind::NotFound, "the host name has no address").into());
        for address in within(LOOKUP_TIMEOUT, self.look_up(endpoint)).await? {
            socket = within(CONNECT_TIMEOUT, async { Ok(TcpStream::connect(address).await?) }).await;
            if socket.is_ok() {
                break;
            }
        }
        socket
    }

    /// On a thread of its own. In the runtime's pool, a name that is slow to fail would hold up the other names, and the
    /// end of the program.
    async fn look_up(&self, endpoint: &str) -> Result<Vec<SocketAddr>, LinkError> {
        if let Ok(address) = endpoint.parse() {
            return Ok(vec![address]);
        }
        let ((answer, answered), resolve, endpoint) = (oneshot::channel(), self.resolve, endpoint.to_owned());
        thread::Builder::new().name("lookup".into()).spawn(move || drop(answer.send(resolve(&endpoint))))?;
        Ok(answered.await.map_err(io::Error::other)??)
    }

    /// The link, the dialler's key, and its hello.
    pub async fn hear_out(&self, socket: TcpStream) -> Result<(Link, PublicKey, [u8; HELLO_BYTES]), LinkError> {
        let mut link = Link::new(socket, self.tls.answer()?)?;
        let key = secure(&mut link).await?;
        let heard = hear(&mut link).await?;
        Ok((link, key, heard))
    }

    pub async fn answer(&self, socket: TcpStream) -> Result<Caller, LinkError> {
        within(HANDSHAKE_TIMEOUT, async {
            let (mut link, key, heard) = self.hear_out(socket).await?;
            let version = hello::common_version(&heard);
            let say = |word| hello::encode(version, self.network, word);
            let (answer, error) = match hello::decode(&heard, self.network) {
                Ok(Word::Iam(role)) => return Ok(Caller { link, key, role, insists: false, version }),
                Ok(Word::Insist) => return Ok(Caller { link, key, role: Role::Client, insists: true, version }),
                Ok(Word::Rules) => {
                    ([say(Word::Rules), Rules::NEWEST.0.to_le_bytes().into()].concat(), LinkError::Closed)
                }
                Ok(_) => (say(Word::Mismatch), LinkError::NotRidgeline),
                Err(error) => (say(Word::Mismatch), error),
            };
            link.outbox().extend(answer);
            poll_fn(|context| link.poll_flush(context)).await?;
            Err(error)
        })
        .await
    }
}

/// Whether the holder of this member's key answers at its endpoint, in this network. It need not let `key` in.
pub async fn probe(key: &SecretKey, network: NetworkId, member: &Member) -> Result<(), LinkError> {
    Identity::new(key, network, Role::Client).greet(member).await.map(drop)
}

/// U6: the newest rules that this member's build knows. It need not let `key` in.
pub async fn known_rules(key: &SecretKey, network: NetworkId, member: &Member) -> Result<Rules, LinkError> {
    let (mut link, heard) = Identity::new(key, network, Role::Client).say(Word::Rules, member).await?;
    match hello::decode(&heard, network)? {
        Word::Rules => Ok(Rules(u16::from_le_bytes(within(HANDSHAKE_TIMEOUT, hear(&mut link)).await?))),
        _ => Err(LinkError::NotRidgeline),
    }
}

async fn within<T>(limit: Duration, work: impl Future<Output = Result<T, LinkError>>) -> Result<T, LinkError> {
    timeout(limit, work).await.unwrap_or(Err(LinkError::TimedOut))
}

async fn secure(link: &mut Link) -> Result<PublicKey, LinkError> {
    while link.tls().is_handshaking() {
        exchange(link).await?;
    }
    proven_key(link.tls())
}

async fn hear<const BYTES: usize>(link: &mut Link) -> Result<[u8; BYTES], LinkError> {
    loop {
        match link.take_bytes() {
            Some(bytes) => return Ok(bytes),
            None => exchange(link).await?,
        }
    }
}

/// Says all that there is to say, and waits to hear something.
async fn exchange(link: &mut Link) -> Result<(), LinkError> {
    poll_fn(|context| link.poll_flush(context)).await?;
    poll_fn(|context| link.poll_fill(context, &mut [0; 2048])).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::fixtures::{NETWORK, wallet};
    use tokio::net::TcpListener;

    const NEXT_VERSION: &[u8] = b"ridgeline\x08\x00a fixture's net.c";

    async fn listening() -> (Identity, TcpListener, Member) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let member = Member { key: wallet(0).public(), endpoint: listener.local_addr().unwrap().to_string() };
        (Identity::new(&wallet(0), NETWORK, Role::Validator), listener, member)
    }

    /// To it, the host name `5` is that of this machine, and takes five seconds to look up.
    fn client_with_slow_names() -> Identity {
        let resolve = |endpoint: &str| {
            let (seconds, port) = endpoint.split_once(':').unwrap();
            thread::sleep(Duration::from_secs(seconds.parse().unwrap()));
            Ok(vec![SocketAddr::from(([127, 0, 0, 1], port.parse().unwrap()))])
        };
        Identity { resolve, ..Identity::new(&wallet(1), NETWORK, Role::Client) }
    }

    async fn reaches(client: &Identity, lookup_s: u64) -> bool {
        let (_, listener, member) = listening().await;
        let member = Member { endpoint: member.endpoint.replace("127.0.0.1", &lookup_s.to_string()), ..member };
        tokio::select! {
            accepted = listener.accept() => accepted.is_ok(),
            _ = client.dial(&member) => false,
        }
    }

    #[tokio::test]
    async fn a_name_that_takes_five_seconds_to_look_up_is_reached() {
        assert!(reaches(&client_with_slow_names(), 5).await);
    }

    #[test]
    fn lookups_that_hang_hold_up_neither_another_nor_the_end_of_the_program() {
        const HANG_S: u64 = 40;
        let began = std::time::Instant::now();
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(8).build().unwrap();
        let is_reached = runtime.block_on(async {
            for _ in 0..20 {
                tokio::spawn(async { reaches(&client_with_slow_names(), HANG_S).await });
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
            reaches(&client_with_slow_names(), 0).await
        });
        drop(runtime);
        assert_eq!((is_reached, began.elapsed().as_secs() < HANG_S), (true, true));
    }

    /// Returns our answer, and what we made of it.
    async fn greeted_with(hello: &[u8]) -> ([u8; HELLO_BYTES], Result<(), LinkError>) {
        let (validator, listener, member) = listening().await;
        let newer = async {
            let tls = Tls::new(&wallet(1)).dial([127, 0, 0, 1].into()).unwrap();
            let mut link = Link::new(TcpStream::connect(&member.endpoint).await.unwrap(), tls).unwrap();
            secure(&mut link).await.unwrap();
            link.outbox().extend(hello);
            hear(&mut link).await.unwrap()
        };
        let answering = async {
            let Caller { mut link, version, .. } = validator.answer(listener.accept().await.unwrap().0).await?;
            link.outbox().extend(hello::encode(version, NETWORK, Word::Welcome));
            Ok(poll_fn(|context| link.poll_flush(context)).await?)
        };
        tokio::join!(newer, answering)
    }

    #[tokio::test]
    async fn a_dialler_of_the_next_release_is_let_in_and_told_to_speak_our_version() {
        let (heard, answered) = greeted_with(NEXT_VERSION).await;

        assert_eq!((&heard, answered.is_ok()), (b"ridgeline\x07\x00a fixture's net.w", true));
    }

    #[tokio::test]
    async fn a_dialler_of_the_last_release_is_answered_in_its_own_version() {
        let (heard, answered) = greeted_with(b"ridgeline\x06\x00a fixture's net.c").await;

        assert_eq!((&heard, answered.is_ok()), (b"ridgeline\x06\x00a fixture's net.w", true));
    }

    #[tokio::test]
    async fn a_dialler_of_another_version_is_refused_and_told_ours() {
        let (heard, answered) = greeted_with(b"ridgeline\x09\x00a fixture's net.c").await;

        assert_eq!(&heard, b"ridgeline\x07\x00a fixture's net.m");
        assert!(matches!(answered, Err(LinkError::Version(9))));
    }

    #[tokio::test]
    async fn a_validator_of_another_version_is_named_as_such() {
        let (validator, listener, member) = listening().await;
        let newer = async {
            let mut caller = validator.answer(listener.accept().await.unwrap().0).await.unwrap();
            caller.link.outbox().extend(b"ridgeline\x08\x00a fixture's net.m");
            poll_fn(|context| caller.link.poll_flush(context)).await.unwrap();
        };
        let client = Identity::new(&wallet(1), NETWORK, Role::Client);

        let (dialled, ()) = tokio::join!(client.dial(&member), newer);

        assert!(dialled.err().unwrap().to_string().contains("link version 8, and this build version 7"));
    }

    #[tokio::test]
    async fn a_build_says_which_rules_it_knows_unless_its_link_version_is_not_spoken() {
        let (stranger, (validator, listener, member)) = (wallet(1), listening().await);
        let answering = async { validator.answer(listener.accept().await.unwrap().0).await };
        let (known, answered) = tokio::join!(known_rules(&stranger, NETWORK, &member), answering);
        assert_eq!((known.unwrap(), answered.is_ok()), (Rules::NEWEST, false));

        for (version, known) in [(5, Err(5)), (6, Ok(Rules::V7))] {
            let (_, listener, member) = listening().await;
            tokio::spawn(crate::fixtures::older_build(version, wallet(0), NETWORK, listener));
            let answer = known_rules(&stranger, NETWORK, &member).await;
            assert_eq!(answer.map_err(|why| if let LinkError::Version(it) = why { it } else { 0 }), known);
        }
    }
}
