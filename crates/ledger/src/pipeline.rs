//! How a long load is carried out. The caller decides, so that this crate and those above it need no thread or clock.

/// A closure is one: it does all on the caller's thread, and is called after each item.
pub trait Pipeline {
    /// Each item that `feed` gives goes through `prepare`, on any thread, and then in its turn to `take`. The state that
    /// is being loaded has about so many `bytes`.
    fn run<T: Send, U: Send, R>(
        &self,
        bytes: u64,
        feed: impl FnOnce(&mut dyn FnMut(T)) -> R,
        prepare: impl Fn(T) -> U + Sync,
        take: impl FnMut(U),
    ) -> R;
}

impl<F: Fn()> Pipeline for F {
    fn run<T, U, R>(
        &self,
        _: u64,
        feed: impl FnOnce(&mut dyn FnMut(T)) -> R,
        prepare: impl Fn(T) -> U,
        mut take: impl FnMut(U),
    ) -> R {
        feed(&mut |item| {
            take(prepare(item));
            self();
        })
    }
}
