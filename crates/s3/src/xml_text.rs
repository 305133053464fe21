//! The characters that XML can hold.

/// Whether XML has a way to write this character. It has none for most control characters.
pub(crate) fn can_write(char: char) -> bool {
    matches!(char, '\t' | '\n' | '\r' | ' '..='\u{fffd}' | '\u{10000}'..)
}

pub(crate) fn can_carry(text: &str) -> bool {
    text.chars().all(can_write)
}
