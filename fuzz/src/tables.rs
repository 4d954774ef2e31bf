//! A table means the same however it was saved, and no line with an address is passed over in silence.

use input::{Layout, Table, whole_number};

const WAGES: Layout<3> = Layout {
    columns: ["payee", "amount", "reference"],
    numbers: &["amount"],
    optional: &[],
    is_data: &|it| it.starts_with("toll1"),
};

/// Each with its line. None if the file or any row is refused.
fn rows(file: &[u8]) -> Option<Vec<(u64, [String; 3])>> {
    let (mut table, mut rows) = (Table::new(file, WAGES).ok()?, Vec::new());
    while let Some(row) = table.next_row().ok()? {
        rows.push(row.cells.ok().map(|cells| (row.line, cells.map(String::from))));
    }
    rows.into_iter().collect()
}

pub fn table(file: &[u8]) {
    let (read, text) = (rows(file), input::text(file));
    let Some(text) = text.ok().filter(|text| text.as_bytes() == file) else { return };
    let marked = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    let wide = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for saved in [wide, marked.into_bytes(), text.replace('\n', "\r").into_bytes()] {
        assert_eq!(rows(&saved), read, "{text:?}");
    }

    let Some(read) = read else { return };
    for (_, [_, amount, _]) in &read {
        if let Ok(units) = whole_number(amount) {
            assert_eq!(amount.replace(|it: char| !it.is_ascii_digit(), "").parse(), Ok(units));
        }
    }
    // Only quotes can join lines.
    for (number, line) in (1..).zip(text.lines()).filter(|_| !text.contains('"')) {
        match read.iter().find(|row| row.0 == number) {
            Some((_, cells)) => assert!(cells.iter().all(|cell| line.contains(cell)), "line {number} of {text:?}"),
            None => assert!(!has_an_address(line) || may_be_no_row(line), "line {number} of {text:?} is passed over"),
        }
    }
}

fn has_an_address(line: &str) -> bool {
    line.split([',', ';', '\t', '|']).any(|cell| (WAGES.is_data)(cell.trim()))
}

/// It may be out of use, or a heading.
fn may_be_no_row(line: &str) -> bool {
    let is_blank = |it: char| it.is_whitespace() || it == '\u{feff}';
    line.trim_start_matches(is_blank).starts_with('#')
        || WAGES.columns.iter().all(|it| line.to_lowercase().contains(it))
}

pub fn table_seeds() -> Vec<Vec<u8>> {
    let files = [
        "toll1a,500,wages\ntoll1b,1 000,\n",
        "Wages,2027\n\nPayee,Amount,Reference,Name\ntoll1a,1,200,Ann\n# a remark\n#toll1b,7,x,Bob\n",
        "reference;amount;payee\r\n\"week; 1\";1,000,000;toll1a\r\nreference;amount;payee\r\n#N/A;7;toll1b\r\n",
        "\u{feff}# amount\tpayee\treference\n1'000\ttoll1a\t\"two\nlines\"\n",
        "payee|amount|reference\ntoll1a|10.00|x\nTotal|10|\n",
    ];
    files.map(Vec::from).to_vec()
}
