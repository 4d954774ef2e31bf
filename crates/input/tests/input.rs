//! Each form of a file gives the result of a clean one, or an error with its cause and line.

use ridgeline_input::{Layout, Row, Table, check_total, entries, text, whole_number};
use std::io::Read;

const LAYOUT: Layout<2> = Layout {
    columns: ["address", "balance"],
    numbers: &["balance"],
    optional: &[],
    is_data: &|cell| cell.starts_with("toll1"),
};

fn utf16(text: &str, bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(bytes).collect()
}

/// Each row as `LINE: CELL=CELL`, or `LINE: WHY`; and then the doubt.
fn rows(source: impl Read) -> Vec<String> {
    let mut table = match Table::new(source, LAYOUT) {
        Ok(table) => table,
        Err(why) => return vec![why.to_string()],
    };
    let mut rows = Vec::new();
    while let Some(Row { line, cells }) = table.next_row().unwrap() {
        rows.push(format!("{line}: {}", cells.map_or_else(|why| why, |cells| cells.join("="))));
    }
    rows.extend(table.doubt().map(|doubt| doubt.to_string().replacen("line ", "", 1)));
    rows
}

#[test]
fn tables_are_read_as_they_are_saved() {
    for (file, [first, second]) in [
        ("toll1a,10\ntoll1b,25", [1, 2]),
        ("toll1a;10\n\n\ntoll1b;25\n", [1, 4]),
        ("address,balance\rtoll1a,10\r\ntoll1b,25\r", [2, 3]),
        ("\u{feff}\"Address\",\"BALANCE\"\r\n\r\n\"toll1a\", \"10\"\r\n,\r\n toll1b\u{a0},25,\r\n,\r\n", [3, 5]),
        ("sep=;\nOpening balances, 2027;\n\naddress;balance\ntoll1a;10\ntoll1b;25\n", [5, 6]),
        ("Account,Balance\ntoll1a,10\ntoll1b,25\n", [2, 3]),
        ("Opening balances\nAccount;Balance\ntoll1a;10\ntoll1b;25\n", [3, 4]),
        ("Name,Balance,Account\nDepot,10,toll1a\nKiosk,25,toll1b\n", [2, 3]),
        ("account,address,balance\n4711,toll1a,10\n4712,toll1b,25\n", [2, 3]),
        ("address\tbalance\ntoll1a\t10\ntoll1b\t25\n", [2, 3]),
        (",name,balance,address\n0,\"Depot,\nnorth\",10,toll1a\n# shops\n1,Kiosk,25,toll1b\n", [2, 5]),
        ("# a; b\n#address,balance\n####\ntoll1a,10\n#toll1c,7\n# old, gone\ntoll1b,25\n", [4, 7]),
        ("#,address,balance\n#,,\n1,toll1a,10\n2,toll1b,25\n", [3, 4]),
        ("toll1a,10\n\u{feff}address,balance\ntoll1b,25\naddress,balance\n", [1, 3]),
    ] {
        let expected = [format!("{first}: toll1a=10"), format!("{second}: toll1b=25")];
        assert_eq!(rows(file.as_bytes()), expected, "{file:?}");
        let marked = format!("\u{feff}{}", file.trim_start_matches('\u{feff}'));
        assert_eq!(rows(&*utf16(&marked, u16::to_le_bytes)), expected, "{file:?}");
        assert_eq!(rows(&*utf16(&marked, u16::to_be_bytes)), expected, "{file:?}");
    }
    assert_eq!(rows(&b"address,balance,name\ntoll1a,10,Z\xfcrich\n"[..]), ["2: toll1a=10"]);
}

