//! Files that a person may save or type. Each gives the same result as a clean one or, where it is ambiguous, an error
//! that names the cause and the line. Nothing is dropped in silence.

mod heading;
mod number;
mod records;
mod shell;
mod table;
mod text;

pub use number::whole_number;
pub use shell::shell_word;
pub use table::{Doubt, Layout, Row, Table, check_total};
pub use text::{entries, read_text, text};
