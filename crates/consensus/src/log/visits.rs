//! Counts how many ranges the sets of ranges have looked at, so that a test can tell how work grows without timing it.

#[cfg(test)]
thread_local!(static VISITS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

/// Does nothing, except in this crate's tests.
pub fn count() {
    #[cfg(test)]
    VISITS.set(VISITS.get() + 1);
}

/// How many ranges `work` looks at.
#[cfg(test)]
pub fn of(work: impl FnOnce()) -> u64 {
    let before = VISITS.get();
    work();
    VISITS.get() - before
}
