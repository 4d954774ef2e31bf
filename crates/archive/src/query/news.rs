//! Which of many feeds are worth asking for again.

use super::{Archive, Cursor};
use crate::Error;
use crate::catalog::Home;
use crate::sql::Value;
use protocol::Address;

const ACCOUNTS_PER_QUERY: usize = 256;
/// New rows go to the newest partition, which may have been closed a moment ago.
const NEWEST_STORES: usize = 3;

impl Archive {
    /// Of each account, whether a movement after that cursor was written lately. It is only a hint: nothing is checked.
    pub fn have_news(&self, feeds: &[(Address, Cursor)]) -> Result<Vec<bool>, Error> {
        self.ask(|sql, coverage| {
            let homes = coverage.catalog.stores.iter().rev().take(NEWEST_STORES).map(|store| &store.home);
            let has_news = homes.filter(|home| !matches!(home, Home::Files(_))).map(|home| {
                format!(
                    "(SELECT 1 FROM {} WHERE account = column2
                      AND (generation, height, step) > (column3, column4, column5) LIMIT 1) = 1",
                    home.table("movements")
                )
            });
            let (has_news, mut found) = (Vec::from_iter(has_news).join(" OR "), vec![false; feeds.len()]);
            for (feeds, found) in feeds.chunks(ACCOUNTS_PER_QUERY).zip(found.chunks_mut(ACCOUNTS_PER_QUERY)) {
                let (mut rows, mut parameters) = (Vec::new(), Vec::<Value>::new());
                // Some are asked for twice, so that few statements have to be prepared.
                for (index, &(account, cursor)) in
                    feeds.iter().cycle().take(feeds.len().next_power_of_two()).enumerate()
                {
                    let marks = [1, 2, 3, 4].map(|it| format!("${}", parameters.len() + it));
                    rows.push(format!("({index}, {})", marks.join(", ")));
                    parameters.push(account.into());
                    parameters.extend(cursor.position().map(Value::from));
                }
                let query =
                    format!("SELECT CAST(column1 AS BIGINT) FROM (VALUES {}) feeds WHERE {has_news}", rows.join(", "));
                for mut row in sql.query(&query, &parameters)? {
                    found[row.number()? as usize % feeds.len()] = true;
                }
            }
            Ok(found)
        })
    }
}
