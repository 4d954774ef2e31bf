//! Reads any value of a Parquet file, by its row and its column. Only the page that holds it is decoded.

use super::schema::Kind;
use super::{FileName, failed};
use crate::Error;
use bytes::{Buf, Bytes};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::DataType;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use parquet::file::page_index::index_reader::decode_offset_index;
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::reader::{ChunkReader, Length, SerializedPageReader};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Gives checked bytes, from a start and of a length.
type Read = dyn Fn(u64, usize) -> Result<Bytes, Error> + Send + Sync;

struct CheckedFile {
    size: u64,
    read: Box<Read>,
}

impl Length for CheckedFile {
    fn len(&self) -> u64 {
        self.size
    }
}

impl ChunkReader for CheckedFile {
    type T = bytes::buf::Reader<Bytes>;

    /// Only the footer is read so, since pages are found by their index.
    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        self.get_bytes(start, self.size.saturating_sub(start) as usize).map(Buf::reader)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        (self.read)(start, length).map_err(|why| ParquetError::External(Box::new(why)))
    }
}

/// A read's own failure says more.
fn unreadable(path: &Path) -> impl Fn(ParquetError) -> Error {
    move |why| match &why {
        ParquetError::External(cause) if let Some(ours) = cause.downcast_ref::<Error>() => ours.clone(),
        _ => failed(path)(why),
    }
}

struct Footer {
    metadata: ParquetMetaData,
    /// The first row of each row group, and then their number.
    starts: Vec<u64>,
}

/// Of a column of bytes, the numbers say where each value ends.
#[derive(Default)]
struct Page {
    rows: Range<u64>,
    numbers: Vec<i64>,
    bytes: Vec<u8>,
}

#[derive(Clone)]
struct InBytes;

impl<K> Weighter<K, Arc<Footer>> for InBytes {
    fn weight(&self, _: &K, footer: &Arc<Footer>) -> u64 {
        footer.metadata.memory_size() as u64
    }
}

impl<K> Weighter<K, Arc<Page>> for InBytes {
    fn weight(&self, _: &K, page: &Arc<Page>) -> u64 {
        (size_of_val(&page.numbers[..]) + page.bytes.len()) as u64
    }
}

/// What has been read and checked.
pub struct Caches {
    footers: Cache<FileName, Arc<Footer>, InBytes>,
    /// By column and row group.
    indexes: Cache<(FileName, usize, usize), Arc<[PageLocation]>>,
    /// By column and first row.
    pages: Cache<(FileName, usize, u64), Arc<Page>, InBytes>,
}

impl Default for Caches {
    fn default() -> Self {
        Self {
            footers: Cache::with_weighter(1024, 256 << 20, InBytes),
            indexes: Cache::new(1024),
            pages: Cache::with_weighter(2048, 32 << 20, InBytes),
        }
    }
}

pub struct Table<'a> {
    pub path: PathBuf,
    name: FileName,
    caches: &'a Caches,
    file: Arc<CheckedFile>,
    footer: Arc<Footer>,
    /// The last that was used of each column.
    pages: Vec<Arc<Page>>,
}

impl<'a> Table<'a> {
    pub(super) fn open(name: FileName, read: Box<Read>, caches: &'a Caches) -> Result<Self, Error> {
        let (path, file) =
            (name.volume.path(Path::new(""), name.kind), Arc::new(CheckedFile { size: name.size, read }));
        let footer = caches.footers.get_or_insert_with(&name, || read_footer(&file)).map_err(unreadable(&path))?;
        Ok(Self { path, name, caches, file, footer, pages: vec![Arc::default(); name.kind.columns().len()] })
    }

    pub fn kind(&self) -> Kind {
        self.name.kind
    }

    pub fn rows(&self) -> Range<u64> {
        0..self.footer.starts[self.footer.starts.len() - 1]
    }

    pub fn has_column(&self, column: usize) -> bool {
        column < self.footer.metadata.file_metadata().schema_descr().num_columns()
    }

