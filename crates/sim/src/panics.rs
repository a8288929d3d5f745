//! A panic in a node is a finding like any other, so its message is kept for the report and not printed.

use std::cell::RefCell;
use std::sync::Once;

thread_local! {
    /// `Some` while this thread runs a world.
    static MESSAGE: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// With `RUST_BACKTRACE=full`, panics are printed as well.
pub fn capture<T>(run: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = std::panic::take_hook();
        // That shows where a node panicked; there is no gain to measure. Off because the report has the message. Set it
        // to replay such a seed. It has no journal entry.
        let always_print = std::env::var("RUST_BACKTRACE").is_ok_and(|value| value == "full");
        std::panic::set_hook(Box::new(move |panic| {
            let keep = |message: &mut String| *message = panic.to_string().replace('\n', " ");
            if MESSAGE.with_borrow_mut(|message| message.as_mut().map(keep)).is_none() || always_print {
                print(panic);
            }
        }));
    });
    MESSAGE.set(Some(String::new()));
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)).map_err(|_| take());
    MESSAGE.set(None);
    result
}

/// The message of this thread's last panic.
pub fn take() -> String {
    MESSAGE.with_borrow_mut(|message| message.as_mut().map(std::mem::take).unwrap_or_default())
}
