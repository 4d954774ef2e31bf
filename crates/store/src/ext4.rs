//! Two savings that are sound, or pay, only on ext4. See `journal/decisions/one-sync.md`.

#[cfg(target_os = "linux")]
use rustix::fs::{AtFlags, FallocateFlags, FsWord, OFlags, StatxFlags, fallocate, fcntl_getfl, fstatfs, statx};
use std::fs::File;

/// Major and minor number.
pub(crate) type Device = (u32, u32);

/// The file's device, if a sync of any file there serves this one too. A direct write over written blocks needs no
/// metadata, so once it has returned it lacks only a flush of the device's cache, and every sync sends one. That is
/// false where blocks may be copied on write, as on Btrfs, ZFS and XFS.
#[cfg(target_os = "linux")]
pub(crate) fn flush_group(file: &File) -> Option<Device> {
    const MAGIC: FsWord = 0xef53;
    let found = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    // With `data=journal`, ext4 accepts the flag and goes through the page cache. Then it names no alignment.
    let is_direct = fcntl_getfl(file).ok()?.contains(OFlags::DIRECT) && found.stx_dio_offset_align > 0;
    (is_direct && fstatfs(file).ok()?.f_type == MAGIC).then_some((found.stx_dev_major, found.stx_dev_minor))
}

/// The first write to a reserved block changes the inode. With a journal that costs a commit, which is dearer than
/// zeros. Without one, every sync writes the inode anyway.
#[cfg(target_os = "linux")]
pub(crate) fn reserve(file: &File, bytes: u64) {
    let journal_task = || {
        let (major, minor) = flush_group(file)?;
        let device = std::fs::read_link(format!("/sys/dev/block/{major}:{minor}")).ok()?;
        std::fs::read_to_string(format!("/sys/fs/ext4/{}/journal_task", device.file_name()?.display())).ok()
    };
    if journal_task().is_some_and(|task| task.trim() == "<none>") {
        let _ = fallocate(file, FallocateFlags::empty(), 0, bytes);
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn flush_group(_: &File) -> Option<Device> {
    None
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn reserve(_: &File, _: u64) {}
