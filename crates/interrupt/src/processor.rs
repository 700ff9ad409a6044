//! What hot loops ask of the processor: its widest vector instructions, and prefetches. Neither changes any result.

#![allow(unsafe_code, reason = "an instruction may run only on a processor that has it")]

/// A set of vector instructions that this processor has. A fleet mixes processors, so it is chosen at run time.
#[derive(Clone, Copy, Debug)]
pub struct Vectors(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl Vectors {
    /// Every set that this processor has, the widest first.
    pub fn available() -> impl Iterator<Item = Self> {
        #[cfg(target_arch = "x86_64")]
        use std::arch::is_x86_feature_detected as has;
        #[cfg(target_arch = "x86_64")]
        let has_avx2 = has!("avx2") && has!("bmi1") && has!("bmi2") && has!("popcnt");
        let sets = [
            // The processors that have AVX-512 without VBMI are the early ones, which slow their clock for it.
            #[cfg(target_arch = "x86_64")]
            (has_avx2 && has!("avx512dq") && has!("avx512vl") && has!("avx512vbmi")).then_some(Instructions::Avx512),
            #[cfg(target_arch = "x86_64")]
            has_avx2.then_some(Instructions::Avx2),
            Some(Instructions::Portable),
        ];
        sets.into_iter().flatten().map(Self)
    }

    pub fn widest() -> Self {
        Self::available().next().unwrap_or(Self(Instructions::Portable))
    }

    /// How many numbers of 64 bits one instruction is sure to compare.
    pub fn lanes(self) -> usize {
        match self.0 {
            Instructions::Portable => 1,
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => 4,
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => 8,
        }
    }

    /// Runs a copy of `work` that is compiled for these instructions. That reaches only code that is inlined, so the
    /// closure and what it calls should be `#[inline(always)]`, with plain `for` loops.
    pub fn run<R>(self, work: impl FnOnce() -> R) -> R {
        #[cfg(target_arch = "x86_64")]
        #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
        fn with_avx2<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        #[cfg(target_arch = "x86_64")]
        #[target_feature(enable = "avx512dq,avx512vl,avx512vbmi,bmi1,bmi2,popcnt")]
        fn with_avx512<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        match self.0 {
            Instructions::Portable => work(),
            // SAFETY: Only `available` makes this value, once it has found all these instructions.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { with_avx2(work) },
            // SAFETY: Only `available` makes this value, once it has found all these instructions.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe { with_avx512(work) },
        }
    }
}

/// How many rows ahead of its use something is prefetched.
pub const PREFETCH_ROWS: usize = 32;

/// Starts to bring `items[index]` into the cache, and does not wait for it. The index may be out of range.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    let address = items.as_ptr().wrapping_add(index);
    // SAFETY: Every x86-64 processor has SSE. A prefetch is only a hint, and never faults at any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    // SAFETY: A prefetch is only a hint. It changes no register, and never faults at any address.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{0}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    let _unused_on_other_processors = address;
}

/// Prefetches all of a text of up to three cache lines. The processor follows a longer one by itself.
#[inline(always)]
pub fn prefetch_text(text: &[u8]) {
    [0, text.len() / 2, text.len().saturating_sub(1)].into_iter().for_each(|byte| prefetch(text, byte));
}
