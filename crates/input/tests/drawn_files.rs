//! Files drawn by seed, in every order of columns. An ordinary one gives its rows. Any other gives them, or is refused.

use fastrand::Rng;
use ridgeline_input::{Layout, Table, check_total, whole_number};

const COLUMNS: [&str; 5] = ["payee", "amount", "reference", "name", "staff no"];
const LAYOUT: Layout<3> = Layout {
    columns: ["payee", "amount", "reference"],
    numbers: &["amount"],
    optional: &[],
    is_data: &|it| it.starts_with("toll1"),
};

type Wage = (String, u64, String);

/// `total` is that of the sender's books, and is given only if the file has a doubt.
fn read(file: &str, total: u64) -> Result<Vec<Wage>, String> {
    let (mut table, mut wages) = (Table::new(file.as_bytes(), LAYOUT).map_err(|why| why.to_string())?, Vec::new());
    while let Some(row) = table.next_row().unwrap() {
        assert!((1..=file.lines().count() as u64).contains(&row.line));
        let [payee, amount, reference] = row.cells?;
        payee.strip_prefix("toll1").and_then(|it| it.parse::<u8>().ok()).ok_or("not an address")?;
        wages.push((payee.into(), whole_number(&amount)?, reference.into()));
    }
    check_total(sum(&wages), table.doubt().map(|_| total), table.doubt()).map(|()| wages)
}

fn sum(wages: &[Wage]) -> u64 {
    wages.iter().map(|wage| wage.1).sum()
}

/// Of the first `count` columns.
fn orders(count: usize) -> Vec<Vec<usize>> {
    let Some(last) = count.checked_sub(1) else { return vec![vec![]] };
    let with_last = |order: Vec<usize>| (0..count).map(move |at| [&order[..at], &[last], &order[at..]].concat());
    orders(last).into_iter().flat_map(with_last).collect()
}

#[derive(Clone)]
struct Sheet {
    order: Vec<usize>,
    separator: &'static str,
    rows: Vec<[String; 5]>,
}

impl Sheet {
    fn draw(order: &[usize], rng: &mut Rng) -> Self {
        let prefix = rng.choice(["", "", "wages-", "W", "week "]).unwrap();
        let separator = rng.choice([",", ",", ";", "\t", "|"]).unwrap();
        let row = |nth| {
            let [amount, reference, staff] = [(); 3].map(|()| rng.u32(10..100_000) / 10u32.pow(rng.u32(..4)) + 1);
            let name = rng.choice(["Ann", "Bob Lee", "NN"]).unwrap().into();
            [format!("toll1{nth}"), amount.to_string(), format!("{prefix}{reference}"), name, staff.to_string()]
        };
        Self { order: order.into(), separator, rows: (0..4).map(row).collect() }
    }

    /// The heading is the first.
    fn lines(&self) -> Vec<String> {
        let line = |row: &[String; 5]| Vec::from_iter(self.order.iter().map(|&it| &*row[it])).join(self.separator);
        [&COLUMNS.map(String::from)].into_iter().chain(&self.rows).map(line).collect()
    }

    fn wages(&self) -> Vec<Wage> {
        let wage = |it: &[String; 5]| (it[0].clone(), it[1].replace(',', "").parse().unwrap(), it[2].clone());
        self.rows.iter().map(wage).collect()
    }
}

fn each_sheet(check: impl Fn(Sheet, &mut Rng)) {
    let mut rng = Rng::with_seed(87);
    for order in (3..=5).flat_map(orders) {
        (0..30).for_each(|_| check(Sheet::draw(&order, &mut rng), &mut rng));
    }
}

fn is_right_or_refused(lines: &[String], wages: &[Wage]) {
    let file = lines.join("\n");
    if let Ok(read) = read(&file, sum(wages)) {
        assert_eq!(read, wages, "\n{file}");
    }
}

