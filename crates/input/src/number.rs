//! Whole numbers, as people write them.

/// These never mark a fraction.
const GROUP_MARKS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\'', '’', '_'];

/// The digits may be grouped in threes. `1,000` and `1.000` are refused, since each is 1 somewhere; so is `10.00`, which
/// may be a price and not a count of minor units. The error goes after the number in a sentence.
pub fn whole_number(text: &str) -> Result<u64, String> {
    let not_whole = || format!("is not a whole number from 0 to {}. Write it in plain digits", u64::MAX);
    let Some(mark) = text.chars().find(|it| GROUP_MARKS.contains(it) || matches!(it, ',' | '.')) else {
        return text.parse().map_err(|_| not_whole());
    };
    let groups: Vec<_> = text.split(mark).collect();
    if !(1..=3).contains(&groups[0].len()) || groups[1..].iter().any(|group| group.len() != 3) {
        return Err(not_whole());
    }
    let number = groups.concat().parse().map_err(|_| not_whole())?;
    if groups.len() == 2 && !GROUP_MARKS.contains(&mark) {
        return Err(format!("is ambiguous, since `{mark}` may mark thousands or a fraction. Write it in plain digits"));
    }
    Ok(number)
}

/// Whether somebody may have meant it for an amount, well written or not: `700`, `1 000`, `€12.50`.
pub(crate) fn looks_like_a_number(text: &str) -> bool {
    let text = text.trim_matches(|it: char| !it.is_alphanumeric());
    !text.is_empty() && text.chars().all(|it| it.is_ascii_digit() || GROUP_MARKS.contains(&it) || ".,".contains(it))
}

/// Whether it may be what follows a comma in an amount: it begins with a digit, or with a group of three in which letters
/// were typed for the digits that they look like, as in `1,O00`.
pub(crate) fn may_end_a_number(text: &str) -> bool {
    let group = text.split(|it: char| !it.is_alphanumeric()).next().unwrap_or_default();
    let is_like_a_digit = |it: char| it.is_numeric() || "OolI".contains(it);
    text.starts_with(char::is_numeric) || group.chars().count() == 3 && group.chars().all(is_like_a_digit)
}
