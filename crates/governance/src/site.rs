//! G3: the names of sites, which people type.

/// `north` and `North` are one site, whose loss takes the seats of both. Governance goes by this, so it must not change with
/// the tables of Unicode: only the letters of the alphabets that have long been complete are compared so.
pub fn is_same_site(one: &str, other: &str) -> bool {
    folded(one).eq(folded(other))
}

fn folded(name: &str) -> impl Iterator<Item = char> {
    let is_settled = |letter: &char| matches!(letter, '\0'..='\u{17f}' | 'Α'..='Ω' | 'Ѐ'..='Я');
    name.trim().chars().map(move |it| Some(it).filter(is_settled).and_then(|it| it.to_lowercase().next()).unwrap_or(it))
}