#[test]
fn no_row_is_dropped_in_silence() {
    for (file, expected) in [
        ("address,balance\n#N/A,700\n", "2: #N/A=700"),
        ("address,balance\n#####,#¡REF!\n", "2: #####=#¡REF!"),
        ("address,balance\n#Error,700\n", "2: #Error=700"),
        ("address,balance\n# old, 7\n", "2: # old=7"),
        ("Konto,Saldo\n", "1: expected a row, or a heading with the columns `address,balance`"),
        ("toll1a,10,7\naddress,branch,balance\n", "1: this may be a row, and it stands above the heading"),
        ("address;balance\n#VALEUR !;#VALEUR !\n", "2: #VALEUR !=#VALEUR !"),
        ("address,balance\n#,700\n", "2: #=700"),
        ("address,balance,limit\naddress,limit,balance\n", "2: this heading has its columns in other places"),
        ("# balance,address\n", "1: this comment may be a heading"),
        ("# address,route\n", "1: this comment may be a heading"),
        ("#address;branch;balance\n", "1: this comment may be a heading"),
        ("address,balance,limit\n# address,limit,balance\n", "2: this comment may be a heading"),
        ("address;balance;name\n#VALEUR !;;Depot\n", "2: #VALEUR !="),
        ("address;balance;name\n#VALEUR !;Err:502;Depot\n", "2: #VALEUR !=Err:502"),
        ("#NV;700\naddress;balance\n", "1: #NV=700"),
        ("address,700\n", "1: address=700"),
        ("address,balance,name\n,,Depot\n", "2: ="),
        ("name,address,balance\n#1 depot,toll1a,10\n", "2: this may be a comment or a row"),
        ("address,balance,name\n\ntoll1a,10,\"Depot\ntoll1b,25,Kiosk", "3: a quote opens here"),
        ("address,balance,name\ntoll1a,10,\"Depot\ntoll1b,25,5\" screen\n", "2: a quote opens here"),
        ("toll1a,1,000\n", "1: there are more than 2 fields"),
        ("address,balance,\ntoll1a,1,500\n", "2: there are more than 2 fields"),
        ("address,balance,Balance\ntoll1a,1,2\n", "line 1: the heading has `balance` twice"),
        ("Title\naddress,debit,credit\ntoll1a,1,2\n", "line 2: the heading has no column `balance`"),
        ("Account,Debt\ntoll1a,1\n", "line 1: the heading has no column `balance`. Rename one"),
        ("Address,Balance (EUR)\ntoll1a,1\n", "line 1: the heading has no column `balance`"),
        ("Opening balances\nWallet;Balance\ntoll1a;10\n", "line 2: the heading has no column `address`"),
        ("PK\u{3}\u{4}\0\0", "line 1: this is not UTF-8 text"),
    ] {
        let rows = rows(file.as_bytes());
        assert!(rows.len() == 1 && rows[0].starts_with(expected), "{file:?}: {rows:?}");
    }
}

#[test]
fn a_name_above_its_heading_is_no_title_though_it_has_a_comma_or_a_typo() {
    let layout = Layout { columns: ["device"], numbers: &[], optional: &[], is_data: &|cell| cell == "Bank, gate 3" };
    for (file, first) in [
        ("\"Bank, gate 3\",north\ndevice,where\n", "Bank, gate 3"),
        ("Bus-2\ndevice\n", "Bus-2"),
        ("Bus-2,\ndevice,where\n", "Bus-2"),
        ("sep=;\nBus 2\n\ndevice;where\n", "Bus 2"),
    ] {
        let mut table = Table::new(file.as_bytes(), layout).unwrap();
        assert_eq!(table.next_row().unwrap().map(|row| row.cells), Some(Ok([first.into()])), "{file}");
    }
}

#[test]
fn no_other_column_stands_in_for_an_optional_one() {
    let first = |file: &str| {
        let mut table = Table::new(file.as_bytes(), Layout { optional: &["balance"], ..LAYOUT })?;
        std::io::Result::Ok(table.next_row()?.unwrap().cells.unwrap().join("="))
    };
    for file in
        ["address,route\ntoll1a,38\n", "route;address\n38;toll1a\n", "address\ntoll1a\n", "address,a,b\ntoll1a,1,2"]
    {
        assert_eq!(first(file).unwrap(), "toll1a=", "{file}");
    }
    assert_eq!(first("address,route,balance\ntoll1a,38,7\n").unwrap(), "toll1a=7");
    assert!(first("address,Balance (EUR)\ntoll1a,7\n").unwrap_err().to_string().contains("no column `balance`"));
}

#[test]
fn lines_are_counted_across_buffers() {
    let file: String = (0..40_000).map(|number| format!("toll1{number},1\r\n")).collect();
    let expected: Vec<_> = (0..40_000).map(|number| format!("{}: toll1{number}=1", number + 1)).collect();
    assert!(rows(file.as_bytes()) == expected);
    assert_eq!(text(b"one\r".chain(&b"\n"[..]).chain(&b"two"[..])).unwrap(), "one\ntwo");
}

#[test]
fn text_is_decoded_or_refused_by_its_line() {
    let saved = "\u{feff}Zürich\r\n\u{feff}b\rc\n";
    for bytes in [saved.into(), utf16(saved, u16::to_le_bytes), utf16(saved, u16::to_be_bytes)] {
        assert_eq!(text(&*bytes).unwrap(), "Zürich\nb\nc\n");
    }
    assert!(text(&b"a\r\nZ\xfcrich"[..]).unwrap_err().to_string().starts_with("line 2: this is not UTF-8"));
    assert!(text(&*utf16("a", u16::to_le_bytes)).unwrap_err().to_string().starts_with("line 1: this is not UTF-8"));
    assert_eq!(entries("# list\n\n a b # why\nc").collect::<Vec<_>>(), [(3, "a b"), (4, "c")]);
}

