//! Several direct writes for one sleep. On a full machine each sleep is followed by a wait for a processor, which takes
//! longer than the write. See `journal/decisions/cheap-blocks.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// A file, a place in it, and the bytes.
type Write<'a> = (&'a File, u64, &'a [u8]);

/// At most four. They reach the disk in any order.
pub(crate) fn write_all(writes: &[Write]) -> io::Result<()> {
    let mut written = vec![0; writes.len()];
    #[cfg(target_os = "linux")]
    linux::write_together(writes, &mut written)?;
    // What is left is everything where io_uring is forbidden, as it is in many containers.
    writes
        .iter()
        .zip(written)
        .try_for_each(|(&(file, at, bytes), done)| file.write_all_at(&bytes[done..], at + done as u64))
}

#[cfg(target_os = "linux")]
mod linux {
    use super::Write;
    use io_uring::{IoUring, opcode, types::Fd};
    use std::cell::RefCell;
    use std::io::{self, ErrorKind};
    use std::os::fd::AsRawFd;

    thread_local! {
        static RING: RefCell<Option<IoUring>> = RefCell::new(working_ring().ok());
    }

    fn working_ring() -> io::Result<IoUring> {
        // Deferred work wakes the thread only when all that it waits for has ended.
        let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(4)?;
        // A seccomp filter may let a ring be made and refuse its use. That must show before any write is in it.
        ring.submit()?;
        Ok(ring)
    }

    fn may_try_again(error: &io::Error) -> bool {
        matches!(error.kind(), ErrorKind::Interrupted | ErrorKind::WouldBlock)
    }

    /// Notes how many bytes of each were written, and returns only when none is under way.
    pub fn write_together(writes: &[Write], written: &mut [usize]) -> io::Result<()> {
        RING.with_borrow_mut(|ring| {
            let Some(ring) = ring else { return Ok(()) };
            for (nth, &(file, at, bytes)) in (0..).zip(writes) {
                let length = bytes.len().try_into().expect("only small batches are copied");
                let entry = opcode::Write::new(Fd(file.as_raw_fd()), bytes.as_ptr(), length).offset(at).build();
                // SAFETY: the file and the bytes are borrowed until the loop below has seen every write end.
                #[allow(unsafe_code)]
                unsafe { ring.submission().push(&entry.user_data(nth)) }.expect("the ring is empty between calls");
            }
            while ring.completion().len() < writes.len() {
                if let Err(error) = ring.submit_and_wait(writes.len())
                    && !may_try_again(&error)
                {
                    eprintln!("cannot wait for the log's writes: {error}");
                    std::process::abort();
                }
            }
            let mut outcome = Ok(());
            for ended in ring.completion() {
                match usize::try_from(ended.result()).map_err(|_| io::Error::from_raw_os_error(-ended.result())) {
                    Ok(bytes) => written[ended.user_data() as usize] = bytes,
                    Err(error) if may_try_again(&error) => {}
                    Err(error) => outcome = Err(error),
                }
            }
            outcome
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_write_reaches_its_own_place_and_one_that_fails_is_reported() {
        let files = [(); 3].map(|()| tempfile::tempfile().unwrap());
        let read_only = File::open("/proc/self/status").unwrap();
        for round in 1..=10 {
            let bytes = [0, 1, 2].map(|nth| vec![3 * round + nth as u8; 100 * (nth + 1)]);
            assert!(write_all(&[(&files[0], 0, &[0]), (&read_only, 0, &[0]), (&files[1], 0, &[0])]).is_err());
            write_all(&[0, 1, 2].map(|nth| (&files[nth], nth as u64, &bytes[nth][..]))).unwrap();
            for (nth, expected) in bytes.iter().enumerate() {
                let mut found = vec![0; expected.len()];
                files[nth].read_exact_at(&mut found, nth as u64).unwrap();
                assert_eq!(&found, expected);
            }
        }
    }
}
