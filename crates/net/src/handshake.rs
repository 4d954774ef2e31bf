//! From a socket to a link whose other side has proven its key, and speaks our version in our network.

use crate::LinkError;
use crate::hello::{self, HELLO_BYTES, Role, Word};
use crate::link::Link;
use crate::tls::{Tls, proven_key};
use protocol::{Member, NetworkId, PublicKey, SecretKey};
use std::future::poll_fn;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::timeout;

/// Short, since the kernel repeats a lost SYN ever more slowly, and a new attempt starts afresh.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Who we are to the other side.
pub(crate) struct Identity {
    pub key: PublicKey,
    pub network: NetworkId,
    role: Role,
    tls: Tls,
}

/// A dialler that waits for our answer to its hello.
pub(crate) struct Caller {
    pub link: Link,
    pub key: PublicKey,
    pub role: Role,
}

impl Identity {
    pub fn new(key: &SecretKey, network: NetworkId, role: Role) -> Self {
        Self { key: key.public(), network, role, tls: Tls::new(key) }
    }

    pub async fn dial(&self, member: &Member) -> Result<Link, LinkError> {
        let socket = within(CONNECT_TIMEOUT, connect(&member.endpoint)).await?;
        within(HANDSHAKE_TIMEOUT, async {
            let tls = self.tls.dial(socket.peer_addr()?.ip())?;
            let mut link = Link::new(socket, tls)?;
            let key = secure(&mut link).await?;
            if key != member.key {
                return Err(LinkError::WrongKey(key));
            }
            link.outbox().extend(hello::encode(self.network, Word::Iam(self.role)));
            match hello::decode(&hear_hello(&mut link).await?, self.network)? {
                Word::Welcome => Ok(link),
                Word::NotListed => Err(LinkError::NotListed(self.key)),
                Word::Full => Err(LinkError::Full),
                Word::Iam(_) | Word::Mismatch => Err(LinkError::NotRidgeline),
            }
        })
        .await
    }

    pub async fn answer(&self, socket: TcpStream) -> Result<Caller, LinkError> {
        within(HANDSHAKE_TIMEOUT, async {
            let mut link = Link::new(socket, self.tls.answer()?)?;
            let key = secure(&mut link).await?;
            let error = match hello::decode(&hear_hello(&mut link).await?, self.network) {
                Ok(Word::Iam(role)) => return Ok(Caller { link, key, role }),
                Ok(_) => LinkError::NotRidgeline,
                Err(error) => error,
            };
            link.outbox().extend(hello::encode(self.network, Word::Mismatch));
            poll_fn(|context| link.poll_flush(context)).await?;
            Err(error)
        })
        .await
    }
}

async fn within<T>(limit: Duration, work: impl Future<Output = Result<T, LinkError>>) -> Result<T, LinkError> {
    timeout(limit, work).await.unwrap_or(Err(LinkError::TimedOut))
}

async fn connect(endpoint: &str) -> Result<TcpStream, LinkError> {
    Ok(TcpStream::connect(endpoint).await?)
}

async fn secure(link: &mut Link) -> Result<PublicKey, LinkError> {
    while link.tls().is_handshaking() {
        exchange(link).await?;
    }
    proven_key(link.tls())
}

async fn hear_hello(link: &mut Link) -> Result<[u8; HELLO_BYTES], LinkError> {
    loop {
        match link.take_bytes() {
            Some(hello) => return Ok(hello),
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

    const NEXT_VERSION: &[u8] = b"ridgeline\x03\x00a fixture's net.c";

    async fn listening() -> (Identity, TcpListener, Member) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let member = Member { key: wallet(0).public(), endpoint: listener.local_addr().unwrap().to_string() };
        (Identity::new(&wallet(0), NETWORK, Role::Validator), listener, member)
    }

    #[tokio::test]
    async fn a_dialler_of_another_version_is_refused_and_told_ours() {
        let (validator, listener, member) = listening().await;
        let newer = async {
            let tls = Tls::new(&wallet(1)).dial([127, 0, 0, 1].into()).unwrap();
            let mut link = Link::new(connect(&member.endpoint).await.unwrap(), tls).unwrap();
            secure(&mut link).await.unwrap();
            link.outbox().extend(NEXT_VERSION);
            hear_hello(&mut link).await.unwrap()
        };
        let answering = async { validator.answer(listener.accept().await.unwrap().0).await };

        let (heard, answered) = tokio::join!(newer, answering);

        assert_eq!(&heard, b"ridgeline\x02\x00a fixture's net.m");
        assert!(matches!(answered, Err(LinkError::Version(2))));
    }

    #[tokio::test]
    async fn a_validator_of_another_version_is_named_as_such() {
        let (validator, listener, member) = listening().await;
        let newer = async {
            let mut caller = validator.answer(listener.accept().await.unwrap().0).await.unwrap();
            caller.link.outbox().extend(NEXT_VERSION);
            poll_fn(|context| caller.link.poll_flush(context)).await.unwrap();
        };
        let client = Identity::new(&wallet(1), NETWORK, Role::Client);

        let (dialled, ()) = tokio::join!(client.dial(&member), newer);

        assert!(dialled.err().unwrap().to_string().contains("format version 3, and this build version 2"));
    }
}
