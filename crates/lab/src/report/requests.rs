//! `requests.csv`: a row for each request. What a request did not learn is left empty.

use super::{Answer, Word};
use rayon::prelude::*;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

const HEADER: &str = "row,op,at_us,answered_us,outcome,shard,epoch,view,height,index,certificate,balance\n";
const ROWS_PER_TASK: usize = 1 << 14;
const ROWS_IN_MEMORY: usize = 1 << 20;

pub fn write(path: &Path, answers: &[Answer]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(HEADER.as_bytes())?;
    for answers in answers.chunks(ROWS_IN_MEMORY) {
        let texts: Vec<_> = answers.par_chunks(ROWS_PER_TASK).map(rows).collect::<io::Result<_>>()?;
        texts.iter().try_for_each(|text| file.write_all(text))?;
    }
    Ok(())
}

fn rows(answers: &[Answer]) -> io::Result<Vec<u8>> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for &Answer { row, op, at_us, ended_us, word, shard, proven, .. } in answers {
        writer.serialize((
            (row, op.word(), at_us, (word != Word::Unknown).then_some(ended_us)),
            (word.to_string(), shard.to_string()),
            (proven.map(|it| it.epoch), proven.map(|it| it.view), proven.map(|it| it.height)),
            proven.and_then(|it| it.index),
            proven.map(|it| if it.is_fast { "fast" } else { "commit" }),
            proven.map(|it| it.balance),
        ))?;
    }
    writer.into_inner().map_err(csv::IntoInnerError::into_error)
}