#[test]
fn an_ordinary_file_gives_its_rows_under_a_title_and_with_numbers_as_references() {
    each_sheet(|sheet, rng| {
        let mut lines = sheet.lines();
        lines.insert(rng.usize(..5), rng.choice(["", "# the north depot", "#drivers"]).unwrap().into());
        lines.insert(0, rng.choice(["", "Wages of W12", "Wages, January 2027", "Year,2027"]).unwrap().into());
        let file = lines.join("\r\n");
        assert_eq!(read(&file, sum(&sheet.wages())), Ok(sheet.wages()), "\n{file}");
    });
}

#[test]
fn a_row_that_was_put_out_of_use_is_never_read() {
    each_sheet(|mut sheet, rng| {
        let mut lines = sheet.lines();
        lines[2].insert_str(0, rng.choice(["#", "# ", "## "]).unwrap());
        sheet.rows.remove(1);
        is_right_or_refused(&lines, &sheet.wages());
        assert_eq!(read(&lines.join("\n"), sum(&sheet.wages())).is_ok(), sheet.order[0] < 2, "{lines:?}");
    });
}

#[test]
fn a_row_whose_text_begins_with_a_hash_is_never_dropped() {
    each_sheet(|mut sheet, rng| {
        sheet.rows[1][rng.usize(2..5)] = rng.choice(["#1042 overtime", "#W12", "#bob", "#"]).unwrap().into();
        is_right_or_refused(&sheet.lines(), &sheet.wages());
    });
}

#[test]
fn a_row_with_a_spreadsheets_error_is_refused_wherever_it_is_sorted_to() {
    each_sheet(|mut sheet, rng| {
        let total = sum(&sheet.wages());
        sheet.rows[0][rng.usize(..2)] = rng.choice(["#N/A", "#Error", "#Name?", "####", "# old"]).unwrap().into();
        let mut lines = sheet.lines();
        lines.swap(1, rng.usize(..5));
        // The rest of the total, so that only the row itself can be the reason.
        let rest = sheet.rows[1..].iter().map(|row| row[1].parse::<u64>().unwrap()).sum();
        assert!([total, rest].iter().all(|&it| read(&lines.join("\n"), it).is_err()), "{lines:?}");
    });
}

#[test]
fn rows_above_the_heading_are_never_a_title() {
    each_sheet(|sheet, rng| {
        let mut lines = sheet.lines();
        lines[..rng.usize(2..=5)].rotate_left(1);
        is_right_or_refused(&lines, &sheet.wages());
    });
}

#[test]
fn joined_files_lose_no_row_whatever_their_separators_orders_and_headings() {
    each_sheet(|second, rng| {
        let has_heading = rng.bool();
        let order = if has_heading { rng.choice(orders(second.order.len())).unwrap() } else { vec![0, 1, 2] };
        let first = Sheet::draw(&order, rng);
        let lines = [&first.lines()[usize::from(!has_heading)..], &second.lines()].concat();
        is_right_or_refused(&lines, &[first.wages(), second.wages()].concat());
    });
}

#[test]
fn a_typed_thousands_comma_never_gives_a_smaller_amount() {
    each_sheet(|mut sheet, rng| {
        sheet.rows[1][1] = rng.choice(["1,200", "12,000", "1,050", "1,200,000"]).unwrap().into();
        // Whoever types may leave the last column empty in some rows, and then its comma out too.
        let (last, is_terse) = (*sheet.order.last().unwrap(), rng.bool());
        let emptied = rng.choice([0..0, 0..4, 0..2, 1..2]).unwrap();
        sheet.rows[emptied].iter_mut().filter(|_| last >= 2).for_each(|row| row[last].clear());
        let trimmed = |line: String| if is_terse { line.trim_end_matches(sheet.separator).into() } else { line };
        is_right_or_refused(&Vec::from_iter(sheet.lines().into_iter().map(trimmed)), &sheet.wages());
    });
}