    pub fn number(&mut self, row: u64, column: usize) -> Result<u64, Error> {
        self.page(row, column).map(|(page, at)| page.numbers[at].cast_unsigned())
    }

    pub fn bytes(&mut self, row: u64, column: usize) -> Result<&[u8], Error> {
        let (page, at) = self.page(row, column)?;
        Ok(&page.bytes[at.checked_sub(1).map_or(0, |before| page.numbers[before]) as usize..page.numbers[at] as usize])
    }

    /// The first of `rows` that `is_before` does not hold of, or else their end.
    pub fn partition_point(
        &mut self,
        mut rows: Range<u64>,
        mut is_before: impl FnMut(&mut Self, u64) -> Result<bool, Error>,
    ) -> Result<u64, Error> {
        while !rows.is_empty() {
            let middle = rows.start.midpoint(rows.end);
            rows = if is_before(self, middle)? { middle + 1..rows.end } else { rows.start..middle };
        }
        Ok(rows.start)
    }

    fn page(&mut self, row: u64, column: usize) -> Result<(&Page, usize), Error> {
        if !self.pages[column].rows.contains(&row) {
            self.pages[column] = self.load(row, column).map_err(unreadable(&self.path))?;
        }
        let page = &self.pages[column];
        Ok((page, (row - page.rows.start) as usize))
    }

    fn load(&self, row: u64, column: usize) -> Result<Arc<Page>, ParquetError> {
        let lacking = || ParquetError::General(format!("it has no row {row}"));
        let Footer { metadata, starts, .. } = &*self.footer;
        let group = starts.partition_point(|&start| start <= row) - 1;
        let chunk = metadata.row_groups().get(group).ok_or_else(lacking)?.column(column);
        let index = self.caches.indexes.get_or_insert_with(&(self.name, column, group), || {
            let Range { start, end } = chunk.offset_index_range().ok_or_else(lacking)?;
            decode_offset_index(&self.file.get_bytes(start, (end - start) as usize)?)
                .map(|it| it.page_locations()[..].into())
        })?;
        let first_row = |page: &PageLocation| starts[group] + page.first_row_index.cast_unsigned();
        let next = index.partition_point(|page| first_row(page) <= row);
        let rows = first_row(&index[next - 1])..index.get(next).map_or(starts[group + 1], first_row);
        self.caches.pages.get_or_insert_with(&(self.name, column, rows.start), || {
            let [skipped, end, all] =
                [rows.start, rows.end, starts[group + 1]].map(|row| (row - starts[group]) as usize);
            let pages = SerializedPageReader::new(self.file.clone(), chunk, all, Some(index.to_vec()))?;
            let mut page = Page { rows, ..Page::default() };
            match get_column_reader(chunk.column_descr_ptr(), Box::new(pages)) {
                ColumnReader::Int64ColumnReader(reader) => page.numbers = read_values(reader, skipped..end)?,
                ColumnReader::ByteArrayColumnReader(reader) => {
                    for value in read_values(reader, skipped..end)? {
                        page.bytes.extend(value.data());
                        page.numbers.push(page.bytes.len() as i64);
                    }
                }
                _ => {}
            }
            if page.numbers.len() == end - skipped { Ok(Arc::new(page)) } else { Err(lacking()) }
        })
    }
}

fn read_values<T: DataType>(mut reader: ColumnReaderImpl<T>, rows: Range<usize>) -> Result<Vec<T::T>, ParquetError> {
    let mut values = Vec::with_capacity(rows.len());
    reader.skip_records(rows.start)?;
    reader.read_records(rows.len(), None, None, &mut values).map(|_| values)
}

fn read_footer(file: &CheckedFile) -> Result<Arc<Footer>, ParquetError> {
    let (metadata, mut starts) = (ParquetMetaDataReader::new().parse_and_finish(file)?, vec![0]);
    for group in metadata.row_groups() {
        starts.push(starts[starts.len() - 1] + group.num_rows().cast_unsigned());
    }
    Ok(Arc::new(Footer { metadata, starts }))
}
