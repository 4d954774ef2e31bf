//! Two writes in flight at once, by Linux's own asynchronous I/O.
#![allow(unsafe_code, reason = "the kernel reads the buffers after the call that names them has returned")]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

const PWRITE: u16 = 1;

thread_local! {
    static CONTEXT: Option<u64> = {
        let mut context = 0u64;
        // SAFETY: it writes one word, which is ours.
        (unsafe { libc::syscall(libc::SYS_io_setup, 2, &raw mut context) } == 0).then_some(context)
    };
}

/// None where the kernel gives no context.
pub(crate) fn write_both(writes: [(&File, u64, &[u8]); 2], each_syncs: bool) -> Option<io::Result<()>> {
    let context = CONTEXT.with(|context| *context)?;
    let mut requests = writes.map(|(file, offset, bytes)| {
        // SAFETY: it holds only numbers.
        let mut request: libc::iocb = unsafe { std::mem::zeroed() };
        (request.aio_lio_opcode, request.aio_fildes) = (PWRITE, file.as_raw_fd() as u32);
        (request.aio_buf, request.aio_nbytes) = (bytes.as_ptr() as u64, bytes.len() as u64);
        (request.aio_offset, request.aio_data) = (offset as i64, bytes.len() as u64);
        request.aio_rw_flags = if each_syncs { libc::RWF_DSYNC } else { 0 };
        request
    });
    let pointers = requests.each_mut().map(std::ptr::from_mut);
    // SAFETY: the buffers outlive the wait below, which ends only when all that was submitted has.
    let submitted = unsafe { libc::syscall(libc::SYS_io_submit, context, 2, pointers.as_ptr()) };
    let mut result = if submitted == 2 { Ok(()) } else { Err(io::Error::last_os_error()) };
    let (mut left, mut events) = (submitted.max(0), [[0i64; 4]; 2]);
    while left > 0 {
        // SAFETY: there is room for both events.
        let done = unsafe { libc::syscall(libc::SYS_io_getevents, context, left, left, events.as_mut_ptr(), 0usize) };
        for [length, _, written, _] in &events[..done.max(0) as usize] {
            if written != length {
                result = Err(io::Error::from_raw_os_error(if *written < 0 { -written as i32 } else { libc::EIO }));
            }
            left -= 1;
        }
    }
    Some(result)
}
