//! Asks the processor for memory that will soon be read. A validator wakes with cold caches, and misses that are asked for
//! together overlap instead of queueing. It changes no result.

const LINE: usize = 64;

#[inline]
pub fn value<T: ?Sized>(value: &T) {
    with_before(0, value);
}

/// Of a value in an `Arc`, with the counts that lie before it.
#[inline]
pub fn counted<T: ?Sized>(value: &T) {
    with_before(2 * size_of::<usize>(), value);
}

#[inline]
fn with_before<T: ?Sized>(before: usize, value: &T) {
    let (start, len) = (std::ptr::from_ref(value).cast::<i8>().wrapping_sub(before), before + size_of_val(value));
    (0..len).step_by(LINE).for_each(|offset| line(start.wrapping_add(offset)));
    line(start.wrapping_add(len.saturating_sub(1)));
}

#[inline]
#[allow(unsafe_code, unused_variables)]
fn line(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has the instruction, and it cannot fault, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address);
    }
}
