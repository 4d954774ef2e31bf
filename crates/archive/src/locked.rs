//! A file's lock ends only when its last descriptor closes, and a child that any thread starts has copies until it executes.

use std::fs::File;
use std::ops::Deref;

/// A file that gives up its lock as it is dropped, whoever else has it open.
pub(crate) struct Locked(pub File);

impl Deref for Locked {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        // If this fails, closing it is all that is left.
        self.0.unlock().ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_its_descriptor_does_not_keep_the_lock() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let first = Locked(file.reopen().unwrap());
        first.try_lock().unwrap();
        let _inherited = first.try_clone().unwrap();
        assert!(file.as_file().try_lock().is_err());
        drop(first);
        file.as_file().try_lock().unwrap();
    }
}
