//! `--noise`: busy loops that stand for the other tenants of a crowded host.

use anyhow::{Context, Result};
use std::process::{Child, Command, Stdio};
use std::{io, thread};

/// A process of their own, so that they do not count as the lab's work. It ends when this is dropped, or the lab dies.
pub struct Noise(Child);

impl Noise {
    pub fn start(loops: usize) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["noise", &loops.to_string()]).stdin(Stdio::piped());
        command.spawn().map(Self).context("cannot start the noise")
    }

    /// That process's life: until its standard input is closed.
    pub fn make(loops: usize) -> io::Result<()> {
        for _ in 0..loops {
            thread::spawn(|| (0..u64::MAX).for_each(|turn| _ = std::hint::black_box(turn)));
        }
        io::copy(&mut io::stdin(), &mut io::sink()).map(drop)
    }
}

impl Drop for Noise {
    fn drop(&mut self) {
        // Waiting closes its input first.
        let _ = self.0.wait();
    }
}
