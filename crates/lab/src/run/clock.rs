//! The run's time: microseconds since the load began.

use protocol::Time;
use std::io;
use std::time::{Duration, Instant, SystemTime};

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
    pub start_time: Time,
}

impl Clock {
    /// A time in the past starts it now.
    pub fn starting_at(time: Time) -> Self {
        let (instant, now) = (Instant::now(), calendar());
        let _ = std::env::var("X_TRACE").map(|d| std::fs::write(d + ".t0", time.max(now).0.to_string()));
        Self { start: instant + time.since(now), start_time: time.max(now) }
    }

    /// Zero until the start.
    pub fn now_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub fn instant(&self, at_us: u64) -> Instant {
        self.start + Duration::from_micros(at_us)
    }

    pub fn sleep_until(&self, at_us: u64) {
        std::thread::sleep(self.instant(at_us).saturating_duration_since(Instant::now()));
    }
}

pub fn calendar() -> Time {
    SystemTime::now().into()
}

/// A timer of the kernel's. Tokio's own rounds up to milliseconds, twice, which would double an idle shard's waits.
#[cfg(target_os = "linux")]
pub struct Alarm(tokio::net::unix::pipe::Receiver);

#[cfg(target_os = "linux")]
impl Alarm {
    pub fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // It is no pipe, but becomes readable as one does.
        tokio::net::unix::pipe::Receiver::from_owned_fd_unchecked(timer).map(Self)
    }

    pub fn set(&mut self, at: Instant) -> io::Result<()> {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        // Zero would disarm it.
        let wait = at.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = Timespec::try_from(wait).map_err(io::Error::other)?;
        timerfd_settime(
            &self.0,
            TimerfdTimerFlags::empty(),
            &Itimerspec { it_interval: Timespec::default(), it_value },
        )?;
        Ok(())
    }

    /// Cancel-safe. It rings once for each `set`.
    pub async fn rung(&mut self) -> io::Result<()> {
        self.0.readable().await?;
        // Tells tokio that it is not ready any more. The kernel learns that from the next `set`.
        _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        Ok(())
    }
}

#[cfg(not(target_os = "linux"))]
pub struct Alarm(Instant);

#[cfg(not(target_os = "linux"))]
impl Alarm {
    pub fn new() -> io::Result<Self> {
        Ok(Self(Instant::now()))
    }

    pub fn set(&mut self, at: Instant) -> io::Result<()> {
        self.0 = at;
        Ok(())
    }

    pub async fn rung(&mut self) -> io::Result<()> {
        tokio::time::sleep_until(self.0.into()).await;
        Ok(())
    }
}