#[test]
fn numbers_are_read_only_where_they_have_one_meaning() {
    for text in ["1234567", "+1234567", "1,234,567", "1.234.567", "1 234 567", "1\u{202f}234\u{202f}567", "1'234'567"] {
        assert_eq!(whole_number(text), Ok(1_234_567), "{text}");
    }
    for text in ["1,000", "1.000"] {
        assert!(whole_number(text).unwrap_err().contains("ambiguous"));
    }
    for text in ["", "10.00", "1,000.000", "1.23E+11", "-5", "€5", "12 34", "18446744073709551616"] {
        assert!(whole_number(text).unwrap_err().contains("not a whole number"), "{text}");
    }
}

#[test]
fn a_row_that_lacks_only_its_payee_is_no_title() {
    let layout =
        Layout { columns: ["payee", "amount", "reference"], numbers: &["amount"], optional: &[], is_data: &|_| false };
    let mut table = Table::new(&b"Wages,2027\n,500,bob\npayee,amount,reference\n"[..], layout).unwrap();
    assert_eq!(table.next_row().unwrap().map(|row| row.line), Some(2));
}

#[test]
fn a_digit_after_an_amounts_comma_is_doubted_whatever_follows_and_whatever_other_rows_hold() {
    let others = ["", "toll1b,500", "toll1b,500,Kiosk", "toll1b,3,400 kr.", "toll1b,500,1042"];
    let amounts = "1,000 1,500, 12,5 12,50¥ 1,200EUR 1,200.50_kr 1,200:- 1,200:50 1,200/8h 1,200/4_weeks 1,200.-/40h \
        1,200_(week_3) 1,200x40h 2,500x3days 12,50/8h 1,200/8 1,200EUR40H 2,500X3DAYS 1,20,000 2,101/2027_rent 250,785f3ec7 \
        1,200_kr 1,200_kronor 1,200_kr. 1,200_EUR, 1,200¥ 12,50_zł 1,200per8h 1,２００ 1,٢٠٠";
    for (amount, other) in others.into_iter().flat_map(|other| amounts.split(' ').map(move |it| (it, other))) {
        let file = format!("address,balance,name,note\ntoll1a,{}\n{other}\n", amount.replace('_', " "));
        let last = rows(file.as_bytes()).pop().unwrap();
        let cells = Vec::from_iter(amount.split(',').take(2)).join(",").replace('_', " ");
        assert!(last.starts_with(&format!("2: `{cells}` may be one number or two")), "{file}: {last}");
        assert!(!rows(file.replace(',', ";").as_bytes()).concat().contains("may be"), "{file}");
    }
}

#[test]
fn letters_that_look_like_a_group_of_digits_are_doubted_and_other_words_are_not() {
    let is_doubted =
        |cell| rows(format!("address,balance,name\ntoll1a,1,{cell}\n").as_bytes()).concat().contains("may be one");
    for cell in ["O00", "ooo", "l00", "I5O", "O00.50", "O00 kr"] {
        assert!(is_doubted(cell), "{cell}");
    }
    for cell in ["Ola", "Oslo", "I", "O0", "I2345", "A00", "\"O00\""] {
        assert!(!is_doubted(cell), "{cell}");
    }
}

#[test]
fn only_the_right_total_settles_a_doubt_and_a_wrong_one_is_always_refused() {
    let mut table = Table::new(&b"address,balance,name\ntoll1a,1,200EUR40H\n"[..], LAYOUT).unwrap();
    while table.next_row().unwrap().is_some() {}
    assert!(check_total(1, None, table.doubt()).unwrap_err().ends_with("as --total"));
    assert!(check_total(1, Some(1200), table.doubt()).unwrap_err().contains("line 2: `1,200EUR40H`"));
    assert_eq!(check_total(1, Some(1), table.doubt()), Ok(()));
    assert_eq!(check_total(1, Some(2), None), Err("its amounts add up to 1, and --total is 2".into()));
}

#[test]
fn a_quote_between_two_cells_leaves_no_doubt_and_one_elsewhere_settles_none() {
    // More than the parser reads at once.
    let file = |last: &str| format!("address,balance,name\n{}{last}", "toll1b,\"7\",\"100 Main St\"\n".repeat(9_000));
    for last in [r#""toll1a","1","200 kr""#, r#"toll1a,1,"200 kr""#, r#"toll1a,"1",200 kr"#] {
        assert_eq!(rows(file(last).as_bytes()).last().unwrap(), "9002: toll1a=1");
    }
    for last in [r#""toll1a",1,200 kr"#, "toll1a,1,200 kr"] {
        assert!(rows(file(last).as_bytes()).last().unwrap().starts_with("9002: `1,200 kr` may be one"));
    }
}
