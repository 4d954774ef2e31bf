//! Writes one Parquet file, in pages that are small enough for look-ups.

use super::Value;
use super::checked::{Checksums, SummingFile};
use super::failed;
use super::schema::{Kind, Type};
use crate::Error;
use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::data_type::{ByteArray, ByteArrayType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const PAGE_ROWS: usize = 1024;
const PAGE_BYTES: usize = 64 << 10;
const DICTIONARY_BYTES: usize = 256 << 10;
/// Before it is encoded.
const ROW_GROUP_BYTES: usize = 32 << 20;

/// Of a column of bytes, the numbers say where each value ends.
#[derive(Clone, Default)]
struct Buffer {
    numbers: Vec<i64>,
    bytes: Vec<u8>,
}

pub struct TableWriter {
    path: PathBuf,
    kind: Kind,
    file: SerializedFileWriter<SummingFile>,
    buffers: Vec<Buffer>,
    buffered_bytes: usize,
}

impl TableWriter {
    pub fn create(path: PathBuf, kind: Kind) -> Result<Self, Error> {
        let file = begin(&path, kind).map_err(failed(&path))?;
        Ok(Self { path, kind, file, buffers: vec![Buffer::default(); kind.columns().len()], buffered_bytes: 0 })
    }

    /// Values beyond the file's columns are left out.
    pub fn push(&mut self, row: &[Value]) -> Result<(), Error> {
        for (buffer, value) in self.buffers.iter_mut().zip(row) {
            match value {
                Value::Bytes(bytes) => buffer.bytes.extend(bytes),
                Value::Word(word) => buffer.bytes.extend(word.as_bytes()),
                Value::Number(_) | Value::Null => {}
            }
            buffer.numbers.push(if let Value::Number(number) = *value { number } else { buffer.bytes.len() as i64 });
            self.buffered_bytes += value.size();
        }
        if self.buffered_bytes >= ROW_GROUP_BYTES { self.write_row_group().map_err(failed(&self.path)) } else { Ok(()) }
    }

    fn write_row_group(&mut self) -> Result<(), ParquetError> {
        if std::mem::take(&mut self.buffered_bytes) == 0 {
            return Ok(());
        }
        let mut group = self.file.next_row_group()?;
        for (buffer, (_, of_type)) in self.buffers.iter_mut().zip(self.kind.columns()) {
            let (Buffer { numbers, bytes }, mut column) =
                (std::mem::take(buffer), group.next_column()?.expect("it has the schema's"));
            if let Type::Bytes | Type::Text = of_type {
                let (bytes, ranges) = (Bytes::from(bytes), [&0].into_iter().chain(&numbers).zip(&numbers));
                let values = ranges.map(|(&start, &end)| ByteArray::from(bytes.slice(start as usize..end as usize)));
                column.typed::<ByteArrayType>().write_batch(&Vec::from_iter(values), None, None)?;
            } else {
                column.typed::<Int64Type>().write_batch(&numbers, None, None)?;
            }
            column.close()?;
        }
        group.close().map(drop)
    }

    /// It is on the disk when this returns, and no longer in the kernel's cache, so that reading it back tries the disk.
    pub fn finish(mut self) -> Result<Checksums, Error> {
        let written = self.write_row_group().and_then(|()| self.file.into_inner());
        let SummingFile { file, checksums } = written.map_err(failed(&self.path))?;
        file.sync_all().map_err(failed(&self.path))?;
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        Ok(checksums)
    }
}

fn begin(path: &Path, kind: Kind) -> Result<SerializedFileWriter<SummingFile>, ParquetError> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_data_page_row_count_limit(PAGE_ROWS)
        .set_data_page_size_limit(PAGE_BYTES)
        .set_write_batch_size(if kind == Kind::Blocks { 1 } else { PAGE_ROWS / 8 })
        .set_dictionary_enabled(false)
        .set_dictionary_page_size_limit(DICTIONARY_BYTES)
        // Payees are few.
        .set_column_dictionary_enabled("counterparty".into(), kind == Kind::Debits);
    let mut fields = String::new();
    for &(name, of_type) in kind.columns() {
        let (field, encoding) = match of_type {
            Type::Unsigned => (format!("int64 {name} (INTEGER(64, false))"), Encoding::DELTA_BINARY_PACKED),
            Type::Signed => (format!("int64 {name}"), Encoding::DELTA_BINARY_PACKED),
            Type::Timestamp => (format!("int64 {name} (TIMESTAMP(MICROS, true))"), Encoding::DELTA_BINARY_PACKED),
            Type::Bytes => (format!("binary {name}"), Encoding::DELTA_BYTE_ARRAY),
            Type::Text => (format!("binary {name} (STRING)"), Encoding::DELTA_BYTE_ARRAY),
        };
        fields += &format!("required {field};");
        properties = properties.set_column_encoding(name.into(), encoding);
    }
    let schema = parse_message_type(&format!("message {} {{ {fields} }}", kind.name()))?;
    let file = SummingFile { file: super::create_file(path)?, checksums: Checksums::default() };
    SerializedFileWriter::new(file, Arc::new(schema), Arc::new(properties.build()))
}
